package admit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// index has one owner's entries, and counts its reads.
type index struct {
	apply.StateLedger
	has     map[string]bool
	through uint64
	reads   int
}

func (x *index) Holding(_ string, _ keyed.Slot, names []string) (apply.Holding, error) {
	held := apply.Holding{Through: x.through, Count: len(x.has), Has: map[string]bool{}}
	for _, name := range names {
		held.Has[name] = x.has[name]
	}
	x.reads += 1 + len(names)
	return held, nil
}

func applyTo(entries map[string]bool, w *recentWrite) {
	if entries[w.slot.NameHash] = true; w.clears {
		delete(entries, w.slot.NameHash)
	}
}

func TestOverwritingEveryEntryAtTheLimitCostsAFewReadsForEach(t *testing.T) {
	for _, entries := range []int{keyed.MaxEntries / 2, keyed.MaxEntries} {
		x := &index{has: map[string]bool{}}
		for name := range entries {
			x.has[fmt.Sprint(name)] = true
		}
		state := stateWrites{x, newAccounts[recentWrites]()}
		for i := range 2 * entries {
			w := &recentWrite{slot: keyed.Slot{NameHash: fmt.Sprint(i % entries)}}
			if fits, _ := state.fits("log", w); !fits {
				t.Fatalf("overwrite %d does not fit", i)
			}
			state.note("log", w)
		}
		if x.reads > 3*2*entries {
			t.Errorf("%d overwrites of %d entries took %d reads", 2*entries, entries, x.reads)
		}
	}
}

func TestTheLimitIsExactWhileWritesFailAndTheIndexLags(t *testing.T) {
	for seed := range uint64(50) {
		random, x := rand.New(rand.NewPCG(seed, 0)), &index{has: map[string]bool{}}
		state, refused := stateWrites{x, newAccounts[recentWrites]()}, 0
		var saved, inLog []*recentWrite
		for step := range 2000 {
			switch choice := random.IntN(10); {
			case choice < 3 && len(inLog) > 0:
				outcome := apply.Outcome{Problem: &wire.Problem{}}
				if random.IntN(4) > 0 {
					saved = append(saved, inLog[0])
					outcome = apply.Outcome{ID: chain.NewID(1, 0, 0, x.through+uint64(len(saved)))}
				}
				inLog[0].land(outcome)
				inLog = inLog[1:]
			case choice >= 3 && choice < 7 && len(saved) > 0 && step/100%2 == 0:
				applyTo(x.has, saved[0])
				x.through, saved = x.through+1, saved[1:]
			case choice >= 7:
				entries := maps.Clone(x.has)
				for _, writes := range [][]*recentWrite{saved, inLog} {
					for _, w := range writes {
						applyTo(entries, w)
					}
				}
				slot := keyed.Slot{About: chain.NewID(1, 0, 0, 1), NameHash: fmt.Sprint(random.IntN(3 * keyed.MaxEntriesAbout / 2))}
				w := &recentWrite{slot: slot, clears: random.IntN(8) == 0}
				want := w.clears || entries[slot.NameHash] || len(entries) < keyed.MaxEntriesAbout
				if fits, _ := state.fits("log", w); fits != want {
					t.Fatalf("seed %d, step %d: with %d entries it fits: %v", seed, step, len(entries), fits)
				} else if !fits {
					refused++
					continue
				}
				state.note("log", w)
				inLog = append(inLog, w)
			}
		}
		if refused == 0 {
			t.Errorf("seed %d never reached the limit", seed)
		}
	}
}

func TestTheLimitHoldsUnderALeaderThatHasYetToBuildItsIndex(t *testing.T) {
	// The log has the owner's full count of entries, and the index none.
	state := stateWrites{&index{has: map[string]bool{}}, newAccounts[recentWrites]()}
	over := 0
	for ; over <= keyed.MaxEntries; over++ {
		w := &recentWrite{slot: keyed.Slot{NameHash: fmt.Sprint("new", over)}}
		if fits, _ := state.fits("log", w); !fits {
			break
		}
		state.note("log", w)
	}
	if over == 0 || over > keyed.MaxEntries {
		t.Fatalf("%d more fit: either the bug is mended, or the excess has no bound", over)
	}
	t.Skip("expected to fail, see journal/bugs/entry-limit-off-after-move.md")
}
