package sendsim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	realseat "github.com/shardline/shardline/test/sim/seat"
)

// group is two seats that take turns to lead, and the log and ledger that they share.
type group struct {
	w      *world
	seats  [2]*seat
	leader int
	term   uint64
	frozen bool
	budget int

	log      []entry
	index    uint64
	diskAt   time.Duration
	progress *savepb.Progress
	records  map[apply.Name]chain.Record
	heads    map[string]apply.Mark
}

type entry struct {
	index  uint64
	stamp  chain.Stamp
	sends  []*wire.Content
	doneAt time.Duration
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (g *group) start(w *world, limits netmap.Limits) {
	g.w, g.term, g.progress, g.records = w, 1, &savepb.Progress{}, map[apply.Name]chain.Record{}
	g.heads = map[string]apply.Mark{}
	for i := range g.seats {
		g.seats[i] = &seat{group: g, number: i}
		g.seats[i].desk = admit.NewDesk(g.seats[i], g, func(string) (int, bool) { return w.audience, true })
		g.seats[i].desk.SetMap([netmap.Seats]string{"a", "b", "c"}, limits)
	}
}

func (g *group) offer(request admit.Request) {
	if !g.frozen {
		g.seats[max(g.leader, 0)].desk.Offer(g.w.now, request)
	}
}

func (g *group) tick() {
	if g.frozen {
		return
	}
	for ; len(g.log) > 0 && g.log[0].doneAt <= g.w.now; g.log = g.log[1:] {
		g.apply(g.log[0])
	}
	for _, s := range g.seats {
		for more := true; more; {
			more = must(s.desk.Serve(g.w.now))
		}
		for _, reply := range s.desk.Replies() {
			reply.Done(reply.Ack)
		}
	}
}

func (g *group) apply(e entry) {
	batch := &savepb.Batch{Stamp: uint64(e.stamp)}
	for _, send := range e.sends {
		batch.Sends = append(batch.Sends, savepb.Encode(send))
	}
	// A lost leader's last indexes are never used.
	before := &savepb.Progress{Index: e.index - 1, Stamp: g.progress.Stamp}
	changes := must(apply.Entries(g, 0, 0, before, []*raftpb.Entry{{Index: &e.index, Data: savepb.Encode(batch)}}))
	g.progress = changes.Progress
	for _, added := range changes.Runs {
		for _, m := range realseat.MessagesOf(added.Run) {
			g.records[apply.Name{Channel: added.Channel, User: string(m.User()), Key: string(m.Key())}] = m.Record
			g.heads[added.Channel] = apply.Mark{ID: m.ID(), Hash: m.Hash}
		}
	}
	for _, s := range g.seats {
		s.desk.Applied(g.w.now, changes)
	}
}

// fail takes the leader away. The bridge in front sees a kill at once, and a freeze once it knows the next leader.
func (g *group) fail(freeze bool) {
	w, next := g.w, 1-g.leader
	electAt := w.now + 400*ms + 2*w.roundTrip
	depose := func() {
		w.loseLeader()
		kept := g.log[:w.random.IntN(len(g.log)/2+1)]
		g.frozen, g.leader, g.log, g.diskAt = false, replica.Nobody, nil, 0
		for _, e := range kept {
			g.apply(e)
		}
	}
	if g.frozen = freeze; freeze {
		electAt += 800 * ms
		w.at(electAt, depose)
	} else {
		depose()
	}
	w.at(electAt, func() { g.leader, g.term = next, g.term+1 })
}

func (g *group) Head(channel string) (apply.Mark, error)                 { return g.heads[channel], nil }
func (*group) PostponedTo(chain.Stamp, *savepb.End) (chain.Stamp, error) { return 0, nil }

func (*group) Tombstones(apply.Name) ([]apply.Tombstone, error) { return nil, nil }

func (g *group) Find(name apply.Name) (chain.Record, error) { return g.records[name], nil }

// seat is an admit.Log.
type seat struct {
	*group
	number int
	desk   *admit.Desk
}

func (s *seat) Status() replica.Status {
	return replica.Status{Term: s.term, Leader: s.leader, Settled: s.Leads(), Open: s.Leads()}
}

func (s *seat) Propose(sends []*wire.Content) (uint64, error) {
	w := s.w
	s.index, s.diskAt = s.index+1, max(s.diskAt, w.now)
	for _, send := range sends {
		s.diskAt += time.Duration(send.HeldBytes()) * second / time.Duration(w.diskRate)
	}
	doneAt := s.diskAt + w.roundTrip + step
	if w.now >= slowFrom && w.now < slowUntil {
		doneAt += w.slowCommit
	}
	s.log = append(s.log, entry{s.index, s.Now(), sends, doneAt})
	return s.index, nil
}

func (s *seat) Leads() bool                { return s.leader == s.number }
func (s *seat) Now() chain.Stamp           { return chain.StampAt(time.UnixMilli(zeroMs).Add(s.w.now)) }
func (s *seat) Trusted() chain.Stamp       { return s.Now() }
func (s *seat) Progress() *savepb.Progress { return s.progress }
func (s *seat) Committed() uint64          { return s.progress.Index }
func (s *seat) Holders(uint64) []int       { return []int{0, 1} }
func (s *seat) WantTime(int64)             {}
func (s *seat) Trailing() bool             { return false }
func (s *seat) Full(bool) bool             { return false }
func (s *seat) Budget() int                { return s.budget }
func (s *seat) SetBudget(bytes int)        { s.budget = bytes }
