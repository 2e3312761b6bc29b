package netmap

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// NoteChanges records in a draft how its settings differ from those of the map that it is made from.
// Without that, the two sides of a fork would show that they differ, and not which has changed.
func (m *Map) NoteChanges(old *Map) {
	m.NotedSince = old.NotedFrom()
	turns, turned := map[identity.Key]int{}, map[identity.Key]uint64{}
	maps.Copy(turns, old.IssuerTurns)
	maps.Copy(turned, old.IssuerTurned)
	for _, key := range slices.Concat(old.Issuers, m.Issuers) {
		if slices.Contains(old.Issuers, key) != slices.Contains(m.Issuers, key) {
			turns[key], m.IssuerTurns = old.IssuerTurns[key]+1, turns
			turned[key], m.IssuerTurned = m.Version, turned
		}
	}
	if m.Limits != old.Limits || !slices.Equal(m.DialRanges, old.DialRanges) || !reflect.DeepEqual(m.OwnLimits, old.OwnLimits) {
		m.Tuned = m.Version
	}
}

// NotedFrom returns the NotedSince of a map that is made from m.
func (m *Map) NotedFrom() uint64 { return cmp.Or(m.NotedSince, m.Version) }

// Heeding returns m less the issuers that a rival has dropped, and with the longest retention of them all.
// It is m itself if the rivals take nothing away, and else a copy that keeps m's signed text.
func (m *Map) Heeding(rivals ...*Map) *Map {
	heeding := *m
	for _, rival := range rivals {
		heeding.Issuers = slices.DeleteFunc(slices.Clone(heeding.Issuers), func(key identity.Key) bool { return m.droppedBy(rival, key) })
		if heeding.Limits.KeepsLess(rival.Limits) {
			heeding.Limits.RetentionSeconds = rival.Limits.RetentionSeconds
		}
	}
	if len(heeding.Issuers) == len(m.Issuers) && heeding.Limits == m.Limits {
		return m
	}
	return &heeding
}

// droppedBy reports whether a rival lacks one of m's issuers, unless one of their records proves that m added it after
// they parted. Older tools leave records out, so the lack of one proves nothing.
func (m *Map) droppedBy(rival *Map, key identity.Key) bool {
	if slices.Contains(rival.Issuers, key) {
		return false
	}
	earliest, latest := parting(m, rival)
	outranks := m.IssuerTurns[key] > rival.IssuerTurns[key]
	rivalNeverHadIt := rival.NotedSince > 0 && rival.NotedSince <= earliest && rival.IssuerTurned[key] <= earliest
	return !rivalNeverHadIt && (!outranks || m.IssuerTurned[key] <= latest)
}

// HeededBy returns what one of m's bridges goes by: Heeding, less the other bridges that a rival has retired.
// One with a seat stays listed, under a key that nobody has, so its shard takes it for dead.
func (m *Map) HeededBy(self identity.Key, rivals ...*Map) *Map {
	heeding := m.Heeding(rivals...)
	retired := func(b Bridge) bool {
		return b.Key != self && slices.ContainsFunc(rivals, func(rival *Map) bool { return slices.Contains(rival.Retired, b.Key) })
	}
	if !slices.ContainsFunc(m.Bridges, retired) {
		return heeding
	}
	less := *heeding
	less.Bridges = slices.DeleteFunc(slices.Clone(m.Bridges), func(b Bridge) bool { return retired(b) && len(m.ShardsOf(b.Name)) == 0 })
	for i, seated := range less.Bridges {
		if retired(seated) {
			less.Bridges[i].Key = VoidKey(seated.Key)
		}
	}
	return &less
}

// VoidKey returns a key that nobody has, to stand in for a retired one.
func VoidKey(retired identity.Key) identity.Key { return sha256.Sum256(retired[:]) }

// KeepsLess reports whether l's retention deletes messages that other's keeps.
func (l Limits) KeepsLess(other Limits) bool {
	return l.RetentionSeconds > 0 && (other.RetentionSeconds == 0 || l.RetentionSeconds < other.RetentionSeconds)
}
