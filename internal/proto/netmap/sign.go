package netmap

import (
	"crypto/ed25519"
	"errors"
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
	changes := draft.statements(standing).changedFrom(before)
	for _, subject := range slices.Sorted(maps.Keys(changes)) {
		if slices.ContainsFunc(standing[subject], func(c claim) bool { return c.rank > changes[subject].rank }) {
			return nil, fmt.Errorf("invalid network map: %s cannot go back, since a retirement and an epoch are final", subject)
		}
	}
	// What is only a reminder must not take the room that is kept for forces.
	if _, changed := changes[rangesKind]; changed && len(held) > 0 && !old.crowded() {
		changes.notePastRanges(held, old.DialRanges, draft.DialRanges)
	}
	return change{draft.Version, standing, key}.apply(held, changes, len(draft.OwnLimits) > len(old.OwnLimits))
}

// change signs the facts of one version.
type change struct {
	serial   uint64
	standing claims
	key      ed25519.PrivateKey
}

// apply sweeps if that is due, and keeps the map within its size.
func (c change) apply(held facts, changes statements, addsLimits bool) (*Map, error) {
	all := c.state(held, changes)
	m, err := c.cover(all)
	if restated, freed := all.sweep(); err == nil && (freed > sweepBytes || freed > 0 && m.crowded()) {
		m, err = c.cover(c.state(all.without(func(f *fact) bool { return isOwnLimit(f.subject) }), restated))
	}
	switch {
	case err != nil:
		return nil, err
	case len(m.Signed) > maxSignedBytes:
		return nil, fmt.Errorf("invalid network map: it has %d bytes, over the limit of %d", len(m.Signed), maxSignedBytes)
	case addsLimits && m.crowded() && m.facts().limitBytes() > spareBytes:
		return nil, errors.New("invalid network map: its last room is kept for forces and changes of keys, so first remove other channels' limits")
	}
	return m, nil
}

func (c change) state(held facts, said statements) facts {
	var fresh facts
	for subject, s := range said {
		fresh = append(fresh, new(signFact(subject, s, c.serial, c.standing.nextGuard(subject), c.key)))
	}
	fresh = fresh.with(nil)
	return held.without(fresh.beat).with(fresh)
}

func (c change) cover(all facts) (*Map, error) {
	return c.state(all, statements{coverSubject: {value: all.coverValue()}}).build(identity.Of(c.key))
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
		case !kept && (kindOf(subject) == bridgeKind || kindOf(subject) == gatewayKind):
			changes[subject] = statement{rank: retiredRank, value: withdrawn}
		case !kept:
			changes[subject] = statement{value: withdrawn}
		}
	}
	return changes
}
