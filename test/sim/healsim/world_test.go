package healsim

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/agenda"
)

const (
	healAfter = time.Minute
	gigabyte  = 1 << 30
)

type world struct {
	t       *testing.T
	rand    *rand.Rand
	now     time.Duration
	agenda  agenda.Of[func()]
	netmap  *netmap.Map
	bridges []*bridge
	byKey   map[identity.Key]*bridge
	shards  []*shard
	// apart, if set, reports whether no copy gets from one bridge to another.
	apart func(from, to *bridge) bool
	// begun and done count moves.
	begun, done int
}

type bridge struct {
	kept []uint32
	netmap.Bridge
	private ed25519.PrivateKey
	// healer is nil while the bridge is down.
	healer *healer.Healer
	memory *wire.Vitals
	// diskBytes is what it can hold before it is full.
	diskBytes uint64
	// idleBytes is what it has of shards in which it runs no seat.
	idleBytes map[uint32]uint64
	peerLinks int
	// refilling has it copy the shards that it holds or is away from, and get no seat back meanwhile.
	refilling bool
	// behind has it keep up in none of its shards.
	behind bool
}

// newWorld seats the shards on the first few of its bridges, which take turns among three zones.
func newWorld(t *testing.T, seed uint64, bridges, seated, shards int) *world {
	w := &world{t: t, byKey: map[identity.Key]*bridge{}, rand: rand.New(rand.NewPCG(seed, 0)), netmap: &netmap.Map{Limits: netmap.DefaultLimits()}}
	w.netmap.Limits.HealAfterSeconds = int64(healAfter.Seconds())
	for i := range bridges {
		b := &bridge{Bridge: netmap.Bridge{Name: fmt.Sprintf("%c%d", 'a'+i%3, i/3), Zone: string(rune('a' + i%3))}, diskBytes: 1000 * gigabyte}
		b.private = ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint16(make([]byte, ed25519.SeedSize-2), uint16(i)))
		b.Key = identity.Of(b.private)
		w.byKey[b.Key] = b
		w.bridges, w.netmap.Bridges = append(w.bridges, b), append(w.netmap.Bridges, b.Bridge)
	}
	var err error
	if w.netmap.Shards, err = netmap.Layout(w.netmap.Bridges[:seated], shards); err != nil {
		t.Fatal(err)
	}
	for number := range uint32(shards) {
		s := &shard{world: w, number: number, record: replica.FirstRecord(replica.LayoutOf(w.netmap, number)), bytes: gigabyte + w.rand.Uint64N(4*gigabyte)}
		w.shards = append(w.shards, s)
		w.everySecond(func() bool { s.step(); return true })
	}
	w.start(w.bridges...)
	return w
}

func (w *world) everySecond(step func() (again bool)) {
	var repeat func()
	repeat = func() {
		if again := step(); again {
			w.agenda.Add(w.now+time.Second, repeat)
		}
	}
	w.agenda.Add(w.now+time.Duration(w.rand.Int64N(int64(time.Second))), repeat)
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.agenda.Next() <= end {
		w.now = w.agenda.Next()
		w.agenda.Take()()
	}
	w.now = end
}

// settle runs until nothing has moved for three times healAfter, and returns how long the moves took.
func (w *world) settle() time.Duration {
	w.t.Helper()
	began, stillSince := w.now, w.now
	for before := w.begun; w.now-stillSince < 3*healAfter; before = w.begun {
		w.run(time.Second)
		if w.begun > before || slices.ContainsFunc(w.shards, func(s *shard) bool { return s.move.UnderWay() }) {
			stillSince = w.now
		}
		if w.now-began > 2*time.Hour {
			w.t.Fatalf("seats still move, after %d moves", w.begun)
		}
	}
	return stillSince - began
}

// withKey returns nil for the zero key.
func (w *world) withKey(key identity.Key) *bridge { return w.byKey[key] }

func (w *world) zone(name string) []*bridge {
	return slices.DeleteFunc(slices.Clone(w.bridges), func(b *bridge) bool { return b.Zone != name })
}

func (b *bridge) up() bool { return b != nil && b.healer != nil }

func (w *world) kill(bridges ...*bridge) {
	for _, b := range bridges {
		if b.up() {
			b.memory, b.healer = b.healer.Memory(), nil
		}
	}
}

