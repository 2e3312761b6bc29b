package bridge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// revoker has revocations saved by the bridges, and answers for this one's.
type revoker struct {
	config   Config
	name     string
	server   *serving.Server
	bans     *banFiles
	maps     *mapKeeper
	seatings func() access.Seatings
}

// answerBans serves another bridge, or this one.
func (r *revoker) answerBans(query *wire.BanQuery) *wire.BanAnswer {
	r.server.Bans.Enforce(query.Bans)
	answer := &wire.BanAnswer{Id: query.Id, Whole: r.bans.StoreBans(query.Bans)}
	if m := r.server.Maps.Heard(); answer.Whole && len(query.Bans) == 1 && access.Pending(query.Bans[0]) {
		if answer.Whole = access.Counts(query.Bans[0], m.Issuers); answer.Whole {
			answer.Receipt = r.signReceipt(m, query.Bans[0])
		}
	}
	var seatings access.Seatings
	if query.Starting || len(query.Bans) > 0 {
		seatings = r.seatings()
	}
	return hub.Get(r.server.Hub, hub.Live, func(now time.Duration) *wire.BanAnswer {
		if len(query.Bans) == 0 {
			answer = r.server.Roster.Bans.Answer(query)
		}
		answer.Starting, answer.Seatings = !r.server.Bans.InStep(), seatings
		r.server.Bans.Recovery.Describe(answer)
		networkMs := r.server.Feeds.NetworkMs(now)
		answer.AheadMs = max(r.server.Roster.Clocks.AheadMs(networkMs), r.server.Roster.Bans.NotedAheadMs(networkMs))
		return answer
	})
}

// signReceipt returns nil if the bridge may have lost a map that lists more bridges, and cannot have got it back.
// Any start may be from an old copy, until a quorum or every holder has been heard.
func (r *revoker) signReceipt(m *netmap.Map, pending *wire.Ban) *wire.BanReceipt {
	seatings := r.seatings()
	var cutOff, blank, unproven bool
	r.server.Hub.Do(hub.Live, func(now time.Duration) {
		cutOff, blank = len(r.server.Feeds.Stale(now)) > 0, !r.server.Bans.Recovery.Vouched(r.name) && !r.maps.caughtUp.Load()
		unproven = !r.server.Feeds.KnowsTime() && !r.server.Bans.Recovery.HeardFromAll(r.server.Maps.Current(), seatings)
	})
	switch {
	case cutOff && (blank || unproven):
		return nil
	case cutOff:
		return access.SignBoundReceipt(m, r.name, r.config.Key, pending)
	}
	return access.SignReceipt(m.Network, r.name, r.config.Key, pending)
}

// revoke hands a revocation to every bridge, or only to this one. Its answer has a problem unless a quorum
// of every shard has saved its final ban. The caller then takes the receipts to the others itself.
func (r *revoker) revoke(request *wire.Revoke) *wire.Revoked {
	revoked := r.passRevocationRound(request)
	revoked.KnowsPrefixes = true
	return revoked
}

