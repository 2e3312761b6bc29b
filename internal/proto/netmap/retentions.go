package netmap

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"net/url"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// retentionKind is guarded, so that of two changes which cross, the one that keeps more counts.
const retentionKind = "retention"

// maxRetentions is small, since each takes room in every log entry.
const maxRetentions = 64

// Retention is how long some channels keep their messages, if the network's is not shorter.
type Retention struct {
	expiry.Scope
	Seconds int64 `json:"seconds"`
}

// Retentions are replaced whole, never changed in place. Of those that a channel has, the shortest counts.
type Retentions []Retention

// HasRetention reports whether any message expires.
func (m *Map) HasRetention() bool { return m.Limits.RetentionSeconds > 0 || len(m.Retentions) > 0 }

// RetentionOver returns the seconds after which all of a scope's messages have expired, or 0.
func (m *Map) RetentionOver(scope expiry.Scope) int64 {
	seconds := m.Limits.RetentionSeconds
	for _, r := range m.Retentions {
		if r.Includes(scope) {
			seconds = min(cmp.Or(seconds, r.Seconds), r.Seconds)
		}
	}
	return seconds
}

// RetentionOf is RetentionOver for one channel.
func (m *Map) RetentionOf(channel string) int64 { return m.RetentionOver(expiry.Scope{Name: channel}) }

// Without leaves out the one of a scope.
func (all Retentions) Without(scope expiry.Scope) Retentions {
	return slices.DeleteFunc(slices.Clone(all), func(r Retention) bool { return r.Scope == scope })
}

// Digest tells two maps' apart. It is 0 for none.
func (all Retentions) Digest() uint64 {
	if len(all) == 0 {
		return 0
	}
	hash := fnv.New64a()
	hash.Write(encode(all))
	return hash.Sum64()
}

func (r Retention) subject() string {
	kind := channelKind
	if r.Prefix {
		kind = prefixKind
	}
	return subjectOf(retentionKind, subjectOf(kind, url.QueryEscape(r.Name)))
}

func (all Retentions) check() error {
	for _, r := range all {
		if err := chain.CheckChannel(r.Name); err != nil {
			return fmt.Errorf("a retention: %w", err)
		} else if r.Seconds <= 0 {
			return fmt.Errorf("the retention of %q is not positive", r.Name)
		}
	}
	return nil
}

func (b *builder) takeRetention(standing []claim) error {
	var longest Retention
	for _, c := range standing {
		var r Retention
		if err := c.decode(&r); err != nil {
			return err
		} else if r.Seconds >= longest.Seconds {
			longest = r
		}
	}
	b.Retentions = append(b.Retentions, longest)
	return nil
}
