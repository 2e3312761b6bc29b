package group

import (
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// lateCommit is what a subscription's guessed start must be moved back past. Seats that are frozen or paused together go on
// without an election, so no gap shows that.
type lateCommit struct {
	// own is the last stall of the present term as this seat saw it, which can be before its leader tells of it.
	// It moves to shared, so load it first.
	own    atomic.Pointer[apply.Gap]
	shared atomic.Pointer[replica.Stalls]
	// ownThrough is the index that the seat had applied when it noted own. Only the seat's loop uses it.
	ownThrough uint64
}

// note takes what the seat has just applied, and passes each stall on.
func (l *lateCommit) note(steps []apply.Step, through uint64, now chain.Stamp, tell func(apply.Gap)) {
	for _, step := range steps {
		if step.BeginsTerm {
			l.own.Store(nil)
		}
		if step.Saves && now.Time().Sub(step.To.Time()) > follow.CommitReach {
			stall := apply.Gap{After: step.To, Until: now}
			l.own.Store(&stall)
			l.ownThrough = through
			tell(stall)
		}
	}
}

// share takes the shard's stalls through an index. If own is not among them, this seat was only catching up.
func (l *lateCommit) share(stalls replica.Stalls, through uint64) {
	if shared := l.shared.Load(); shared == nil || *shared != stalls {
		l.shared.Store(new(stalls))
	}
	if through >= l.ownThrough {
		l.own.Store(nil)
	}
}

// correctGuesses moves the guessed starts among some queries back, at a group time. It leaves its argument as it is.
func (l *lateCommit) correctGuesses(queries []*wire.Query, nowMs int64) []*wire.Query {
	if !slices.ContainsFunc(queries, l.isGuess) {
		return queries
	}
	queries = slices.Clone(queries)
	for i, query := range queries {
		if l.isGuess(query) && len(query.BeforeId) > 0 {
			before := chain.NewID(l.correct(chain.IDFromBytes(query.BeforeId).Stamp(), query.AskedMs, nowMs), 0, 0, 0)
			queries[i] = proto.CloneOf(query)
			queries[i].BeforeId, queries[i].BeforeIsGuess = before[:], true
		}
	}
	return queries
}

// isGuess asks for a late commit where the asker has seen no stall. An election alone would have an idle shard bring old messages.
func (l *lateCommit) isGuess(query *wire.Query) bool {
	if !query.BeforeMayBeHeld || query.BeforeIsGuess {
		return query.BeforeIsGuess
	}
	start, own, shared := chain.IDFromBytes(query.BeforeId).Stamp(), l.own.Load(), l.shared.Load()
	return shared != nil && start <= shared.Until() || own != nil && start <= own.Until
}

func (l *lateCommit) correct(guess chain.Stamp, askedMs, nowMs int64) chain.Stamp {
	// The guess is in network time, which a shard that was paused with its clocks has yet to reach.
	behind, _ := chain.StampsIn(max(max(askedMs, guess.UnixMilli()+follow.CommitReach.Milliseconds())-nowMs, 0))
	guess -= min(guess, behind)
	own := l.own.Load()
	if shared := l.shared.Load(); shared != nil {
		guess = shared.SurelyCommitted(guess)
	}
	if own != nil {
		guess = apply.Gaps{*own}.SurelyCommitted(guess)
	}
	return guess
}
