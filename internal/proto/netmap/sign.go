package netmap

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxSignedBytes leaves room for the frame around a map.
const maxSignedBytes = wire.MaxFrameBytes - 1<<10

// Sign checks a draft and returns it signed with the network's key. If the draft is an edited copy of one of that
// network's maps, only what has changed gets a new fact. Those have the draft's version for their serial.
func Sign(draft Map, key ed25519.PrivateKey) (*Map, error) {
	network, old, before := identity.Of(key), new(Map), statements{}
	if draft.Network == network && draft.Signed != "" {
		var err error
		if old, err = Parse(draft.Signed, network); err != nil {
			return nil, err
		}
	}
	draft.Version = max(draft.Version, old.Version+1)
	draft.bound()
	if err := draft.checkDraft(old); err != nil {
		return nil, fmt.Errorf("invalid network map: %w", err)
	}
	held := old.facts()
	standing := held.claims()
	if len(held) > 0 {
		before = old.statements(standing)
		before.undoRenaming(old, standing)
	}
	if draft.RestatesRetention {
		delete(before, retentionSubject)
	}
	var fresh facts
	changes := draft.statements(standing).changedFrom(before)
	for _, subject := range slices.Sorted(maps.Keys(changes)) {
		if slices.ContainsFunc(standing[subject], func(c claim) bool { return c.rank > changes[subject].rank }) {
			return nil, fmt.Errorf("invalid network map: %s cannot go back, since a retirement and an epoch are final", subject)
		}
		fresh = append(fresh, new(signFact(subject, changes[subject], draft.Version, standing.nextGuard(subject), key)))
	}
	all := held.without(fresh.beat).with(fresh)
	cover := facts{new(signFact(coverSubject, statement{value: all.coverValue()}, draft.Version, unguarded, key))}
	m, err := all.without(cover.beat).with(cover).build(network)
	if err == nil && len(m.Signed) > maxSignedBytes {
		return nil, fmt.Errorf("invalid network map: it has %d bytes, over the limit of %d", len(m.Signed), maxSignedBytes)
	}
	return m, err
}

// undoRenaming makes a name that a merge has given a bridge count as a change. Once signed, it outlasts the bridge's namesake.
func (s statements) undoRenaming(m *Map, standing claims) {
	for _, bridge := range m.Bridges {
		subject := subjectOf(bridgeKind, bridge.Key)
		for _, c := range standing[subject] {
			var signed listing
			_ = c.decode(&signed) // The map has been built from it.
			if signed.Name != bridge.Name {
				s[subject] = c.statement
			}
		}
	}
}

// changedFrom also withdraws each subject that has gone.
func (s statements) changedFrom(before statements) statements {
	changes := maps.Clone(s)
	for subject, was := range before {
		switch is, kept := s[subject]; {
		case is == was || !kept && was.value == withdrawn:
			delete(changes, subject)
		case !kept && kindOf(subject) == bridgeKind:
			changes[subject] = statement{rank: retiredRank, value: withdrawn}
		case !kept:
			changes[subject] = statement{value: withdrawn}
		}
	}
	return changes
}
