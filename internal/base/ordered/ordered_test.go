package ordered

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMapAgreesWithTheBuiltInOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, keys := range []int{scanLimit, 5 * scanLimit} {
		var m Map[int, int]
		model := map[int]int{}
		for value := 1; value < 3000; value++ {
			if key := random.IntN(keys); random.IntN(3) == 0 {
				m.Delete(key)
				delete(model, key)
			} else {
				m.Put(key, value)
				model[key] = value
			}
			key := random.IntN(keys)
			if m.Get(key) != model[key] || !slices.Equal(slices.Sorted(m.All), slices.Sorted(maps.Values(model))) {
				t.Fatalf("after %d changes it holds %v, want %v", value, m.Values(), model)
			}
		}
	}
}

func TestALoopMayDeleteWhatItVisits(t *testing.T) {
	var m Map[int, int]
	for key := range 20 {
		m.Put(key, key)
	}
	visits := 0
	for key := range m.All {
		if visits++; key%2 == 0 {
			m.Delete(key)
		}
	}
	if visits != 20 || m.Len() != 10 {
		t.Errorf("%d visits left %d entries, want 20 and 10", visits, m.Len())
	}
}
