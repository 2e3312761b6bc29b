package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAMeshlessMemberIsOfferedNoParent(t *testing.T) {
	for meshless, wantsOffers := range map[bool]bool{true: false, false: true} {
		r := newCircle(1)
		rights, _ := access.Rights{}.With(grant("club", 1000), 0)
		r.Admit(r.now, 2, Arrival{Key: identity.Key{2}, Rights: rights, Meshless: meshless}, true)
		r.join(2, "club")
		if r.wait(3 * wire.BeatEvery); r.offers > 0 != wantsOffers {
			t.Errorf("meshless %v: %d offers", meshless, r.offers)
		}
	}
}

// goroutines is a crew of so many.
type goroutines int

func (g goroutines) Workers() int { return int(g) }

func (g goroutines) Split(job func(int)) {
	var all sync.WaitGroup
	for worker := range int(g) {
		all.Go(func() { job(worker) })
	}
	all.Wait()
}

// twin is a roster whose frames are kept by link, and whose draws do not depend on their order.
type twin struct {
	*rig
	frames [][]wire.Message
	drawn  uint64
}

func (w *twin) Uint64() uint64                        { return w.drawn }
func (w *twin) Send(link wire.LinkID, m wire.Message) { w.frames[link] = append(w.frames[link], m) }

func (w *twin) Close(link wire.LinkID, goodbye *wire.Problem) {
	w.Send(link, wire.Problemf(goodbye.GetCode(), "closed"))
}

func newTwin(links int, notary Notary, crew Crew) *twin {
	w := &twin{rig: newRig(netmap.DefaultLimits()), frames: make([][]wire.Message, links+1)}
	w.Roster = New(Config{Name: "a", Effects: w, Feeds: w, Notary: notary, Rand: rand.New(w), Crew: crew}, w.netmap)
	return w
}

// take returns what a link has got since the last call. Only a relay cares whether more runs follow, or in what order of channels.
func (w *twin) take(link int) (frames []string) {
	for _, m := range w.frames[link] {
		if run, ok := m.(*wire.Run); ok && run.More {
			run = proto.CloneOf(run)
			run.More, m = false, run
		}
		encoded, _ := wire.Wrap(m).MarshalVT()
		frames = append(frames, fmt.Sprintf("%T %s", m, encoded))
	}
	w.frames[link] = nil
	slices.Sort(frames)
	return frames
}

// postAfter returns a post that is saved at some time.
func postAfter(head chain.Run, at time.Duration) chain.Run {
	record := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stampAt(at), 0, 0, head.Through()+1), User: "ada", Key: "k"})
	run, err := chain.NewRun(head.Through(), head.Hash(), record)
	if err != nil {
		panic(err)
	}
	return run
}

func stampAt(at time.Duration) chain.Stamp { return chain.StampAt(time.UnixMilli(at.Milliseconds())) }

var twinChannels = []string{"square", "club", "den"}

// act does one random thing with a link.
func (w *twin) act(random *rand.Rand, link wire.LinkID) {
	channel, soon := twinChannels[random.IntN(len(twinChannels))], int64(w.now.Seconds())+random.Int64N(50)
	switch _, attached := w.Rights(0, link); {
	case !attached:
		rights, _ := access.Rights{}.With(grant("square", soon+random.Int64N(2)*1000), 0)
		arrival := Arrival{Key: identity.Key{byte(link), byte(link >> 8)}, Rights: rights, Meshless: w.Crew != nil}
		w.Admit(w.now, link, arrival, random.IntN(10) > 0)
		w.join(link, "square")
	case random.IntN(4) == 0:
		w.Receive(w.now, link, wire.Wrap(&wire.Leave{Channels: []string{"club"}}))
		w.Receive(w.now, link, wire.Wrap(&wire.Promote{}))
	default:
		_ = w.Grant(w.now, link, grant(channel, soon))
		want := &wire.Want{Channel: channel, Eager: true}
		if random.IntN(3) == 0 {
			want.After, want.Hash = new(random.Uint64N(100)), random.Uint64N(2)
		}
		w.Receive(w.now, link, wire.Wrap(&wire.Join{Wants: []*wire.Want{want}}))
	}
}

func (w *twin) step(number int, heads map[string]chain.Run) {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	for link := wire.LinkID(1); int(link) < len(w.frames); link++ {
		// A tenth of the links fall silent.
		if w.drawn = random.Uint64(); number == 0 || link%10 > 0 && random.IntN(50) == 0 {
			w.act(random, link)
		} else if link%10 > 0 && random.IntN(10) == 0 {
			w.Receive(w.now, link, wire.Wrap(&wire.Ping{QuietMs: uint32(link%2) * 3800}))
		}
	}
	for _, seat := range []string{"b", "c"} {
		w.Census(w.now, seat, &wire.Census{})
	}
	for _, channel := range twinChannels {
		if random.IntN(3) > 0 {
			heads[channel] = postAfter(heads[channel], w.now)
			w.Deliver(w.now, channel, heads[channel], random.IntN(4) > 0, 0)
		}
	}
	if number == 60 {
		w.Undo("club")
	}
	w.freshAt = w.now
	w.wait(netmap.DefaultTick)
}

func TestWorkersSendMeshlessMembersWhatOneThreadSendsOthers(t *testing.T) {
	const links, steps = fewToSplit * 3 / 2, 110
	notary := access.Notary{Key: identity.Generate()}
	alone, split := newTwin(links, notary, nil), newTwin(links, notary, goroutines(3))
	aloneHeads, splitHeads, kinds := map[string]chain.Run{}, map[string]chain.Run{}, map[string]int{}
	for step := range steps {
		if step == steps-6 {
			alone.Drain()
			split.Drain()
		}
		alone.step(step, aloneHeads)
		split.step(step, splitHeads)
		for link := 1; link <= links; link++ {
			got, want := split.take(link), alone.take(link)
			if !slices.Equal(got, want) {
				t.Fatalf("at step %d link %d got %q, not %q", step, link, got, want)
			}
			for _, frame := range got {
				kind, _, _ := strings.Cut(frame, " ")
				kinds[kind]++
			}
		}
		if alone.Counters != split.Counters || alone.told != split.told {
			t.Fatalf("at step %d it counts %v and %d members, not %v and %d", step, split.Counters, split.told, alone.Counters, alone.told)
		}
	}
	if kinds["*wire.Run"] < links || kinds["*wire.Beat"] < links || kinds["*wire.Joined"] == 0 || kinds["*wire.Problem"] < links {
		t.Errorf("the script brought only %v", kinds)
	}
}
