package history

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// repayer is a reader that gives credit for just the bytes that it gets, as clients do.
type repayer struct {
	tape
	credit *Credit
}

func (r *repayer) Send(messages ...wire.Message) {
	r.tape.Send(messages...)
	for _, message := range messages {
		if page, ok := message.(*wire.Page); ok {
			r.credit.Add(uint32(len(page.Run.Records)))
		}
	}
}

func TestAReaderIsChargedOnlyForWhatItGets(t *testing.T) {
	for name, c := range map[string]struct {
		delay time.Duration
		hears bool
		pages int
	}{
		"deletions that the bridge hears of": {50 * time.Millisecond, true, 3},
		"deletions that it has to ask about": {viewTime, false, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			request, _ := slowRead(uint64(c.pages) * pageMessages)
			home, to := &raidedHome{delay: c.delay}, &repayer{credit: request.Credit}
			s := NewServer(home)
			if request.To = to; c.hears {
				home.hearer = s
			}
			s.Serve(t.Context(), request)
			if left := to.credit.bytes.Load(); to.problem != nil || len(to.queries) != c.pages || left != int64(request.Window) {
				t.Errorf("%s: the read ended with %v after %d pages, and its window of %d had become %d", name, to.problem, len(to.queries), request.Window, left)
			}
		})
	}
}
