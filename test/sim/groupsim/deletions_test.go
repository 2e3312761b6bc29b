package groupsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/seat"
)

// deletion is what a client knows of its wish to delete a message.
type deletion struct {
	*send
	target chain.ID
	// ackedIn has the epochs that have acknowledged it, and when each first did.
	ackedIn map[uint32]time.Duration
}

// deletionChecker checks the promise of deletions. It goes by acks and by the messages on the disks, and never reads a set of tombstones.
type deletionChecker struct {
	deletions []*deletion
	// away are the bridges that answer nobody about deletions, unless they run a seat.
	away [bridges]bool
	// gathered has, for each survivor, what the bridges that answered it had ever erased.
	gathered [bridges][]chain.Record
}

// deleting adds deletions to a storm, with the merges that spread them, and forces that would undo them.
func deleting(s *storm) {
	s.every(pick(s.world, 200*ms, time.Second), s.delete)
	s.every(pick(s.world, 100*ms, 2*time.Second), func() { s.merge(pick(s.world, s.bridges[:]...), pick(s.world, s.bridges[:]...)) })
	s.every(time.Second, func() { s.away[s.rand.IntN(bridges)] = s.chance(0.6) })
	s.every(time.Second, s.redelete)
	s.every(300*ms, s.retryDeleted)
	s.every(300*ms, func() { s.readDeleted(pick(s.world, s.bridges[:]...)) })
	if s.chance(0.7) {
		s.every(8*time.Second, s.forceFromBehind)
	}
}

// forceFromBehind has a seat miss some seconds of posts and deletions, and then makes it the survivor.
func (s *storm) forceFromBehind() {
	survivor := s.rand.IntN(3)
	s.tell("%v is left behind", s.seated()[survivor])
	s.isolate(s.seated()[survivor])
	s.after(time.Second+s.upTo(3*time.Second), func() {
		if !s.over {
			s.forceFrom(func() int { return survivor })
		}
		s.reconnect()
	})
}

// delete attempts to delete a message by the ID of its ack, which may be of an earlier epoch.
func (s *storm) delete() {
	leader := s.leader()
	if len(s.sends) == 0 || leader == nil {
		return
	}
	if post := pick(s.world, s.sends[max(len(s.sends)-pick(s.world, 4, 1000), 0):]...); !post.id.IsZero() {
		s.attemptDeletion(leader, post)
	}
}

func (w *world) attemptDeletion(b *bridge, post *send) *deletion {
	p, d := b.process, &deletion{send: post, target: post.id, ackedIn: map[uint32]time.Duration{}}
	w.deletions = append(w.deletions, d)
	frame := &wire.Send{Epoch: w.layout.Epoch, Content: &wire.Content{
		Kind: wire.Kind_KIND_DELETION, Channel: channels[post.channel], User: "ada", Sender: make([]byte, 32), Key: fmt.Sprint("deletion ", len(w.deletions)),
		Salt: post.salt(), Payload: d.target[:], ExpiresMs: w.trueTime().Add(attemptLife).UnixMilli(),
	}}
	b.do(p, func() {
		p.Desk.Offer(w.now, admit.Request{Send: frame, Arrived: w.now, Done: func(ack *wire.Ack) {
			if ack.Problem == nil {
				d.ackedIn[frame.Epoch] = w.now
			}
		}})
	})
	return d
}

func (s *storm) retryDeleted() {
	if leader := s.leader(); leader != nil && len(s.deletions) > 0 {
		s.attempt(leader, pick(s.world, s.deletions[max(len(s.deletions)-pick(s.world, 8, 1000), 0):]...).send)
	}
}

func (w *world) answers(asker, b *bridge) bool {
	return (b.process != nil && w.holds(b) || !w.away[b.number]) && !w.blocked[asker.number][b.number] && !w.blocked[b.number][asker.number]
}

func (w *world) merge(a, b *bridge) {
	if w.answers(a, b) && w.answers(b, a) {
		a.takeDeletions(b)
		b.takeDeletions(a)
	}
}

func (b *bridge) takeDeletions(from *bridge) {
	from.disk.Merge(from.disk.Now().DeletedBefore(0, max(b.layout.Epoch, from.layout.Epoch)))
	b.disk.Merge(from.disk.Now().Deleted)
}

func (w *world) redelete() {
	for _, b := range w.bridges {
		if b.process != nil {
			b.do(b.process, b.process.Redelete)
		}
	}
}

// GatherDeletions makes a bridge a seat.Gatherer. It insists on the other seats.
func (b *bridge) GatherDeletions(done func()) {
	b.Soon(2*b.delay, func() {
		if slices.ContainsFunc(b.layout.Keys[:], func(key identity.Key) bool { return !b.answers(b, b.withKey(key)) && key != b.key }) {
			b.Soon(100*ms, func() { b.GatherDeletions(done) })
			return
		}
		b.gathered[b.number] = nil
		for _, other := range b.bridges {
			if other == b || b.answers(b, other) {
				b.takeDeletions(other)
				b.gathered[b.number] = append(b.gathered[b.number], other.everErased()...)
			}
		}
		done()
	})
}

