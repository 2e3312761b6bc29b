package roster

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (r *rig) AskWord(uint32) {}

// returning is a roster that follows a club, to which peers come back.
type returning struct {
	*rig
	t *testing.T
	// log is the club's chain.
	log   chain.Run
	stale []uint32
	asked int
	// got has the records that each link was sent, and answers its last Confirmed.
	got     map[wire.LinkID][]chain.Record
	answers map[wire.LinkID]*wire.Confirmed
}

func newReturning(t *testing.T, limits netmap.Limits) *returning {
	r := &returning{rig: newRig(limits), t: t, got: map[wire.LinkID][]chain.Record{}, answers: map[wire.LinkID]*wire.Confirmed{}}
	r.Roster = New(Config{Name: "a", Effects: r, Feeds: r, Notary: access.Notary{Key: identity.Generate()}, Rand: rand.New(rand.NewPCG(1, 0))}, r.netmap)
	r.admit(100, true, true)
	r.join(100, "club")
	r.Deliver(0, "club", r.log, false, 0)
	return r
}

func (r *returning) AskWord(uint32)               { r.asked++ }
func (r *returning) Stale(time.Duration) []uint32 { return r.stale }

func (r *returning) Send(link wire.LinkID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Confirmed:
		r.answers[link] = m
	case *wire.Run:
		run, err := chain.ParseRun(m)
		if err != nil {
			r.t.Fatal(err)
		}
		for seq := run.After() + 1; seq <= run.Through(); seq++ {
			r.got[link] = append(r.got[link], run.Record(seq))
		}
	}
	r.rig.Send(link, m)
}

func (r *returning) post(count int, held bool) {
	var records []byte
	for i := range uint64(count) {
		id := chain.NewID(chain.StampAt(time.UnixMilli(r.NetworkMs(r.now))), 0, 0, r.log.Through()+i+1)
		records = chain.AppendRecord(records, chain.Fields{ID: id})
	}
	run, err := chain.NewRun(r.log.Through(), r.log.Hash(), records)
	if err != nil {
		r.t.Fatal(err)
	}
	r.log = chain.Concat([]chain.Run{r.log, run})
	r.Deliver(r.now, "club", run, held, 0)
}

// pass lets time go by, in which the home keeps giving its word.
func (r *returning) pass(d time.Duration) {
	r.wait(d)
	r.freshAt = r.now
}

func (r *returning) comeBack(link wire.LinkID, after, hash uint64) {
	r.admit(link, true, true)
	r.Receive(r.now, link, wire.Wrap(&wire.Join{Wants: []*wire.Want{{Channel: "club", Eager: true, After: &after, Hash: hash}}, Returns: true, Confirm: 7}))
}

func (r *returning) speak() {
	r.freshAt = r.now + 1
	r.HomeSpoke(r.now, 0)
}

func TestAPlaceIsConfirmedByALaterWordBehindAllThatWasMissed(t *testing.T) {
	r := newReturning(t, netmap.DefaultLimits())
	r.post(5, false)
	r.pass(2 * windowAge)
	r.post(2, true)
	r.comeBack(1, 2, r.log.HashAt(2).Short())
	if r.HomeSpoke(r.now, 0); r.answers[1] != nil {
		t.Fatal("an earlier word has confirmed it")
	}
	r.speak()
	if answer := r.answers[1]; answer.GetSerial() != 7 || len(answer.Places) != 1 || answer.Places[0].Through != 7 || len(r.got[1]) != 5 {
		t.Fatalf("it got %d messages, and %v", len(r.got[1]), answer)
	}
	r.post(1, true)
	if r.pass(time.Second); len(r.got[1]) != 6 || r.got[1][5].ID().Seq() != 8 {
		t.Errorf("after the round it has got %d messages", len(r.got[1]))
	}
}

func TestACrowdSharesItsQuorumChecks(t *testing.T) {
	r := newReturning(t, netmap.DefaultLimits())
	for link := range wire.LinkID(50) {
		r.comeBack(link+1, 0, 0)
	}
	if r.speak(); r.asked != 1 || len(r.answers) != 50 || len(r.answers[50].Places) != 1 {
		t.Errorf("%d checks gave %d answers", r.asked, len(r.answers))
	}
}

func TestAPlaceIsLeftToARead(t *testing.T) {
	back := func(r *returning) { r.comeBack(1, 2, r.log.HashAt(2).Short()) }
	for name, play := range map[string]func(*returning){
		"with another hash": func(r *returning) { r.comeBack(1, 2, 1); r.speak() },
		"without a hash":    func(r *returning) { r.comeBack(1, 2, 0); r.speak() },
		"past the head":     func(r *returning) { r.comeBack(1, 6, r.log.Hash().Short()); r.speak() },
		"before the window": func(r *returning) { r.pass(keepTime + 2*time.Second); back(r); r.speak() },
		"after a rollback":  func(r *returning) { back(r); r.Undo("club"); r.Deliver(r.now, "club", r.log, false, 0); r.speak() },
		"after a jump": func(r *returning) {
			back(r)
			r.Deliver(r.now, "club", chain.At(900, chain.Hash{1}), true, 0)
			r.speak()
		},
		"of a silent home": func(r *returning) { back(r); r.wait(confirmTime + 2*slotTime) },
		"of a stale home":  func(r *returning) { r.stale = []uint32{0}; back(r) },
		"once it has left": func(r *returning) {
			back(r)
			r.Receive(r.now, 1, wire.Wrap(&wire.Leave{Channels: []string{"club"}}))
			r.speak()
		},
		"once the grant ends": func(r *returning) { back(r); r.now += 1000 * time.Second; r.speak() },
	} {
		r := newReturning(t, netmap.DefaultLimits())
		r.post(5, false)
		if play(r); r.answers[1] == nil || len(r.answers[1].Places) > 0 {
			t.Errorf("%s: the answer is %v", name, r.answers[1])
		}
	}
}

func TestOlderMessagesAreLeftToARead(t *testing.T) {
	for name, c := range map[string]struct {
		messages  int
		retention int64
		stale     bool
	}{
		"if they are many":                         {messages: keptMessages + 1},
		"if retention may have reached them":       {messages: 1, retention: 21},
		"if their deletion may not have been seen": {messages: 1, stale: true},
	} {
		limits := netmap.DefaultLimits()
		limits.RetentionSeconds = c.retention
		r := newReturning(t, limits)
		r.post(c.messages, false)
		if r.pass(20 * time.Second); c.stale {
			r.wait(stallTime + time.Second)
		}
		if r.comeBack(1, 0, 0); len(r.got[1]) > 0 || r.pushes[1] != 1 {
			t.Errorf("%s: it got %d messages in %d runs, and not just the head", name, len(r.got[1]), r.pushes[1])
		}
	}
}
