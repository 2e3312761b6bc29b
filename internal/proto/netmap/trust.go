package netmap

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// NoteChanges records in a draft how its settings differ from those of the map that it is made from.
// Without that, the two sides of a fork would show that they differ, and not which has changed.
func (m *Map) NoteChanges(old *Map) {
	turns := map[identity.Key]int{}
	maps.Copy(turns, old.IssuerTurns)
	for _, key := range slices.Concat(old.Issuers, m.Issuers) {
		if slices.Contains(old.Issuers, key) != slices.Contains(m.Issuers, key) {
			turns[key], m.IssuerTurns = old.IssuerTurns[key]+1, turns
		}
	}
	if m.Limits != old.Limits || !slices.Equal(m.DialRanges, old.DialRanges) || !reflect.DeepEqual(m.OwnLimits, old.OwnLimits) {
		m.Tuned = m.Version
	}
}

// Heeding returns m less the issuers that a rival has dropped, and with the longest retention of them all.
// It is m itself if the rivals take nothing away, and else a copy that keeps m's signed text.
func (m *Map) Heeding(rivals ...*Map) *Map {
	heeding := *m
	for _, rival := range rivals {
		heeding.Issuers = slices.DeleteFunc(slices.Clone(heeding.Issuers), func(key identity.Key) bool {
			// Maps that were signed by 0.3.0 count no turns, so there a key that one lacks may have been dropped.
			return !slices.Contains(rival.Issuers, key) && rival.IssuerTurns[key] >= m.IssuerTurns[key]
		})
		if heeding.Limits.KeepsLess(rival.Limits) {
			heeding.Limits.RetentionSeconds = rival.Limits.RetentionSeconds
		}
	}
	if len(heeding.Issuers) == len(m.Issuers) && heeding.Limits == m.Limits {
		return m
	}
	return &heeding
}

// KeepsLess reports whether l's retention deletes messages that other's keeps.
func (l Limits) KeepsLess(other Limits) bool {
	return l.RetentionSeconds > 0 && (other.RetentionSeconds == 0 || l.RetentionSeconds < other.RetentionSeconds)
}