func (r *revoker) passRevocationRound(request *wire.Revoke) *wire.Revoked {
	m, at := r.server.Maps.Current(), r.server.GuestClock()
	parse := func(at time.Time) (*wire.Ban, error) {
		return access.ParseRevocation(cmp.Or(request.Token, request.PrefixToken), r.server.Maps.Heard(), at, request.Receipts...)
	}
	ban, err := parse(at.Time)
	switch _, known := r.server.NetworkTime(); {
	case !known && (err != nil || !request.OnlyHere):
		return &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has not reached a quorum yet", r.name)}
	case err != nil:
		if _, err := parse(at.Earliest); err == nil {
			return &wire.Revoked{Problem: roster.TimeInDispute(r.name)}
		}
		return &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_DENIED, "%v", err)}
	}
	// A request for this bridge alone completes or repeats a revocation that has been accepted.
	if ban.Prefix && !request.OnlyHere {
		if problem := r.checkAllKnowPrefixes(); problem != nil {
			return &wire.Revoked{Problem: problem}
		}
	}
	r.config.Logger.Info("revoking grants", "user", ban.User, "channel", ban.Channel, "prefix", ban.Prefix, "issued_until", time.UnixMilli(ban.ThroughMs))
	answers := r.handOut(m, ban, func(int) bool { return !request.OnlyHere })
	revoked, saved, seatings := &wire.Revoked{}, access.Bridges{}, access.SeatingsIn(m)
	for _, answer := range answers {
		if seatings = seatings.With(answer.GetSeatings()); answer.GetReceipt() != nil {
			revoked.Receipts = append(revoked.Receipts, answer.Receipt)
		}
	}
	finals := make([]*wire.BanAnswer, len(answers))
	if seatings.MayFinalize(m, ban, slices.Concat(revoked.Receipts, request.Receipts)) {
		finals = r.handOut(m, access.Final(ban), func(i int) bool { return answers[i] != nil })
	}
	for i, other := range m.Bridges {
		revoked.IssuedMs = max(revoked.IssuedMs, ban.TakenMs+answers[i].GetAheadMs())
		if saved[other.Name], seatings = finals[i].GetWhole(), seatings.With(finals[i].GetSeatings()); saved[other.Name] {
			revoked.FinalOn = append(revoked.FinalOn, other.Name)
		}
		if saved[other.Name] || answers[i].GetWhole() {
			revoked.SavedBy = append(revoked.SavedBy, other.Name)
		} else {
			revoked.Missed = append(revoked.Missed, other.Name)
		}
	}
	revoked.Seatings, revoked.MisreadBy = seatings, access.MisreadBy(m, ban, revoked.Receipts)
	if shards := seatings.Unreached(m, saved); len(shards) > 0 {
		revoked.Problem = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "two bridges of shard %d have not saved the revocation", shards[0])
	}
	return revoked
}

// checkAllKnowPrefixes goes by the shards' levels, which also speak for the bridges that are down.
func (r *revoker) checkAllKnowPrefixes() *wire.Problem {
	return hub.Get(r.server.Hub, hub.Live, func(time.Duration) *wire.Problem {
		if shard, found := r.server.Feeds.Below(feature.State); found {
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE,
				"a revocation under a prefix needs feature level %d, which %s has not seen in shard %d: upgrade all the bridges", feature.State, r.name, shard)
		}
		return nil
	})
}

// handOut has a ban saved here and by the chosen bridges. It returns the answers in the map's order, with nil for none.
func (r *revoker) handOut(m *netmap.Map, ban *wire.Ban, chosen func(i int) bool) []*wire.BanAnswer {
	answers := make([]*wire.BanAnswer, len(m.Bridges))
	query := func() *wire.BanQuery { return &wire.BanQuery{Bans: []*wire.Ban{ban}} }
	var calls sync.WaitGroup
	for i, other := range m.Bridges {
		if other.Name == r.name {
			calls.Go(func() { answers[i] = r.answerBans(query()) })
		} else if chosen(i) {
			calls.Go(func() { answers[i] = r.server.Bans.Ask(other.Name, query) })
		}
	}
	calls.Wait()
	return answers
}

// checkWarrant stops a send whose bridge has missed a ban or a map. Those reach that bridge ahead of
// the answer, so the sender's next attempt is judged by them there. If this bridge has missed a new issuer, the same exchange
// brings it here. Versions cannot say which of the two is behind, since changes can cross.
func (r *revoker) checkWarrant(send *wire.Send) *wire.Problem {
	w := send.Warrant
	if w == nil {
		return nil
	}
	dropped := !slices.ContainsFunc(r.server.Maps.Heard().Issuers, func(key identity.Key) bool { return key.Signer() == w.Issuer })
	agentBanned := w.Agent != "" && access.Voids(r.server.Roster.Bans.Of(w.Agent), send.Content.Channel, w.AgentIssuedMs)
	if dropped || agentBanned || access.Voids(r.server.Roster.Bans.Of(send.Content.User), send.Content.Channel, w.IssuedMs) {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the grant has been withdrawn, which its bridge had not heard").WithRetry(0)
	}
	return nil
}
