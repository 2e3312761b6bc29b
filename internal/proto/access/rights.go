package access

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// MaxGrants bounds the current grants on one link.
const MaxGrants = 64

// Rights is the union of one user's grants. It is immutable, and the zero value allows nothing.
type Rights struct {
	User   string
	grants []*Grant
	// untilMs is when the last of them ends. Every beat asks.
	untilMs int64
	// bans are the user's revocations.
	bans []*wire.Ban
	// rejection is why a grant was turned down or withdrawn, if none has been taken since. Denials repeat it.
	rejection string
}

// With returns the rights with one more grant, less the expired ones. Past MaxGrants the oldest goes.
func (r Rights) With(grant *Grant, nowMs int64) (Rights, error) {
	if r.User != "" && r.User != grant.Subject {
		return r, fmt.Errorf("bad grant: it is for user %q, and the link is %q's", grant.Subject, r.User)
	}
	kept := slices.DeleteFunc(slices.Clone(r.grants), func(g *Grant) bool { return g.ExpiresAt.UnixMilli() <= nowMs })
	return Rights{User: grant.Subject, bans: r.bans, grants: append(kept[max(len(kept)+1-MaxGrants, 0):], grant)}.dated(), nil
}

// dated must follow each change of the grants.
func (r Rights) dated() Rights {
	r.untilMs = r.until(func(*Grant) bool { return true })
	return r
}

// Rejecting returns the same rights, whose denials then say why a grant was turned down.
func (r Rights) Rejecting(rejected *wire.Rejected) Rights {
	r.rejection = rejected.Problem.Detail
	return r
}

// Without returns the rights less the grants of some issuers, and what to tell the peer of those.
func (r Rights) Without(issuers []identity.Key) (_ Rights, withdrawn []*wire.Rejected) {
	r.grants = slices.DeleteFunc(slices.Clone(r.grants), func(g *Grant) bool {
		dropped := slices.Contains(issuers, g.signer)
		if dropped {
			problem := wire.Problemf(wire.Code_CODE_DENIED, "the grant's issuer has been dropped from the map")
			withdrawn = append(withdrawn, &wire.Rejected{Grant: g.tag, Problem: problem})
		}
		return dropped
	})
	return r.dated(), withdrawn
}

// Under returns the rights less what the user's revocations void, and what to tell the peer of each grant that they touch.
func (r Rights) Under(bans []*wire.Ban) (_ Rights, rejected []*wire.Rejected) {
	if r.bans = bans; len(bans) == 0 {
		return r, nil
	}
	r.grants = slices.DeleteFunc(slices.Clone(r.grants), func(g *Grant) bool {
		ban := furthestBan(bans, g)
		if ban == nil {
			return false
		}
		problem := wire.Problemf(wire.Code_CODE_DENIED, "the grant has been revoked")
		if ban.Prefix {
			problem.Detail += fmt.Sprintf(" under %q", ban.Channel)
		} else if ban.Channel != "" {
			problem.Detail += fmt.Sprintf(" in %q", ban.Channel)
		}
		rejected = append(rejected, &wire.Rejected{Grant: g.tag, Revoked: true, Partly: ban.Channel != "", Ban: ban, Problem: problem})
		return ban.Channel == ""
	})
	return r.dated(), rejected
}

// furthestBan returns the latest of the bans that take all of a grant, or else of those that take some, or nil.
func furthestBan(bans []*wire.Ban, g *Grant) *wire.Ban {
	var whole, part *wire.Ban
	for _, ban := range bans {
		furthest := &whole
		if ban.Channel != "" {
			furthest = &part
		}
		later := Reaches(ban, g.IssuedAt.UnixMilli()) && ban.ThroughMs >= (*furthest).GetThroughMs()
		if later && g.losesBy(ban) {
			*furthest = ban
		}
	}
	return cmp.Or(whole, part)
}

