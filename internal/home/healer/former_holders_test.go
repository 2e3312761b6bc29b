package healer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// watcher is the bridge that never holds a seat.
const watcher = 9

func (f fleet) startAll() (healers []*healer.Healer) {
	for i := range f.Bridges {
		healers = append(healers, f.start(i, nil))
	}
	return healers
}

// heal has the holders of a record tell it to each other, and to some listeners.
func (f fleet) heal(healers []*healer.Healer, index uint64, holders []int, listeners ...int) {
	for _, from := range holders {
		told := f.seat(healers[from], index, holders...)
		for _, to := range slices.Concat(holders, listeners) {
			healers[to].Hear(&f.Bridges[from], told)
		}
	}
}

func (f fleet) recording(holders []int) fleet {
	recorded := *f.Map
	recorded.Shards = []netmap.Shard{{Seats: [netmap.Seats]string(names(holders))}}
	return fleet{&recorded}
}

func names(bridges []int) (all []string) {
	for _, bridge := range bridges {
		all = append(all, fmt.Sprint(bridge))
	}
	return all
}

func TestAFormerHoldersKeyCannotMisdirectABridgeThatKnowsItLeft(t *testing.T) {
	// The map seats the first three, and the others' words lead from those to the present holders.
	for former := range 6 {
		for _, falseIndex := range []uint64{8, 100} {
			t.Run(fmt.Sprint("key ", former, " at index ", falseIndex), func(t *testing.T) {
				f := newFleet()
				healers, holders := f.startAll(), []int{0, 1, 2}
				for next := 3; next <= 8; next++ {
					holders[next%3] = next
					f.heal(healers, uint64(next), holders, watcher)
				}
				thief := f.start(former, nil)
				claim := f.seat(thief, falseIndex, former, (former+1)%6, watcher)
				for _, h := range []*healer.Healer{healers[watcher], f.start(watcher, healers[watcher].Memory()), healers[6], healers[7]} {
					h.Hear(&f.Bridges[former], claim)
					h.Hear(&f.Bridges[former], thief.Memory())
					h.SetMap(f.Map)
					wantSeats(t, h, "6", "7", "8")
					wantSeats(t, f.start(watcher, h.Memory()), "6", "7", "8")
				}
				// The false word is not passed on, and does not displace a true one, even once the shard has moved again.
				holders[2] = watcher
				f.heal(healers, 9, holders)
				for _, from := range holders {
					emptied := f.start(8, nil)
					emptied.Hear(&f.Bridges[from], healers[from].Memory())
					wantSeats(t, emptied, "6", "7", "9")
				}
			})
		}
	}
}

// Seats also go back to former holders here, and some of the histories are recorded in the map on the way.
func TestAnyOneBridgeBringsBackABridgeWithAnyOldMemory(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFleet(), rand.New(rand.NewPCG(seed, 0))
			healers, holders, memories := f.startAll(), []int{0, 1, 2}, []*wire.Vitals{nil}
			for index := range uint64(12) {
				next := holders[0]
				for slices.Contains(holders, next) {
					next = random.IntN(watcher)
				}
				holders[random.IntN(len(holders))] = next
				f.heal(healers, index+1, holders, watcher)
				memories = append(memories, healers[watcher].Memory())
				if random.IntN(10) == 0 {
					f = f.recording(holders)
					for _, h := range healers {
						h.SetMap(f.Map)
					}
				}
			}
			for _, from := range append(holders, watcher) {
				told := f.start(from, healers[from].Memory()).Memory()
				for _, memory := range memories {
					returned := f.start(watcher, memory)
					returned.Hear(&f.Bridges[from], told)
					wantSeats(t, returned, names(holders)...)
				}
			}
		})
	}
}

func TestHoldersThatSignNothingBringBackABridgeWithAnOldMemory(t *testing.T) {
	f := newFleet()
	healers, _ := f.healAway()
	for _, holders := range [][]int{{0, 1, 2}, {3, 4, 5}} {
		f := f.recording(holders)
		returned := f.start(watcher, &wire.Vitals{Healed: healers[8].Memory().Healed})
		for _, from := range holders[:2] {
			told := f.seat(f.start(from, nil), 20, holders...)
			told.Words = nil
			returned.Hear(&f.Bridges[from], told)
		}
		wantSeats(t, returned, names(holders)...)
	}
}

func TestAChainThatEndsAmongHoldersThatSignNothingBringsABridgeBack(t *testing.T) {
	f := newFleet()
	healers, _ := f.healAway()
	returned := f.start(watcher, healers[8].Memory())
	returned.Hear(&f.Bridges[0], f.seat(f.start(0, nil), 20, 0, 3, 4))
	for _, from := range []int{3, 5} {
		told := f.seat(f.start(from, nil), 21, 5, 3, 4)
		told.Words = nil
		returned.Hear(&f.Bridges[from], told)
	}
	wantSeats(t, returned, "5", "3", "4")
}
