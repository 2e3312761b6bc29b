package netmap

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	// lineageLength is how many of its ancestors a map names.
	lineageLength = 32
	// idChars of a signature are 66 bits.
	idChars = 11
)

// ID tells a map from any other of its version: the version, a dot and the start of the signature.
type ID string

// ID names a signed map.
func (m *Map) ID() ID {
	signature := m.Signed[strings.LastIndexByte(m.Signed, '.')+1:]
	return ID(fmt.Sprintf("%d.%.*s", m.Version, idChars, signature))
}

func (id ID) version() uint64 {
	text, _, _ := strings.Cut(string(id), ".")
	version, _ := strconv.ParseUint(text, 10, 64)
	return version
}

// LineageOf returns the Lineage of a map that is made from the given ones.
func LineageOf(parents ...*Map) (lineage []ID) {
	for _, parent := range parents {
		lineage = append(append(lineage, parent.Lineage...), parent.ID())
	}
	slices.SortFunc(lineage, func(a, b ID) int { return cmp.Or(cmp.Compare(a.version(), b.version()), cmp.Compare(a, b)) })
	lineage = slices.Compact(lineage)
	return lineage[max(len(lineage)-lineageLength, 0):]
}

// LastInCommon returns the version of the newest map that all of them name as an ancestor, or 0.
func LastInCommon(maps ...*Map) uint64 {
	for _, id := range slices.Backward(maps[0].Lineage) {
		if !slices.ContainsFunc(maps, func(m *Map) bool { return !slices.Contains(m.Lineage, id) }) {
			return id.version()
		}
	}
	return 0
}

// parting bounds the version of two maps' last common ancestor, which may be older than their lineages.
func parting(a, b *Map) (earliest, latest uint64) {
	if common := LastInCommon(a, b); common > 0 {
		return common, common
	}
	if len(a.Lineage) == 0 || len(b.Lineage) == 0 {
		return 1, min(a.Version, b.Version)
	}
	// It is no later than the start of either lineage that has gone past it.
	start, latest := max(a.Lineage[0].version(), b.Lineage[0].version()), min(a.Lineage[0].version(), b.Lineage[0].version())
	for _, id := range slices.Concat(a.Lineage, b.Lineage) {
		if id.version() < start {
			latest = max(latest, id.version())
		}
	}
	return 1, latest
}

// Follows reports whether m was made from old, in any number of steps. A map from before m's
// lineage begins gets the benefit of the doubt.
func (m *Map) Follows(old *Map) bool {
	return m.Version > old.Version &&
		(len(m.Lineage) == 0 || old.Version < m.Lineage[0].version() || slices.Contains(m.Lineage, old.ID()))
}

// Includes reports whether m is other, or follows it. Two maps of which neither includes the other have forked.
func (m *Map) Includes(other *Map) bool { return m.Signed == other.Signed || m.Follows(other) }

// Replaces reports whether a bridge or an operator's folder that holds old may take m. Unlike a
// peer, they never change sides in a fork, which would undo their own side's changes.
func (m *Map) Replaces(old *Map) bool {
	proven := slices.Contains(m.Lineage, old.ID())
	return old.CheckSuccessor(m) == nil && m.Follows(old) && (proven || !m.TrustsAny(old.Retired))
}

// TrustsAny reports whether one of the keys is a bridge's.
func (m *Map) TrustsAny(keys []identity.Key) bool {
	return slices.ContainsFunc(keys, func(key identity.Key) bool { return m.WithKey(key) != nil })
}

// Tips returns the maps that no other of them replaces, each once.
func Tips(maps ...*Map) (tips []*Map) {
	for _, m := range maps {
		if !slices.ContainsFunc(tips, func(tip *Map) bool { return tip.Signed == m.Signed || tip.Replaces(m) }) {
			tips = append(slices.DeleteFunc(tips, m.Replaces), m)
		}
	}
	return tips
}