func (w *world) start(bridges ...*bridge) {
	for _, b := range bridges {
		process, began := healer.New(b.Name, b.private, w.netmap, b.memory), w.now
		b.healer = process
		w.everySecond(func() bool {
			if b.healer == process {
				w.tick(b, w.now-began)
			}
			return b.healer == process
		})
	}
}

// publish changes the signed map at all bridges.
func (w *world) publish(change func(*netmap.Map)) {
	next := *w.netmap
	next.Shards, next.Signed = slices.Clone(next.Shards), next.Signed+"."
	change(&next)
	w.netmap = &next
	for _, b := range w.bridges {
		if b.up() {
			b.healer.SetMap(w.netmap)
		}
	}
}

func (w *world) tick(b *bridge, elapsed time.Duration) {
	own := healer.Condition{Kept: b.kept, IdleBytes: b.idleBytes, PeerLinks: b.peerLinks}
	var used uint64
	for _, s := range w.shards {
		if holds := s.record.SeatOf(b.Key) != replica.Nobody; holds || s.move.To == b.Key || b.refilling && s.record.Away == b.Key {
			used += s.bytes
			own.Seats = append(own.Seats, healer.Seat{
				Shard: s.number, Seating: replica.Seating{Record: s.record, Move: s.move}, Bytes: s.bytes,
				Cleared: holds && !b.behind, Leads: s.leader == b, Copying: b.refilling || !holds && s.copying(),
			})
		} else {
			used += b.idleBytes[s.number]
		}
	}
	own.Full, own.RoomBytes = used > b.diskBytes, b.diskBytes-min(used, b.diskBytes)
	out := b.healer.Tick(elapsed, own)
	for _, order := range out.Orders {
		w.shards[order.Shard].obey(order)
	}
	if out.Vitals == nil {
		return
	}
	// Half of the fleet hears it up to a second after the other half, so views differ.
	for half := range 2 {
		w.agenda.Add(w.now+time.Duration(w.rand.Int64N(int64(time.Second))), func() {
			for i := half; i < len(w.bridges); i += 2 {
				if other := w.bridges[i]; other != b && other.up() {
					other.healer.Hear(&b.Bridge, out.Vitals)
				}
			}
		})
	}
}

func (w *world) seatsOf(b *bridge) (seats int) {
	for _, s := range w.shards {
		if s.record.SeatOf(b.Key) != replica.Nobody {
			seats++
		}
	}
	return seats
}

// checkWhole wants three running holders in three zones, which every running bridge knows of.
func (w *world) checkWhole() {
	w.t.Helper()
	for _, s := range w.shards {
		zones := map[string]bool{}
		for _, key := range s.record.Holders {
			holder := w.withKey(key)
			if !holder.up() {
				w.t.Fatalf("shard %d lacks a running holder", s.number)
			}
			zones[holder.Zone] = true
			for _, b := range w.bridges {
				if b.up() && !b.healer.Map().HasSeat(holder.Name, s.number) {
					w.t.Fatalf("%s does not know that %s holds shard %d", b.Name, holder.Name, s.number)
				}
			}
		}
		if len(zones) != netmap.Seats {
			w.t.Fatalf("shard %d is in the zones %v", s.number, zones)
		}
	}
}

// checkEven wants the running bridges of a zone to be within one seat of each other, and within two leads.
func (w *world) checkEven() {
	w.t.Helper()
	leads := map[*bridge]int{}
	for _, s := range w.shards {
		leads[s.leader]++
	}
	for _, zone := range []string{"a", "b", "c"} {
		var seats, led []int
		for _, b := range w.zone(zone) {
			if b.up() {
				seats, led = append(seats, w.seatsOf(b)), append(led, leads[b])
			}
		}
		if slices.Max(seats)-slices.Min(seats) > 1 || slices.Max(led)-slices.Min(led) > 2 {
			w.t.Fatalf("zone %s has the seats %v, and leads %v", zone, seats, led)
		}
	}
}

func (w *world) wantMoves(done int) {
	w.t.Helper()
	if w.done != done {
		w.t.Fatalf("%d seats have moved, not %d", w.done, done)
	}
}
