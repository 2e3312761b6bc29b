package client_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

var resumeSeeds = flag.Int("resume-seeds", 2, "how many seeds the test of stopped and resumed readers takes")

// holder keeps what one reader holds, and the gaps that it has been told of.
type holder struct {
	name     string
	channels []string
	session  session
	// wants says whether its start covers a message from before it was first ready.
	wants func(shardline.ID) bool

	readyAt       time.Time
	held, dropped map[shardline.ID]string
	// unproved marks what it dropped in a reset to the start, as a reader must that resumes from a lost place.
	unproved map[shardline.ID]bool
	// place is the seq of its last message or reset, and told the last of a gap, in each channel.
	place, told  map[string]uint64
	expiredUntil map[int]shardline.ID
}

func newHolder(name string, channels []string, s session) *holder {
	return &holder{
		name: name, channels: channels, session: s, wants: func(shardline.ID) bool { return false },
		held: map[shardline.ID]string{}, dropped: map[shardline.ID]string{}, unproved: map[shardline.ID]bool{},
		place: map[string]uint64{}, told: map[string]uint64{}, expiredUntil: map[int]shardline.ID{},
	}
}

func (h *holder) take(t *testing.T, e heard) {
	switch e.kind {
	case "":
		if h.readyAt.IsZero() {
			h.readyAt = time.Now()
		}
	case shardline.EventMessage:
		if e.seq <= h.place[e.channel] || h.held[e.id] != "" {
			t.Errorf("%s got %s #%d after #%d", h.name, e.channel, e.seq, h.place[e.channel])
		}
		h.held[e.id], h.place[e.channel] = e.channel, e.seq
	case shardline.EventExpired, shardline.EventGap:
		if h.told[e.channel] = e.seq; e.channel == "" {
			h.expiredUntil[e.shard] = e.id
		}
	case shardline.EventReset:
		for id, channel := range h.held {
			if channel == e.channel && id.Seq() > e.seq || e.channel == "" && int(id.Shard()) == e.shard && id.Compare(e.id) > 0 {
				delete(h.held, id)
				h.dropped[id], h.place[channel] = channel, e.seq
				h.unproved[id] = e.channel != "" && e.seq == 0 || e.channel == "" && e.id.Stamp() <= 1
			}
		}
		h.told[e.channel] = min(h.told[e.channel], e.seq)
	}
}

// run reads in short sessions, with pauses between them, until it is to settle.
func (h *holder) run(ctx context.Context, t *testing.T, random *rand.Rand, peers []*shardline.Peer) {
	for ctx.Err() == nil {
		left := random.IntN(1 + random.IntN(4*len(h.channels)))
		brief, stop := context.WithTimeout(ctx, time.Duration(5+random.IntN(15))*time.Second)
		_ = h.session(brief, peers[random.IntN(len(peers))], func(e heard) bool { h.take(t, e); left--; return left >= 0 })
		stop()
		select {
		case <-time.After(time.Duration(1+random.IntN(1+random.IntN(80_000))) * time.Millisecond):
		case <-ctx.Done():
		}
	}
}

func (h *holder) check(t *testing.T, w *readersWorld) {
	for id, channel := range h.held {
		if _, saved := w.witness.held[id]; !saved {
			t.Errorf("%s still holds %s #%d, which is lost", h.name, channel, id.Seq())
		}
	}
	for id, channel := range w.witness.held {
		_, held := h.held[id]
		wanted := slices.Contains(h.channels, channel) && (h.wants(id) || id.Time().After(h.readyAt))
		if wanted && !held && id.Seq() > h.told[channel] && id.Compare(h.expiredUntil[int(id.Shard())]) > 0 {
			t.Errorf("%s lacks %s #%d, and was not told", h.name, channel, id.Seq())
		}
		// Among removed messages, nothing shows where a chain forked.
		if _, dropped := h.dropped[id]; dropped && (!h.unproved[id] || h == w.witness) && w.Map.Limits.RetentionSeconds == 0 {
			t.Errorf("%s had to drop %s #%d, which was not lost", h.name, channel, id.Seq())
		}
	}
}

type readersWorld struct {
	*testnet.Network
	random *rand.Rand
	// channels begin with one in each home and one that readers are denied at first, which have all the posts.
	channels []string
	peers    []*shardline.Peer
	poster   *shardline.Peer
	// witness reads everything without a pause. mu guards it.
	witness *holder
	mu      sync.Mutex
}

const busyChannels = 5

func (w *readersWorld) post() {
	for range 8 {
		w.poster.SendAsync(w.channels[w.random.IntN(busyChannels)], nil)
	}
	time.Sleep(time.Second)
}

func (w *readersWorld) someSaved() shardline.ID {
	w.mu.Lock()
	defer w.mu.Unlock()
	ids := slices.SortedFunc(maps.Keys(w.witness.held), shardline.ID.Compare)
	return ids[w.random.IntN(len(ids))]
}

func (w *readersWorld) newReader(number int) *holder {
	channels, id, newest := w.channels[:[]int{busyChannels, len(w.channels)}[w.random.IntN(2)]], w.someSaved(), 3*(w.random.IntN(4)/3)
	position, from, wants := shardline.Now(), httpapi.From{}, func(shardline.ID) bool { return false }
	way, start := number%3, w.random.IntN(5)
	switch start {
	case 0:
		position, from.After, wants = shardline.Start(), new("start"), func(shardline.ID) bool { return true }
	case 1:
		position, from.After, wants = shardline.AfterID(id), new(id.String()), func(other shardline.ID) bool { return other.Compare(id) > 0 }
	case 2:
		position, from.Last = shardline.Last(5), new(5)
	case 3:
		if way == 0 {
			position, wants = shardline.Now().AsOf(id.Time()), func(other shardline.ID) bool { return other.Compare(id) >= 0 }
		}
	}
	positions, froms := map[string]shardline.Position{}, []httpapi.From{}
	for _, channel := range channels {
		from.Channel, from.Newest = channel, newest
		positions[channel], froms = position.Newest(newest), append(froms, from)
	}
	h := newHolder(fmt.Sprintf("reader %d (way %d, start %d, %d channels, newest %d)", number, way, start, len(channels), newest), channels, nil)
	switch way {
	case 0:
		h.session, h.wants = goSessions(positions), wants
	case 1:
		h.session, h.wants = httpSessions(froms), wants
	default:
		h.session = tailSessions([]shardline.TailCursor{shardline.TailStart, shardline.TailNow}[start%2])
	}
	return h
}

