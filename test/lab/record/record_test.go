package record

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestQuantilesRoundUpByAtMostThreePercent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var halves [2]Histogram
	values := make([]int64, 10_000)
	for i := range values {
		values[i] = random.Int64N(1 << random.IntN(30))
		halves[i%2].Add(values[i], 1)
	}
	slices.Sort(values)
	var all Histogram
	all.Merge(halves[0])
	all.Merge(halves[1])
	for _, rank := range []int{1, 2500, 5000, 7500, 10_000} {
		exact, got := values[rank-1], all.Quantile(float64(rank)/10_000)
		if got < exact || got > exact+exact/32 {
			t.Errorf("value %d of 10,000 is %d, and the histogram says %d", rank, exact, got)
		}
	}
	if all.Max != values[len(values)-1] {
		t.Errorf("max = %d, want %d", all.Max, values[len(values)-1])
	}
}

func FuzzDecode(f *testing.F) {
	folder := f.TempDir()
	if err := (&Record{Peers: []Peer{{Streams: []Stream{{Channel: "club"}}}}}).Write(folder); err != nil {
		f.Fatal(err)
	}
	whole, err := os.ReadFile(filepath.Join(folder, "machine-0000"+suffix))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Fuzz(func(t *testing.T, packed []byte) {
		_, err := Decode(bytes.NewReader(packed))
		if bytes.HasPrefix(whole, packed) && (err == nil) != (len(packed) == len(whole)) {
			t.Errorf("%d of a record's %d bytes gave the error %v", len(packed), len(whole), err)
		}
	})
}
