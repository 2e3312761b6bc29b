package healer_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// fleet has ten bridges, named by their numbers, of which the map seats the first three.
type fleet struct{ *netmap.Map }

func keyOf(bridge int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(bridge)}, ed25519.SeedSize))
}

func newFleet() fleet {
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [...]string{"0", "1", "2"}}}, Limits: netmap.DefaultLimits()}
	for i := range 10 {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: fmt.Sprint(i), Key: identity.Of(keyOf(i))})
	}
	return fleet{m}
}

func (f fleet) start(bridge int, memory *wire.Vitals) *healer.Healer {
	return healer.New(fmt.Sprint(bridge), keyOf(bridge), f.Map, memory)
}

// seat has a healer's bridge go by the record at an index of the log, and returns what it then tells the others.
func (f fleet) seat(h *healer.Healer, index uint64, holders ...int) *wire.Vitals {
	record := replica.Record{Entry: replica.Position{Term: 1, Index: index}, HeedsFrom: 1}
	for seat, bridge := range holders {
		record.Holders[seat] = f.Bridges[bridge].Key
	}
	return h.Tick(time.Duration(index)*time.Second, healer.Condition{Seats: []healer.Seat{{Seating: replica.Seating{Record: record}}}}).Vitals
}

// healAway moves all three seats, to 3, 4 and 5, and then on to 6, 7 and 8. Only each step's holders hear of it.
func (f fleet) healAway() (healers []*healer.Healer, latest *wire.Vitals) {
	for i := range f.Bridges {
		healers = append(healers, f.start(i, nil))
	}
	holders := []int{0, 1, 2}
	for next := 3; next <= 8; next++ {
		holders[next%3] = next
		for _, from := range holders {
			latest = f.seat(healers[from], uint64(next), holders...)
			for _, to := range holders {
				healers[to].Hear(&f.Bridges[from], latest)
			}
		}
	}
	return healers, latest
}

func wantSeats(t *testing.T, h *healer.Healer, want ...string) {
	t.Helper()
	if seats := h.Map().Shards[0].Seats; !slices.Equal(seats[:], want) {
		t.Errorf("the bridge goes by the seats %v, not %v", seats, want)
	}
}

func TestStolenKeysOfSparesCannotMisdirectAShard(t *testing.T) {
	f := newFleet()
	h := f.start(9, nil)
	for spare := 3; spare <= 8; spare++ {
		thief := f.start(spare, nil)
		claim := f.seat(thief, 9, 0, 3, 4)
		h.Hear(&f.Bridges[spare], claim)
		h.Hear(&f.Bridges[spare], thief.Memory())
		for _, w := range claim.Words {
			w.Signer = f.Bridges[0].Key[:]
		}
		h.Hear(&f.Bridges[spare], claim)
	}
	wantSeats(t, h, "0", "1", "2")
	wantSeats(t, f.start(9, h.Memory()), "0", "1", "2")
}

func TestOneBridgeCanProveWhereAShardHasGone(t *testing.T) {
	f := newFleet()
	healers, latest := f.healAway()
	restarted := f.start(7, healers[7].Memory())
	for from, told := range map[int]*wire.Vitals{8: latest, 6: healers[6].Memory(), 7: restarted.Memory()} {
		emptied := f.start(9, nil)
		emptied.Hear(&f.Bridges[from], told)
		wantSeats(t, emptied, "6", "7", "8")
		// It never had a part in the shard, and can pass the proof on all the same.
		next := f.start(0, nil)
		next.Hear(&f.Bridges[9], emptied.Memory())
		wantSeats(t, next, "6", "7", "8")
	}
	for away := range 6 {
		healers[away].Hear(&f.Bridges[8], latest)
		wantSeats(t, healers[away], "6", "7", "8")
	}
}

func TestAWordCountsOnlyInItsNetworkAndWhileItsSignerIsListed(t *testing.T) {
	f := newFleet()
	healers, _ := f.healAway()
	for name, change := range map[string]func(*netmap.Map){
		"another network": func(m *netmap.Map) { m.Network = identity.Key{1} },
		"a later epoch":   func(m *netmap.Map) { m.Shards = []netmap.Shard{{Seats: m.Shards[0].Seats, Epoch: 1}} },
		"retired signers": func(m *netmap.Map) { m.Bridges = slices.Delete(slices.Clone(m.Bridges), 3, 6) },
	} {
		t.Run(name, func(t *testing.T) {
			changed := *f.Map
			change(&changed)
			h := fleet{&changed}.start(9, nil)
			h.Hear(&f.Bridges[8], healers[8].Memory())
			if h.Map().HasSeat("8", 0) {
				t.Errorf("the bridge goes by the seats %v", h.Map().Shards[0].Seats)
			}
		})
	}
}

func TestAHealingWithoutWordsIsBelievedOnceTheMapRecordsIt(t *testing.T) {
	f := newFleet()
	h, told := f.start(9, nil), f.seat(f.start(3, nil), 9, 3, 4, 5)
	told.Words = nil
	h.Hear(&f.Bridges[3], told)
	wantSeats(t, h, "0", "1", "2")
	recorded := *f.Map
	recorded.Shards = []netmap.Shard{{Seats: [...]string{"3", "4", "5"}}}
	h.SetMap(&recorded)
	if h.Hear(&f.Bridges[3], told); !h.Map().Shards[0].Healed() {
		t.Error("the record is not believed")
	}
}
