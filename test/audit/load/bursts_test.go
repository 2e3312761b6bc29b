package load

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/shardline/shardline/test/audit/record"
)

// unanswered is a client whose network is gone.
type unanswered struct{ client }

var errGone = errors.New("the network is gone")

func (unanswered) send(context.Context, *record.Post, []byte, *record.Attempt) error { return errGone }

func (unanswered) pipeline() launcher {
	return func(*record.Post, []byte) awaiter {
		return func(context.Context, *record.Attempt) error { return errGone }
	}
}

func TestAContestThatIsNeverDecidedEndsWithTheLoad(t *testing.T) {
	out, err := record.Create(t.TempDir(), "aborted")
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	synctest.Test(t, func(*testing.T) {
		l, peer := newLoad(Config{Out: out}), &Peer{client: unanswered{}}
		l.Contest(peer, peer, "club")
		l.stopTalking()
		l.talkers.Wait()
	})
}
