package access

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/wire"
)

// An agent is a backend that posts as other users. A user's revocation stops it even under a later grant, since
// agents renew their grants as a matter of routine. Only a grant that readmits the user by name says anything about that user.

// MayPostAs reports whether the grant lets its holder post to a channel as a user.
func (g *Grant) MayPostAs(user, channel string) bool {
	return g.ActFor && g.covers(&g.Post, user, channel)
}

// IssuedMsFor returns the date that a user's revocations are compared with, which is 0 unless the grant readmits that user.
func (g *Grant) IssuedMsFor(user string) int64 {
	if !slices.Contains(g.Readmit, user) {
		return 0
	}
	return g.Issued().UnixMilli()
}

// WarrantAs names the grant that allows a post as a user who has those bans, or says why none does.
func (r Rights) WarrantAs(user string, bans []*wire.Ban, channel string, nowMs int64) (*wire.Warrant, *wire.Problem) {
	if ended := func(ban *wire.Ban) bool { return Ended(ban, nowMs) }; slices.ContainsFunc(bans, ended) {
		bans = slices.DeleteFunc(slices.Clone(bans), ended)
	}
	var best *wire.Warrant
	allowed, untilMs := false, int64(0)
	for _, g := range r.grants {
		if g.ExpiresAt.UnixMilli() <= nowMs || !g.MayPostAs(user, channel) || r.voids(g, channel) {
			continue
		}
		allowed = true
		warrant := &wire.Warrant{IssuedMs: g.IssuedMsFor(user), Issuer: g.signer.Signer(), Agent: r.User, AgentIssuedMs: g.IssuedAt.UnixMilli()}
		if Voids(bans, channel, warrant.IssuedMs) {
			continue
		}
		if untilMs = max(untilMs, g.ExpiresAt.UnixMilli()); warrant.AgentIssuedMs >= best.GetAgentIssuedMs() {
			best = warrant
		}
	}
	switch {
	case best != nil:
		best.UntilMs = untilMs
		return best, nil
	case !allowed:
		return nil, r.check("acting for a user (act_for) in", channel, 0, nowMs)
	}
	problem := r.Denial(channel, nowMs, "the user %q has been revoked in %q, and no later grant of the sender's has it under readmit", user, channel)
	for _, ban := range bans {
		if HoldsIn(ban, channel) && !ban.Exact {
			problem.UserRevokedMs = max(problem.UserRevokedMs, ban.ThroughMs)
		}
	}
	return nil, problem
}
