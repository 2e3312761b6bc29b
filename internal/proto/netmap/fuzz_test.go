package netmap

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func fixtureMaps(f *testing.F) (maps []*Map) {
	paths, _ := filepath.Glob("testdata/format-*.map")
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		m, err := ParseSelfSigned(string(text))
		if err != nil {
			f.Fatal(path, err)
		}
		maps = append(maps, m)
	}
	return maps
}

func FuzzOnlySignedFactsAreTaken(f *testing.F) {
	maps := fixtureMaps(f)
	var genuine []string
	for _, m := range maps {
		f.Add(m.Signed)
		genuine = append(genuine, strings.Split(m.Signed, "\n")...)
	}
	f.Fuzz(func(t *testing.T, text string) {
		m, err := Parse(text, maps[0].Network)
		if err != nil {
			return
		}
		for _, taken := range m.facts() {
			if !slices.Contains(genuine, taken.line) {
				t.Fatalf("nobody signed %q", taken.line)
			}
		}
	})
}

// A later release, or a broken one, may sign any value.
func FuzzAnySignedFactIsRefusedOrKept(f *testing.F) {
	maps, key := fixtureMaps(f), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for which, m := range maps {
		for _, fact := range slices.DeleteFunc(m.facts(), isLegacy) {
			f.Add(uint8(which), fact.subject, fact.rank, fact.serial+1, fact.guard, fact.value)
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, subject string, rank, serial uint64, guard, value string) {
		base := maps[int(which)%len(maps)]
		added, err := splitFacts(signFact(subject, statement{rank, value}, serial, guard, key).line)
		if err != nil {
			return
		}
		merged, err := base.merge(document{facts: added})
		if err != nil {
			return
		}
		if again, err := Parse(merged.Signed, base.Network); err != nil || again.Signed != merged.Signed {
			t.Fatalf("a map that was taken does not open again: %v", err)
		}
	})
}
