package groupsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/sim/agenda"
	"github.com/shardline/shardline/test/sim/seat"
)

const (
	ms = time.Millisecond
	// bridges is the three that are seated at first, and spares.
	bridges = 6
)

var dawn = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// weather is how links and disks behave.
type weather struct {
	delay, jitter, sync time.Duration
	// loss, echo and straggle are the chances that a message is lost, doubled, or seconds late.
	loss, echo, straggle float64
	keepBytes            int
	// rejecting has a cut refuse dials, as some firewalls do, so that live bridges lose their seats.
	rejecting bool
	// transferTime is added to each snapshot's.
	transferTime time.Duration
	// lastLegTime is added to the time from reading a snapshot to installing it.
	lastLegTime time.Duration
}

var fair = weather{delay: ms, jitter: ms / 2, sync: ms, keepBytes: 1 << 20}

type world struct {
	weather
	rand *rand.Rand
	// skipped is the true time that has passed beside now, while all hosts were down or asleep.
	now, skipped time.Duration
	agenda       agenda.Of[func()]
	bridges      [bridges]*bridge
	// layout is the newest that has been published.
	layout  replica.Layout
	blocked [bridges][bridges]bool
	// intercept, if set, sees each message as it is sent, and returns true to take it off the link.
	intercept func(from, to *bridge, e *savepb.Envelope) bool
	// afterWrite, if set, runs when a bridge has acted on a finished write.
	afterWrite func(b *bridge, before, after seat.Image)
	// healing is set once a leader has begun a move by itself.
	healing   bool
	snapshots int
	inquiries int
	lastOffer *savepb.Envelope
	story     []string
	checker
	deletionChecker
}

func newWorld(seed uint64, conditions weather) *world {
	w := &world{weather: conditions, rand: rand.New(rand.NewPCG(seed, 0)), checker: newChecker()}
	w.layout = replica.Layout{Version: 1, Survivor: replica.Nobody}
	for i := range w.bridges {
		w.bridges[i] = &bridge{world: w, number: i, key: identity.Key{byte(i + 1)}, disk: &seat.Disk{Images: []seat.Image{seat.Image{}.Emptied()}}}
		w.layout.Bridges = append(w.layout.Bridges, netmap.Bridge{Name: w.bridges[i].String(), Key: w.bridges[i].key})
	}
	for seat := range w.layout.Keys {
		w.layout.Keys[seat], w.bridges[seat].suspect, w.bridges[seat].damaged = w.bridges[seat].key, true, true
	}
	w.record = replica.FirstRecord(w.layout)
	for _, b := range w.bridges {
		b.layout = w.layout
		b.start()
	}
	return w
}

func (w *world) trueTime() time.Time { return dawn.Add(w.now + w.skipped) }

func (w *world) after(delay time.Duration, run func()) { w.agenda.Add(w.now+delay, run) }

// runUntil reports whether done came true within the limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if w.agenda.Next() > end {
			w.now = end
			return false
		}
		w.now = w.agenda.Next()
		w.agenda.Take()()
	}
	return true
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) must(limit time.Duration, what string, done func() bool) {
	if !w.runUntil(limit, done) {
		for _, b := range w.bridges {
			if status := b.status(); b.process != nil {
				seating := b.process.Core.Seating()
				w.tell("%v: record %v, vacating %d, term %d, leader %d, open %t, waiting for %q",
					b, seating.Entry, seating.Vacating, status.Term, status.Leader, status.Open, status.Waiting)
			}
		}
		broken("stuck: waited %v for %s", limit, what)
	}
}

func (w *world) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("%8.3fs  ", w.now.Seconds())+fmt.Sprintf(format, args...))
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) withKey(key identity.Key) *bridge { return w.bridges[key[0]-1] }

// holds reports whether the newest record gives a bridge a seat.
func (w *world) holds(b *bridge) bool { return w.record.SeatOf(b.key) != replica.Nobody }

// seated returns the bridges that the newest map wants, or those that the shard has chosen since.
func (w *world) seated() (all []*bridge) {
	wanted := w.layout.Keys
	if !w.record.Heeds(slices.Max(w.layout.Since[:])) {
		wanted = w.record.Members()
	}
	for _, key := range wanted {
		all = append(all, w.withKey(key))
	}
	return all
}

