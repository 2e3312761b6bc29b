package chain

import "testing"

func FuzzParsedFootprintsOnlyGoForward(f *testing.F) {
	f.Add(footprintsThrough(1000).Encode("room"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, places := ParseFootprints(data)
		var last uint64
		for _, place := range places {
			if place.Seq <= last {
				t.Fatalf("%d follows %d", place.Seq, last)
			}
			last = place.Seq
		}
	})
}
