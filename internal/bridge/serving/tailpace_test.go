package serving

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// answerUnread has answers of a size wait for a link, and returns its other end and the number that were refused.
func answerUnread(t *testing.T, count, bytes int) (far *link.Link, refused int) {
	near, far := link.Pipe(identity.Key{})
	t.Cleanup(far.Close)
	s := &session{server: &Server{History: history.NewServer(nil)}, link: near, ctx: t.Context(), tails: tailPace{turn: make(chan struct{}, 1)}}
	problems := make(chan *wire.Problem, count)
	for range count {
		go func() { problems <- s.sendTailed(&wire.Tailed{Messages: make([]byte, bytes)}) }()
		synctest.Wait()
	}
	for len(problems) > 0 {
		if (<-problems).GetCode() == wire.Code_CODE_OVERLOADED {
			refused++
		}
	}
	return far, refused
}

// Without that word a peer gives up on the answers behind it, and asks for them again.
func TestAnAnswerToATailThatHasWaitedLongSaysThatThereIsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, _ := answerUnread(t, 3, 10_000)
		for i, want := range []bool{false, false, true} {
			time.Sleep(answerTime * 3 / 4)
			if frame, err := far.Read(); err != nil || frame.GetTailed().More != want {
				t.Fatalf("answer %d: more is not %v (%v)", i, want, err)
			}
		}
	})
}

func TestNoMoreAnswersWaitForALinkThanItsQueueWouldHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, refused := answerUnread(t, link.DefaultQueueBytes/wire.MaxTailBytes+2, wire.MaxTailBytes); refused != 2 {
			t.Errorf("%d were refused", refused)
		}
	})
}