// isolate cuts some bridges off from the others, and leaves peers their links.
func isolate(n *testnet.Network, bridges ...string) {
	m := n.Map
	n.Cables.Cut(func(from, to string) bool {
		return from != to && m.Named(from) != nil && m.Named(to) != nil && (slices.Contains(bridges, from) || slices.Contains(bridges, to))
	})
}

func force(t *testing.T, n *testnet.Network, shard int, survivor string) {
	n.StopEpoch(t, uint32(shard), survivor)
	time.Sleep(time.Second)
	n.BeginEpoch(t, uint32(shard))
	n.Cables.Heal()
}

func (w *readersWorld) widen(t *testing.T, scope access.Scope) {
	for _, peer := range w.peers {
		grant := access.Grant{Identity: peer.Status().Identity, Read: scope, Tail: true}
		must(0, peer.AddGrant(must(access.Issue(w.Issuer, "ada", grant, time.Now(), time.Hour))(t)))(t)
	}
}

func newReadersWorld(t *testing.T, n *testnet.Network, seed uint64) *readersWorld {
	w := &readersWorld{Network: n, random: rand.New(rand.NewPCG(seed, 0)), poster: n.Peer(t)}
	for i := range 40 {
		w.channels = append(w.channels, localnet.ChannelIn(n.Map, uint32(i%4), fmt.Sprint("open-", i, "-")))
	}
	w.channels[busyChannels-1] = "private"
	open := access.Scope{Prefixes: []string{"open-"}}
	for shard := range 3 {
		w.peers = append(w.peers, n.Peer(t, inShard(shard), func(o *shardline.Options) { o.Grant = n.Grant("ada", open, time.Hour) }))
	}
	w.widen(t, open)
	all := map[string]shardline.Position{}
	for _, channel := range w.channels[:busyChannels] {
		all[channel] = shardline.Start()
	}
	w.witness = newHolder("the witness", w.channels, goSessions(all))
	return w
}

// play has faults, posts and new readers take turns.
func (w *readersWorld) play(t *testing.T, begin func()) {
	for round := range 6 {
		shard := w.random.IntN(len(w.Map.Shards))
		seats := w.Map.Shards[shard].Seats
		w.post()
		if begin(); round%2 == 0 {
			isolate(w.Network, seats[w.random.IntN(2)], seats[2])
			w.post()
			time.Sleep(10 * time.Second)
			begin()
			time.Sleep(10 * time.Second)
			w.Cables.Heal()
		} else {
			survivor := seats[w.random.IntN(3)]
			isolate(w.Network, survivor)
			time.Sleep(5 * time.Second)
			w.post()
			w.post()
			begin()
			time.Sleep(4 * time.Second)
			force(t, w.Network, shard, survivor)
		}
		time.Sleep(15 * time.Second)
		if w.post(); round == 3 {
			w.widen(t, access.Everything())
		}
	}
}

// From any start, stopped and resumed at any event, under stalls, denials, forces and, for odd seeds, retention.
func TestAReaderHoldsAllOfHistoryButTheGapsThatItWasToldOf(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*resumeSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testing.Short() && seed != 1 {
				t.Skip("one seed has every kind of fault")
			}
			limits := func(l *netmap.Limits) { l.RetentionSeconds = int64(seed % 2 * 45) }
			testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
				playReaders(t, newReadersWorld(t, n, seed))
			})
		})
	}
}

func playReaders(t *testing.T, w *readersWorld) {
	var witnessing, reading sync.WaitGroup
	watching, stopWatching := context.WithCancel(t.Context())
	defer stopWatching()
	witnessing.Go(func() {
		_ = w.witness.session(watching, w.poster, func(e heard) bool {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.witness.take(t, e)
			return true
		})
	})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var readers []*holder
	w.play(t, func() {
		for range 3 {
			h, random := w.newReader(len(readers)), rand.New(rand.NewPCG(w.random.Uint64(), 0))
			readers = append(readers, h)
			reading.Go(func() { h.run(ctx, t, random, w.peers) })
		}
	})
	stop()
	reading.Wait()
	for _, h := range readers {
		settling, settled := context.WithTimeout(t.Context(), 10*time.Second)
		reading.Go(func() {
			defer settled()
			if err := h.session(settling, w.peers[0], func(e heard) bool { h.take(t, e); return true }); settling.Err() == nil {
				t.Errorf("the last session of %s ended with %v", h.name, err)
			}
		})
	}
	reading.Wait()
	stopWatching()
	witnessing.Wait()
	for _, channel := range w.channels[:busyChannels] {
		for m, err := range w.poster.History(t.Context(), shardline.Query{Channel: channel}).Messages() {
			if err == nil && w.witness.held[m.ID] != channel {
				t.Errorf("the witness lacks %s #%d", channel, m.Seq)
			}
		}
	}
	t.Logf("%d messages were kept, and the witness saw %d lost", len(w.witness.held), len(w.witness.dropped))
	for _, h := range append(readers, w.witness) {
		h.check(t, w)
	}
}
