package netmap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// None returns the map of a node that knows only its network's key. It is good only for Receive.
func None(network identity.Key) *Map { return &Map{Network: network} }

// facts splits the map's text again. Maps seldom change, and a million peers each hold one.
func (m *Map) facts() facts {
	d, _ := splitDocument(m.Signed)
	_ = d.facts.decodeLegacy() // It was decoded when the map was made.
	return d.facts
}

func (m *Map) merge(d document) (*Map, error) {
	if cmp.Or(d.network, m.Network) != m.Network {
		return nil, fmt.Errorf("the map belongs to network %s, not %s", d.network, m.Network)
	}
	all, changed, err := m.facts().merge(d.facts, m.Network)
	if err != nil {
		return nil, err
	}
	if !changed && len(all) > 0 {
		return m, nil
	}
	if d.text != "" && slices.Equal(all, d.facts) {
		return all.buildAs(m.Network, d.digest, d.text)
	}
	return all.build(m.Network)
}

// Merge returns the map that has the facts of both, in whichever order they are given. That is m itself if the other adds nothing.
func (m *Map) Merge(other *Map) (*Map, error) {
	if other.Signed == m.Signed {
		return m, nil
	}
	return m.merge(document{network: other.Network, facts: other.facts()})
}

// Includes reports whether the other map would add nothing to m.
func (m *Map) Includes(other *Map) bool {
	merged, _ := m.Merge(other)
	return merged == m
}

// Follows reports whether m can stand for a lost map of which only the version is known. A higher version proves nothing,
// since an old folder can sign one. A fact of that very version does, as do a map of an earlier format that was made from it,
// and a retention that has been stated since.
func (m *Map) Follows(version uint64) bool {
	all := m.facts()
	return all.on(retentionSubject).version() >= version || slices.ContainsFunc(all, func(f *fact) bool {
		return f.serial == version || isLegacy(f) && f.legacy.descendsFrom(version)
	})
}

// SignedAsWhole reports whether an operator's folder has held exactly these facts, so that nobody can have left one out.
func (m *Map) SignedAsWhole() bool { return m.Format <= lastLegacyFormat || m.facts().covered() }

// Is reports whether another node's version and digest are those of this map. A digest of 0 has not been told.
func (m *Map) Is(version, digest uint64) bool {
	return version == m.Version && (digest == m.Digest || digest == 0)
}

// Receive merges a text from a link, and returns m itself if that adds nothing. If there is a reply, the other end
// must Receive it in turn. After four texts at most, both hold the same map.
func (m *Map) Receive(text string) (merged *Map, reply string, err error) {
	d, err := splitDocument(text)
	if err != nil {
		return nil, "", err
	}
	if d.digest == m.Digest && m.Version > 0 {
		return m, "", nil
	}
	merged, err = m.merge(d)
	switch {
	case errors.Is(err, errIncomplete) && d.kind == newsKind && m.Version > 0:
		return m, m.Signed, nil
	case err != nil:
		return nil, "", err
	case d.kind == restKind || merged.Digest == d.digest:
		return merged, "", nil
	case d.kind == wholeKind:
		return merged, merged.text(restKind, merged.facts().without(d.facts.has)), nil
	case d.version < merged.Version:
		return merged, merged.NewsAfter(d.version), nil
	}
	// One end lacks a fact that is older than its newest, and only a whole map shows which.
	return merged, merged.Signed, nil
}
