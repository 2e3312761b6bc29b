// Package expiry says which messages retention has removed, in a network where some channels keep them for a shorter time.
package expiry

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Scope is one channel, or each under a prefix.
type Scope struct {
	Name   string `json:"name"`
	Prefix bool   `json:"prefix,omitempty"`
}

// Has reports whether a channel is in the scope.
func (s Scope) Has(channel string) bool {
	return channel == s.Name || s.Prefix && strings.HasPrefix(channel, s.Name)
}

// Includes reports whether all of another scope is in this one.
func (s Scope) Includes(other Scope) bool { return s.Has(other.Name) && (s.Prefix || !other.Prefix) }

// Cutoff has the stamps before which a shard keeps no message. Of those that a channel has, the latest counts.
type Cutoff struct {
	// All holds for every channel.
	All chain.Stamp
	Own Own
}

// Own has the cutoffs of some scopes, as they are stored and sent. It is text so that a Cutoff can be compared and shared.
// Each is: 1 for a prefix, or else 0 | the name's length (1) | name | stamp (8).
type Own string

// With appends a scope's cutoff.
func (o Own) With(scope Scope, stamp chain.Stamp) Own {
	head := []byte{0, byte(len(scope.Name))}
	if scope.Prefix {
		head[0] = 1
	}
	return o + Own(binary.BigEndian.AppendUint64(append(head, scope.Name...), uint64(stamp)))
}

// Each stops at what is garbled.
func (o Own) Each() iter.Seq2[Scope, chain.Stamp] {
	return func(yield func(Scope, chain.Stamp) bool) {
		for rest := string(o); len(rest) > 2 && rest[1] > 0 && len(rest) >= 2+int(rest[1])+8; {
			end := 2 + int(rest[1])
			if !yield(Scope{rest[2:end], rest[0] == 1}, chain.Stamp(binary.BigEndian.Uint64([]byte(rest[end:end+8])))) {
				return
			}
			rest = rest[end+8:]
		}
	}
}

// Of takes the two parts from a message.
func Of(all uint64, own []byte) Cutoff { return Cutoff{chain.Stamp(all), Own(own)} }

// Bytes returns Own for a message.
func (c Cutoff) Bytes() []byte {
	if c.Own == "" {
		return nil
	}
	return []byte(c.Own)
}

// IsZero reports whether nothing has expired.
func (c Cutoff) IsZero() bool { return c == Cutoff{} }

// In returns the stamp before which a log's records have expired. None of a state log's do.
func (c Cutoff) In(log string) chain.Stamp {
	if wire.IsStateLog(log) {
		return 0
	}
	return c.Over(Scope{Name: log})
}

// Over returns the stamp before which all of a scope has expired.
func (c Cutoff) Over(inner Scope) chain.Stamp {
	latest := c.All
	for scope, stamp := range c.Own.Each() {
		if scope.Includes(inner) {
			latest = max(latest, stamp)
		}
	}
	return latest
}

// Latest returns the stamp from which nothing has expired.
func (c Cutoff) Latest() chain.Stamp {
	latest := c.All
	for _, stamp := range c.Own.Each() {
		latest = max(latest, stamp)
	}
	return latest
}

// Or returns the cutoff of all that has expired under either. It has each scope once, in the order in which they came.
func (c Cutoff) Or(other Cutoff) Cutoff {
	type one struct {
		Scope
		stamp chain.Stamp
	}
	var all []one
	for scope, stamp := range (c.Own + other.Own).Each() {
		if i := slices.IndexFunc(all, func(o one) bool { return o.Scope == scope }); i >= 0 {
			all[i].stamp = max(all[i].stamp, stamp)
		} else {
			all = append(all, one{scope, stamp})
		}
	}
	either := Cutoff{All: max(c.All, other.All)}
	for _, o := range all {
		if o.stamp > either.All {
			either.Own = either.Own.With(o.Scope, o.stamp)
		}
	}
	return either
}

// Within lowers each stamp to what another cutoff accounts for.
func (c Cutoff) Within(limit Cutoff) Cutoff {
	lowered := Cutoff{All: min(c.All, limit.All)}
	for scope := range (c.Own + limit.Own).Each() {
		lowered.Own = lowered.Own.With(scope, min(c.Over(scope), limit.Over(scope)))
	}
	return lowered.Or(Cutoff{})
}

// Passes reports whether, since an earlier cutoff, some scope's has passed a stamp from first to last.
func (c Cutoff) Passes(earlier Cutoff, first, last chain.Stamp) bool {
	for scope, stamp := range c.Own.Each() {
		if from := earlier.Over(scope); from < stamp && first < stamp && from <= last {
			return true
		}
	}
	return false
}