// losesBy reports whether a ban that reaches the grant may take something from it.
func (g *Grant) losesBy(ban *wire.Ban) bool {
	switch {
	case ban.Channel == "" || g.Tail:
		return true
	case ban.Prefix:
		return g.Read.mayReachUnder(ban.Channel) || g.Post.mayReachUnder(ban.Channel) || g.Moderate.mayReachUnder(ban.Channel)
	}
	// For an agent, members goes by the name of any user.
	forUsers := g.ActFor && slices.ContainsFunc(g.Post.Members, func(prefix string) bool { return strings.HasPrefix(ban.Channel, prefix) })
	return forUsers || g.MayRead(ban.Channel) || g.MayPost(ban.Channel) || g.MayModerate(ban.Channel)
}

func (r Rights) voids(g *Grant, channel string) bool {
	return len(r.bans) > 0 && Voids(r.bans, channel, g.IssuedAt.UnixMilli())
}

// voidsAnywhere is for rights that reach every channel at once.
func (r Rights) voidsAnywhere(g *Grant) bool {
	return slices.ContainsFunc(r.bans, func(ban *wire.Ban) bool { return r.voids(g, ban.Channel) })
}

// Voids reports whether a user's bans void a grant with that iat in a channel.
func Voids(bans []*wire.Ban, channel string, issuedMs int64) bool {
	return slices.ContainsFunc(bans, func(ban *wire.Ban) bool {
		return HoldsIn(ban, channel) && Reaches(ban, issuedMs)
	})
}

// HoldsIn reports whether a ban is for a channel. For "" it reports whether it is for all.
func HoldsIn(ban *wire.Ban, channel string) bool {
	return ban.Channel == "" || ban.Channel == channel || ban.Prefix && strings.HasPrefix(channel, ban.Channel)
}

// AsWide reports whether a ban holds in all the channels of another.
func AsWide(ban, other *wire.Ban) bool {
	return HoldsIn(ban, other.Channel) && (ban.Channel == "" || ban.Prefix || !other.Prefix)
}

// Reaches reports whether a ban is of the grants with that iat.
func Reaches(ban *wire.Ban, issuedMs int64) bool {
	return issuedMs == ban.ThroughMs || issuedMs < ban.ThroughMs && !ban.Exact
}

// Ended reports whether a ban is past its exp.
func Ended(ban *wire.Ban, nowMs int64) bool { return ban.UntilMs != 0 && ban.UntilMs <= nowMs }

// DatesMs returns the iat of each grant.
func (r Rights) DatesMs() (issuedMs []int64) {
	for _, g := range r.grants {
		issuedMs = append(issuedMs, g.Issued().UnixMilli())
	}
	return issuedMs
}

// IssuedMs returns the latest iat among the grants.
func (r Rights) IssuedMs() (issuedMs int64) {
	for _, g := range r.grants {
		if g.IssuedAt != nil {
			issuedMs = max(issuedMs, g.IssuedAt.UnixMilli())
		}
	}
	return issuedMs
}

// Warrant names the latest current grant that allows a post, or a moderator's deletion. It is nil without one.
func (r Rights) Warrant(channel string, moderates bool, nowMs int64) (warrant *wire.Warrant) {
	allows := func(g *Grant) bool {
		return (moderates && g.MayModerate(channel) || !moderates && g.MayPost(channel)) && !r.voids(g, channel)
	}
	for _, g := range r.grants {
		if issuedMs := g.IssuedAt.UnixMilli(); allows(g) && g.ExpiresAt.UnixMilli() > nowMs && issuedMs >= warrant.GetIssuedMs() {
			warrant = &wire.Warrant{IssuedMs: issuedMs, Issuer: g.signer.Signer()}
		}
	}
	if warrant != nil {
		warrant.UntilMs = r.until(allows)
	}
	return warrant
}

// untilIn is until for a right in a channel, where a grant may be void.
func (r Rights) untilIn(channel string, names func(*Grant, string) bool) int64 {
	return r.until(func(g *Grant) bool { return names(g, channel) && !r.voids(g, channel) })
}

func (r Rights) until(allows func(*Grant) bool) (expiresMs int64) {
	for _, grant := range r.grants {
		if allows(grant) {
			expiresMs = max(expiresMs, grant.ExpiresAt.UnixMilli())
		}
	}
	return expiresMs
}

// Until returns when the last grant ends, in Unix milliseconds. Like the others, it is 0 without one.
func (r Rights) Until() int64 { return r.untilMs }

