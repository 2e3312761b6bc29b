package group

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
)

func TestOnlyAnUnbrokenRunOfHangUpsCountsAsARefusal(t *testing.T) {
	var r refusals
	now := time.Unix(1, 0)
	for i, dial := range []struct {
		err     error
		refused bool
	}{
		{syscall.ECONNREFUSED, true},
		{link.ErrHungUp, false},
		{link.ErrHungUp, false},
		{nil, false},
		{link.ErrHungUp, false},
		{link.ErrHungUp, false},
		{link.ErrHungUp, true},
		{context.DeadlineExceeded, false},
	} {
		if now = now.Add(hangUpTime / 2); r.note(now, dial.err) != dial.refused {
			t.Errorf("dial %d, which ended with %v", i, dial.err)
		}
	}
}
