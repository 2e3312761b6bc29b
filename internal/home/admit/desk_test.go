package admit

import (
	"testing"
	"time"
)

func TestOnlyTheOldFrontOfALongQueueIsOverdue(t *testing.T) {
	room := 2 * ordinaryBytes / Request{Send: post("", "")}.Bytes()
	for name, c := range map[string]struct{ old, recent, want int }{
		"a burst that an election held up": {old: room, want: 0},
		"a long queue that is moving":      {recent: 3 * room, want: 0},
		"a long queue that is not":         {old: 500, recent: 2 * room, want: 500},
	} {
		requests := make([]Request, c.old+c.recent)
		for i := range requests {
			if requests[i].Send = post("", ""); i >= c.old {
				requests[i].Arrived = time.Second
			}
		}
		if got := countOverdue(time.Second, requests); got != c.want {
			t.Errorf("%s: %d are overdue, want %d", name, got, c.want)
		}
	}
}