// everErased returns the messages that were erased in any copy which the disk has had, and has not been rolled back past.
func (b *bridge) everErased() (erased []chain.Record) {
	for i, im := range b.disk.Images {
		if i+1 < len(b.disk.Images) && b.disk.Images[i+1].Hard.Epoch == im.Hard.Epoch {
			continue
		}
		for _, name := range channels {
			for _, m := range im.Messages[name] {
				if m.Erased() {
					erased = append(erased, m.Record)
				}
			}
		}
	}
	return erased
}

// textOf returns a send's message if an image has it with its text.
func (w *world) textOf(im seat.Image, s *send) chain.Record {
	for _, m := range im.Messages[channels[s.channel]] {
		if string(m.Key()) == s.key && !m.Erased() {
			return m.Record
		}
	}
	return nil
}

// readDeleted: no read that begins after a deletion's ack has the text.
func (w *world) readDeleted(b *bridge) {
	began := w.now
	b.read(func() {
		for _, d := range w.deletions {
			if at, acked := d.ackedIn[b.status().Epoch]; acked && at < began && w.textOf(b.disk.Now(), d.send) != nil {
				broken("%v confirmed a read with the text of send %s, which was deleted", b, d.key)
			}
		}
	})
}

// checkStillDeleted: an image has the text of none of some messages. A retry with another salt, which
// was saved while no bridge told of the deletion, cannot be told from a new post.
func (w *world) checkStillDeleted(b *bridge, im seat.Image, erased []chain.Record) {
	for _, record := range erased {
		s := w.sendOf(record)
		if text := w.textOf(im, s); text != nil && (!s.resalted || text.ID().Stamp() == record.ID().Stamp()) {
			broken("%v has the text of send %s in epoch %d, though a bridge knows of its deletion", b, s.key, im.Hard.Epoch)
		}
	}
}

// checkDeletions: once all bridges are in touch, no seat has text that any has erased, and no retry brings it back.
func (w *world) checkDeletions() {
	if len(w.deletions) == 0 {
		return
	}
	var erased []chain.Record
	w.away = [bridges]bool{}
	for _, b := range w.bridges {
		erased = append(erased, b.everErased()...)
		for _, seat := range w.seated() {
			w.merge(b, seat)
		}
	}
	for range 3 {
		w.save()
		w.redelete()
		w.run(time.Second)
	}
	w.must(time.Minute, "a leader", func() bool { return w.leader() != nil })
	leader := w.leader()
	before := leader.disk.Now()
	for _, record := range erased {
		w.attempt(leader, w.sendOf(record))
	}
	for _, b := range w.seated() {
		w.save()
		w.confirm(b)
		w.checkStillDeleted(b, b.disk.Now(), erased)
		w.checkAnnounced(b)
		for _, record := range erased {
			if s := w.sendOf(record); w.textOf(before, s) == nil && w.textOf(b.disk.Now(), s) != nil {
				broken("a retry has brought send %s back", s.key)
			}
		}
	}
}

// checkAnnounced: a message is erased only if somebody asked, and then has a deletion for the readers that have its text.
func (w *world) checkAnnounced(b *bridge) {
	for _, name := range channels {
		messages := b.disk.Now().Messages[name]
		for i, m := range messages {
			if !m.Erased() {
				continue
			}
			s := w.sendOf(m.Record)
			if !slices.ContainsFunc(w.deletions, func(d *deletion) bool { return d.send == s }) {
				broken("%v has erased send %s, which nobody deleted", b, s.key)
			}
			if !slices.ContainsFunc(messages[i:], func(later seat.Message) bool { return later.Deletes() == m.ID() }) {
				broken("%v has erased send %s without a deletion", b, s.key)
			}
		}
	}
}

func TestADeletionOutlastsAForceFromASeatThatMissedIt(t *testing.T) {
	for name, late := range map[string]bool{"its bridges answer": false, "its bridges come back later": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, fair)
			if failure := w.play(func() { w.forcePastADeletion(late) }); failure != "" {
				t.Error(failure)
			}
		})
	}
}

func (w *world) forcePastADeletion(late bool) {
	survivor, shared := w.bridges[2], w.save()
	w.confirm(survivor)
	w.isolate(survivor)
	for _, post := range []*send{shared, w.save()} {
		d := w.attemptDeletion(w.leader(), post)
		w.must(time.Second, "a deletion", func() bool { return len(d.ackedIn) > 0 })
	}
	w.away[0], w.away[1] = late, late
	w.carryOver(survivor)
	w.publish(func(l *replica.Layout) {
		l.Epoch, l.Survivor, l.Empty, l.Keys[0], l.Keys[1] = 1, 2, true, w.bridges[3].key, w.bridges[4].key
	})
	w.spreadMap()
	w.reconnect()
	w.save()
	if back := w.textOf(survivor.disk.Now(), shared) != nil; back != late {
		broken("the epoch has begun with the text: %v", back)
	}
	w.heal()
}
