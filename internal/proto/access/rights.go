package access

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// MaxGrants bounds the current grants on one link.
const MaxGrants = 64

// Rights is the union of one user's grants. It is immutable, and the zero value allows nothing.
type Rights struct {
	User   string
	grants []*Grant
}

// With returns the rights with one more grant, less the expired ones. Past MaxGrants the oldest goes.
func (r Rights) With(grant *Grant, nowMs int64) (Rights, error) {
	if r.User != "" && r.User != grant.Subject {
		return r, fmt.Errorf("bad grant: it is for user %q, and the link is %q's", grant.Subject, r.User)
	}
	kept := slices.DeleteFunc(slices.Clone(r.grants), func(g *Grant) bool { return g.ExpiresAt.UnixMilli() <= nowMs })
	return Rights{User: grant.Subject, grants: append(kept[max(len(kept)+1-MaxGrants, 0):], grant)}, nil
}

// Without returns the rights less the grants that an issuer signed.
func (r Rights) Without(issuer identity.Key) Rights {
	r.grants = slices.DeleteFunc(slices.Clone(r.grants), func(g *Grant) bool { return g.signer == issuer })
	return r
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
func (r Rights) Until() int64 { return r.until(func(*Grant) bool { return true }) }

// ReadUntil returns when the right to read a channel ends.
func (r Rights) ReadUntil(channel string) int64 {
	return r.until(func(g *Grant) bool { return g.Read.Covers(channel) })
}

// CheckRead returns nil if the channel may be read at the given time.
func (r Rights) CheckRead(channel string, nowMs int64) *wire.Problem {
	return check("reading", channel, r.ReadUntil(channel), nowMs)
}

// CheckPost returns nil if the channel may be posted to at the given time.
func (r Rights) CheckPost(channel string, nowMs int64) *wire.Problem {
	return check("posting to", channel, r.until(func(g *Grant) bool { return g.Post.Covers(channel) }), nowMs)
}

func check(action, channel string, untilMs, nowMs int64) *wire.Problem {
	if untilMs > nowMs {
		return nil
	}
	return wire.Problemf(wire.Code_CODE_DENIED, "no current grant allows %s %q", action, channel)
}

// OperateUntil returns when the right to inspect bridges ends.
func (r Rights) OperateUntil() int64 { return r.until(func(g *Grant) bool { return g.Operator }) }
