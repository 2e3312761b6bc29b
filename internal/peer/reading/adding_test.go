package reading

import (
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// oneWindow has the same live window for every channel.
type oneWindow struct{ window follow.Window }

func (*oneWindow) Watch([]string) error                     { return nil }
func (*oneWindow) Unwatch(string)                           {}
func (l *oneWindow) Window(string) (*follow.Window, uint32) { return &l.window, 0 }
func (l *oneWindow) StartAfresh(string)                     { l.window.Start++ }
func (*oneWindow) Home(string) (shard, epoch uint32)        { return 0, 0 }

func TestAPlaceFromBeforeItsWindowStartedAfreshIsCheckedAgain(t *testing.T) {
	head := chain.NewID(chain.StampAt(time.Unix(1e9, 0)), 0, 0, 4)
	for _, stalled := range []bool{false, true} {
		for _, rolledBack := range []bool{false, true} {
			var asked []*wire.Query
			live := &oneWindow{follow.Window{Start: 1}}
			s := NewSubscription(func() {}, func(u *CatchUp) func() { asked = u.Queries; return func() {} })
			adding, err := s.Add(live, []string{"club"}, map[string]Position{"club": {From: FromHead}})
			if err != nil {
				t.Fatal(err)
			}
			request := adding.Request()
			if stalled {
				adding.Failed[0] = errors.New("the home gave no answer")
				// This start comes before the request that finds the place.
				stall := s.Place(live, adding, time.Now(), nil)
				live.StartAfresh("club")
				request = stall.Request(live, func() {}, func(enter func(Live)) { enter(live) })
			}
			if rolledBack {
				live.StartAfresh("club")
			}
			if err := request.Span(0, &wire.Span{After: chain.CursorAt(head), Through: head.Seq(), HeadId: head[:]}); err != nil {
				t.Fatal(err)
			}
			if !stalled {
				s.Place(live, adding, time.Now(), nil)
			}
			// The first Poll only tells of the stall.
			for range 2 {
				s.Poll(live)
			}
			if again := len(asked) == 1 && asked[0].After.Seq == head.Seq(); again != rolledBack {
				t.Errorf("stalled %t, rolled back %t: it has asked %v", stalled, rolledBack, asked)
			}
		}
	}
}