// ReadUntil returns when the right to read a channel ends.
func (r Rights) ReadUntil(channel string) int64 {
	return r.untilIn(channel, (*Grant).MayRead)
}

// TicketUser names the user in a ticket for a channel, with the issuer of the grant that lets it read there longest.
func (r Rights) TicketUser(channel string) uint64 {
	untilMs, issuer := r.ReadUntil(channel), identity.Key{}
	for _, g := range r.grants {
		if g.ExpiresAt.UnixMilli() == untilMs && g.MayRead(channel) && !r.voids(g, channel) {
			issuer = g.signer
		}
	}
	return TicketUser(r.User, issuer)
}

// CheckRead returns nil if the channel may be read at the given time.
func (r Rights) CheckRead(channel string, nowMs int64) *wire.Problem {
	return r.check("reading", channel, r.ReadUntil(channel), nowMs)
}

// CheckPost returns nil if the channel may be posted to at the given time.
func (r Rights) CheckPost(channel string, nowMs int64) *wire.Problem {
	return r.check("posting to", channel, r.untilIn(channel, (*Grant).MayPost), nowMs)
}

// CheckShare returns nil if the channel's shared entries may be written at the given time.
func (r Rights) CheckShare(channel string, nowMs int64) *wire.Problem {
	return r.check("moderating, and so writing the shared entries of,", channel, r.untilIn(channel, (*Grant).MayModerate), nowMs)
}

// Moderates reports whether anyone's messages in the channel may be deleted at the given time.
func (r Rights) Moderates(channel string, nowMs int64) bool {
	return r.untilIn(channel, (*Grant).MayModerate) > nowMs
}

func (r Rights) check(action, channel string, untilMs, nowMs int64) *wire.Problem {
	if untilMs > nowMs {
		return nil
	}
	denial := r.Denial(channel, nowMs, "no current grant allows %s %q", action, channel)
	if r.rejection != "" {
		denial.Detail += " (" + r.rejection + ")"
	}
	denial.Ban = r.banIn(channel)
	return denial
}

// Denial turns a request for a channel down, and says whether it lacks a grant or a right.
func (r Rights) Denial(channel string, nowMs int64, format string, args ...any) *wire.Problem {
	return r.explain(wire.Problemf(wire.Code_CODE_DENIED, format, args...), r.bansIn(channel), nowMs)
}

// explain names in a denial the latest grant that is not over, and has lost nothing to some bans.
func (r Rights) explain(denial *wire.Problem, bans []*wire.Ban, nowMs int64) *wire.Problem {
	denial.Lack = wire.Lack_LACK_GRANT
	for _, g := range r.grants {
		if g.ExpiresAt.UnixMilli() > nowMs && furthestBan(bans, g) == nil {
			denial.Lack, denial.JudgedGrant = wire.Lack_LACK_RIGHT, g.tag
		}
	}
	return denial
}

// bansIn leaves out the bans of all channels, since the grants that those void are gone.
func (r Rights) bansIn(channel string) []*wire.Ban {
	return slices.DeleteFunc(slices.Clone(r.bans), func(ban *wire.Ban) bool { return ban.Channel == "" || !HoldsIn(ban, channel) })
}

// banIn returns a channel's furthest ban of the latest grant that has one, or nil.
func (r Rights) banIn(channel string) *wire.Ban {
	bans := r.bansIn(channel)
	for _, g := range slices.Backward(r.grants) {
		if ban := furthestBan(bans, g); ban != nil {
			return ban
		}
	}
	return nil
}

// Ended returns the denial of a link that has no current grant left.
func (r Rights) Ended() *wire.Problem {
	return wire.Problemf(wire.Code_CODE_DENIED, "%s", cmp.Or(r.rejection, "the grant has expired"))
}

// MayErase reports whether users may be erased at the given time. Only the scope of all channels covers "".
func (r Rights) MayErase(nowMs int64) bool {
	return r.OperateUntil() > nowMs && r.until(func(g *Grant) bool { return g.MayModerate("") && !r.voidsAnywhere(g) }) > nowMs
}

// OperateUntil returns when the right to inspect bridges ends.
func (r Rights) OperateUntil() int64 { return r.until(func(g *Grant) bool { return g.Operator }) }
