package netmap

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"slices"
	"strings"

	quickjson "github.com/go-json-experiment/json"
)

// claim is a statement that stands, from a fact or from a map of an earlier format.
type claim struct {
	statement
	serial uint64
	legacy bool
	// ids are those that a guarded fact must list to replace it: its own, and then its ancestors'.
	ids []string
}

func (c claim) decode(value any) error { return json.Unmarshal([]byte(c.value), value) }

// decodeQuickly is for the values that a map has hundreds of. It takes only the spelling that encode gives.
func (c claim) decodeQuickly(value any) error { return quickjson.Unmarshal([]byte(c.value), value) }

// claims has one for each subject. A guarded subject has several if their signers did not know of each other.
type claims map[string][]claim

func (all facts) claims() claims {
	said := all.legacyClaims()
	for _, f := range all {
		if isLegacy(f) {
			continue
		}
		ids := f.ids()
		said[f.subject] = slices.DeleteFunc(said[f.subject], func(c claim) bool { return slices.Contains(ids[1:], c.ids[0]) })
		said.add(f.subject, claim{statement: statement{f.rank, f.value}, serial: f.serial, ids: ids})
	}
	return said
}

func (said claims) add(subject string, c claim) {
	switch standing := said[subject]; {
	case len(standing) > 0 && !isGuarded(subject):
		standing[0] = slices.MaxFunc([]claim{c, standing[0]}, compareClaims)
	case !slices.ContainsFunc(standing, func(other claim) bool { return other.ids[0] == c.ids[0] }):
		said[subject] = append(standing, c)
	}
}

func compareClaims(a, b claim) int {
	switch {
	case a.rank != b.rank:
		return cmp.Compare(a.rank, b.rank)
	case a.legacy == b.legacy:
		return cmp.Compare(a.serial, b.serial)
	case a.legacy:
		return -1
	}
	return 1
}

// nextGuard returns the guard of the next fact on a subject. Its ID is random, since two folders can sign the same value
// under the same serial, and whoever replaces the one has not heard of the other.
func (said claims) nextGuard(subject string) string {
	const idChars = 10
	switch {
	case !isGuarded(subject):
		return unguarded
	case len(said) == 0:
		return "first"
	}
	var replaced []string
	for _, c := range said[subject] {
		replaced = append(replaced, c.ids...)
	}
	slices.Sort(replaced)
	return strings.Join(slices.Insert(slices.Compact(replaced), 0, rand.Text()[:idChars]), ",")
}
