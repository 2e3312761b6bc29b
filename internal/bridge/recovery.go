package bridge

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// recovery is a bridge's part in `network recover`.
type recovery struct{ bridge *Bridge }

// states leaves out the shards of which the bridge surely has no stranded post.
func (r recovery) states() map[uint32]stranded.State {
	m, states := r.bridge.server.Maps.Current(), map[uint32]stranded.State{}
	for shard := range uint32(len(m.Shards)) {
		state, epoch := r.bridge.host.Sifter().State(shard), m.Shards[shard].Epoch
		if state.Epoch != epoch {
			// The seats take a map later than the bridge does.
			state.Unsifted, state.UnsiftedEnded = true, true
		}
		if state != (stranded.State{Epoch: epoch}) {
			states[shard] = state
		}
	}
	return states
}

// serve pings until it has the answer, since asking the holders about very many posts takes long.
func (r recovery) serve(l *link.Link, step *wire.Recover) {
	answer := make(chan *wire.Recovered)
	go func() { answer <- r.answer(step) }()
	for {
		select {
		case done := <-answer:
			l.Send(done)
			return
		case <-time.After(time.Second):
			l.Send(new(wire.Ping))
		}
	}
}

func (r recovery) answer(step *wire.Recover) *wire.Recovered {
	answer := new(wire.Recovered)
	if err := r.take(step, answer); err != nil {
		problem, _ := errors.AsType[*wire.Problem](err)
		answer.Problem = cmp.Or(problem, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v", err))
	}
	return answer
}

func (r recovery) take(step *wire.Recover, answer *wire.Recovered) (err error) {
	ctx, m := r.bridge.server.Hub.Context(), r.bridge.server.Maps.Current()
	if int(step.Shard) >= len(m.Shards) || m.Shards[step.Shard].Epoch != step.Epoch {
		return wire.Problemf(wire.Code_CODE_INVALID, "its map has no epoch %d of shard %d", step.Epoch, step.Shard)
	}
	shard := r.bridge.host.Recovery(step.Shard, step.Epoch)
	switch step.Step {
	case wire.Recover_STEP_PREPARE:
		err = shard.Prepare(ctx, m.Named(step.Leader))
	case wire.Recover_STEP_LIST:
		answer.Posts, answer.Next, err = shard.List(step.From)
	case wire.Recover_STEP_JUDGE:
		answer.Verdicts, err = r.judge(shard, step.Posts)
	case wire.Recover_STEP_SAVE:
		answer.Verdicts, err = shard.Save(ctx, step.Posts)
	case wire.Recover_STEP_GIVE_UP:
		err = shard.GiveUp()
	default:
		err = wire.Problemf(wire.Code_CODE_INVALID, "it knows no step %d of a recovery", step.Step)
	}
	return err
}

// judge adds the revocations to what the shard says. A record does not name its grant, so only the operator can
// tell a banned user's post from that of one whose rights were narrowed.
func (r recovery) judge(shard group.Recovery, posts []*wire.Stranded) ([]wire.Recovered_Verdict, error) {
	b := r.bridge
	if !b.server.Bans.InStep() {
		return nil, errors.New("it has yet to learn of all revocations")
	}
	verdicts, err := shard.Judge(b.server.Hub.Context(), posts)
	all := b.server.Bans.All()
	for i, verdict := range verdicts {
		covers := func(ban *wire.Ban) bool { return postedUnder(ban, posts[i]) && !b.server.Roster.Bans.Lapsed(ban) }
		if verdict == wire.Recovered_VERDICT_MISSING && slices.ContainsFunc(all, covers) {
			verdicts[i] = wire.Recovered_VERDICT_REVOKED
		}
	}
	return verdicts, err
}

// postedUnder reports whether a well-formed post may have been made with a grant that a ban had already voided.
func postedUnder(ban *wire.Ban, post *wire.Stranded) bool {
	record := chain.Record(post.Record)
	if ban.User != string(record.User()) || !access.HoldsIn(ban, wire.ChannelOf(post.Channel)) {
		return false
	}
	postedMs := record.FirstID().Time().UnixMilli()
	return ban.TakenMs <= postedMs && (ban.UntilMs == 0 || postedMs < ban.UntilMs)
}
