package netmap

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

// A map of format 1 or 2 was one JWT. Nobody but the network's offline key could sign its contents again, so it stays
// in the map as one fact, which speaks on every subject that no later fact has.

const (
	legacySubject    = ""
	lastLegacyFormat = 2
)

// legacyMap has the fields by which those formats told the two sides of a fork apart.
type legacyMap struct {
	Map
	id string
	// Lineage has the IDs of the latest maps that this one was made from, oldest first. Format 1 has none.
	Lineage []string `json:"lineage"`
	// IssuerTurns counts how often each key was added or dropped, and IssuerTurned has the version that last did so.
	IssuerTurns  map[identity.Key]int    `json:"issuer_turns"`
	IssuerTurned map[identity.Key]uint64 `json:"issuer_turned"`
	// NotedSince is the ancestor after which every turn is recorded, or 0.
	NotedSince uint64 `json:"noted_since"`
	// Tuned is the version that last changed a dial range or a limit.
	Tuned uint64 `json:"tuned"`
}

func isLegacy(f *fact) bool { return f.subject == legacySubject }

// splitLegacyDocument takes several maps too, one a line, as bridges kept the sides of a fork.
func splitLegacyDocument(text string) (d document, err error) {
	var claims struct {
		Issuer identity.Key `json:"iss"`
	}
	if err := decodeClaims(text, &claims); err != nil {
		return d, err
	}
	all, err := splitFacts(text)
	return document{kind: wholeKind, network: claims.Issuer, digest: all.digest(), facts: all}, err
}

func decodeClaims(token string, claims any) error {
	_, rest, _ := strings.Cut(token, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		err = json.Unmarshal(text, claims)
	}
	if err != nil {
		return fmt.Errorf("not a signed network map: %w", err)
	}
	return nil
}

func (all facts) decodeLegacy() error {
	for _, f := range all.on(legacySubject) {
		var claims struct {
			Map *legacyMap `json:"map"`
		}
		if err := decodeClaims(f.line, &claims); err != nil {
			return err
		}
		m := claims.Map
		if m == nil {
			return errors.New("not a signed network map: it has no map claim")
		}
		if m.Format < 1 || m.Format > lastLegacyFormat {
			return fmt.Errorf("invalid network map: it has format %d, and a map in one token has format 1 or 2", m.Format)
		}
		m.bound()
		if err := m.check(); err != nil {
			return fmt.Errorf("invalid network map: %w", err)
		}
		// Early releases could leave a key both retired and listed, and then trusted it.
		m.Retired = slices.DeleteFunc(m.Retired, func(key identity.Key) bool { return m.WithKey(key) != nil })
		m.id = fmt.Sprintf("%d.%.11s", m.Version, f.signature)
		f.legacy, f.serial = m, m.Version
	}
	return nil
}

func versionIn(id string) uint64 {
	text, _, _ := strings.Cut(id, ".")
	version, _ := strconv.ParseUint(text, 10, 64)
	return version
}

func (m *legacyMap) descendsFrom(version uint64) bool {
	return slices.ContainsFunc(m.Lineage, func(id string) bool { return versionIn(id) == version })
}

// replaces gives a map from before m's lineage begins the benefit of the doubt, unless a retired key would return.
func (m *legacyMap) replaces(old *legacyMap) bool {
	if slices.Contains(m.Lineage, old.id) {
		return true
	}
	return m.Version > old.Version && (len(m.Lineage) == 0 || old.Version < versionIn(m.Lineage[0])) &&
		slices.EqualFunc(m.Shards, old.Shards, func(ours, theirs Shard) bool { return ours.Epoch >= theirs.Epoch }) &&
		!slices.ContainsFunc(old.Retired, func(key identity.Key) bool { return m.WithKey(key) != nil })
}

// legacyClaims returns what the maps of earlier formats say. There are several only if they had forked.
func (all facts) legacyClaims() claims {
	var sides []*legacyMap
	for _, f := range all.on(legacySubject) {
		sides = append(sides, f.legacy)
	}
	slices.SortStableFunc(sides, func(a, b *legacyMap) int {
		return cmp.Or(cmp.Compare(a.Tuned, b.Tuned), cmp.Compare(a.Version, b.Version))
	})
	said := make(claims, len(all))
	for i, side := range sides {
		statements := side.statements(nil)
		if tunedLast := i == len(sides)-1; !tunedLast {
			maps.DeleteFunc(statements, func(subject string, _ statement) bool { return isTuning(subject) })
		}
		for _, rival := range sides {
			side.heed(rival, statements)
		}
		for subject, one := range statements {
			said.add(subject, side.claim(subject, one))
		}
	}
	return said
}

// claim has an ID that depends only on the value, since a later map of the old format repeats what it has not changed.
func (m *legacyMap) claim(subject string, said statement) claim {
	c := claim{statement: said, serial: m.Version, legacy: true, ids: []string{"was:" + said.value}}
	kind, name, _ := strings.Cut(subject, "/")
	number, _ := strconv.Atoi(name)
	switch kind {
	case epochKind:
		c.serial, c.ids = m.Shards[number].Forced, []string{fmt.Sprint("was:", said.rank, ".", m.Shards[number].Forced)}
	case seatsKind:
		c.serial = m.Shards[number].Asked()
	}
	return c
}

// heed takes out of m's statements the issuers that a rival has dropped, and the epochs that it has left behind.
func (m *legacyMap) heed(rival *legacyMap, said statements) {
	for _, key := range m.Issuers {
		if m.droppedBy(rival, key) {
			said[subjectOf(issuerKind, key)] = statement{value: withdrawn}
		}
	}
	for number, shard := range m.Shards[:min(len(m.Shards), len(rival.Shards))] {
		if shard.Epoch < rival.Shards[number].Epoch {
			delete(said, subjectOf(epochKind, number))
		}
	}
}

// droppedBy reports whether a rival lacks one of m's issuers, unless one of their records proves that m added it after
// they parted. Older tools left records out, so the lack of one proves nothing.
func (m *legacyMap) droppedBy(rival *legacyMap, key identity.Key) bool {
	if slices.Contains(rival.Issuers, key) {
		return false
	}
	earliest, latest := m.parting(rival)
	outranks := m.IssuerTurns[key] > rival.IssuerTurns[key]
	rivalNeverHadIt := rival.NotedSince > 0 && rival.NotedSince <= earliest && rival.IssuerTurned[key] <= earliest
	return !rivalNeverHadIt && (!outranks || m.IssuerTurned[key] <= latest)
}

// parting bounds the version of two maps' last common ancestor, which may be older than their lineages.
func (m *legacyMap) parting(other *legacyMap) (earliest, latest uint64) {
	for _, id := range slices.Backward(m.Lineage) {
		if slices.Contains(other.Lineage, id) {
			return versionIn(id), versionIn(id)
		}
	}
	if len(m.Lineage) == 0 || len(other.Lineage) == 0 {
		return 1, min(m.Version, other.Version)
	}
	// It is no later than the start of either lineage that has gone past it.
	ours, theirs := versionIn(m.Lineage[0]), versionIn(other.Lineage[0])
	latest = min(ours, theirs)
	for _, id := range slices.Concat(m.Lineage, other.Lineage) {
		if versionIn(id) < max(ours, theirs) {
			latest = max(latest, versionIn(id))
		}
	}
	return 1, latest
}