// leader returns the holder that is open for sends in the highest term, or nil.
func (w *world) leader() (leader *bridge) {
	for _, b := range w.bridges {
		if w.holds(b) && b.status().Open && (leader == nil || b.status().Term > leader.status().Term) {
			leader = b
		}
	}
	return leader
}

// sound reports whether every seat has been cleared since it was last damaged or replaced.
func (w *world) sound() bool {
	return !slices.ContainsFunc(w.seated(), func(b *bridge) bool { return b.suspect })
}

func (w *world) latency() time.Duration {
	if w.chance(w.straggle) {
		return w.upTo(3 * time.Second)
	}
	return w.delay + w.upTo(w.jitter)
}

func (w *world) transmit(from, to *bridge, e *savepb.Envelope) {
	if w.intercept != nil && w.intercept(from, to, e) || w.blocked[from.number][to.number] || w.chance(w.loss) {
		return
	}
	w.after(w.latency(), func() { to.receive(from, e) })
	if w.chance(w.echo) {
		w.after(w.latency(), func() { to.receive(from, e) })
	}
}

func (w *world) block(from, to *bridge, blocked bool) { w.blocked[from.number][to.number] = blocked }

func (w *world) separate(a, b *bridge) {
	w.block(a, b, true)
	w.block(b, a, true)
}

func (w *world) isolate(b *bridge) {
	for _, other := range w.bridges {
		w.separate(b, other)
	}
}

func (w *world) reconnect() { w.blocked = [bridges][bridges]bool{} }

// publish makes the next map, which each bridge has yet to learn. New holders are suspect.
func (w *world) publish(change func(*replica.Layout)) {
	before := w.layout
	w.layout.Version++
	change(&w.layout)
	for seat, key := range w.layout.Keys {
		b := w.withKey(key)
		if before.Keys[seat] != b.key {
			w.layout.Since[seat] = w.layout.Version
		}
		if before.Keys[seat] != b.key || before.Epoch != w.layout.Epoch {
			b.suspect, b.suspectSince = true, w.layout.Version
			b.damaged = b.damaged || before.Epoch != w.layout.Epoch
		}
	}
	if before.Epoch != w.layout.Epoch {
		w.record = replica.FirstRecord(w.layout)
	}
	w.tell("map %d: epoch %d, seats %v", w.layout.Version, w.layout.Epoch, w.seated())
}

func (w *world) spreadMap() {
	for _, b := range w.bridges {
		b.learn(w.layout)
	}
}

// calm ends every fault.
func (w *world) calm() {
	w.tell("calm")
	w.reconnect()
	w.weather, w.intercept, w.afterWrite = fair, nil, nil
	w.spreadMap()
	for _, b := range w.bridges {
		b.thaw()
		b.start()
	}
}

// heal demands that, once it is calm, all three seats serve the same complete history.
func (w *world) heal() {
	w.calm()
	w.finishMoves()
	w.save()
	for _, b := range w.seated() {
		w.confirm(b)
		w.checkHistory(b)
	}
	w.checkDeletions()
	w.askAboutDoubts()
	w.checkCopies()
}

// askAboutDoubts has the leader refuse all that it can of what is in doubt.
func (w *world) askAboutDoubts() {
	w.run(attemptLife)
	w.save()
	for _, s := range w.sends {
		if leader := w.leader(); leader != nil && !s.acked && len(s.open) > 0 {
			w.ask(leader, s)
		}
	}
	w.run(300 * ms)
}

// save returns once a new message has been acknowledged.
func (w *world) save() *send {
	s := w.newSend(0, nil)
	for range 600 {
		if leader := w.leader(); leader != nil {
			w.attempt(leader, s)
		}
		if w.runUntil(100*ms, func() bool { return s.acked && s.epoch == w.layout.Epoch }) {
			return s
		}
	}
	w.must(0, "a send to be saved", func() bool { return false })
	return nil
}

func (w *world) confirm(b *bridge) {
	confirmed := false
	for range 600 {
		b.read(func() { confirmed = true })
		if w.runUntil(100*ms, func() bool { return confirmed }) {
			return
		}
	}
	w.must(0, b.String()+" to confirm a read", func() bool { return false })
}
