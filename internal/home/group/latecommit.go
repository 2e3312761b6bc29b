package group

import (
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// lateCommit is the last stall of the present term: from a message's stamp until the seat applied it. Seats that are
// frozen together go on without an election, so no gap shows that.
type lateCommit struct{ stall atomic.Pointer[apply.Gap] }

func (l *lateCommit) note(steps []apply.Step, now chain.Stamp) {
	for _, step := range steps {
		if step.BeginsTerm {
			l.stall.Store(nil)
		}
		if step.Saves && now.Time().Sub(step.To.Time()) > follow.CommitReach {
			l.stall.Store(&apply.Gap{After: step.To, Until: now})
		}
	}
}

// correctGuesses moves the guessed starts of subscriptions back past the stall. It leaves its argument as it is.
func (l *lateCommit) correctGuesses(queries []*wire.Query) []*wire.Query {
	stall := l.stall.Load()
	if stall == nil {
		return queries
	}
	queries = slices.Clone(queries)
	for i, query := range queries {
		if query.BeforeIsGuess && len(query.BeforeId) > 0 {
			before := chain.NewID(apply.Gaps{*stall}.SurelyCommitted(chain.IDFromBytes(query.BeforeId).Stamp()), 0, 0, 0)
			queries[i] = proto.CloneOf(query)
			queries[i].BeforeId = before[:]
		}
	}
	return queries
}
