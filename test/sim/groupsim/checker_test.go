package groupsim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/seat"
)

const attemptLife = 3 * time.Second

// broken ends a run. Raft's own panics end it the same way.
func broken(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func check(err error) {
	if err != nil {
		broken("%v", err)
	}
}

// send is what a client knows of one message.
type send struct {
	channel int
	key     string
	behind  *send
	// resalted is set if each attempt has a salt of its own, as after a restart of the sender.
	resalted bool
	// open are the attempts that have had no answer, or "unknown", and that no refusal speaks for.
	open  []*wire.Send
	acked bool
	id    chain.ID
	// epoch is the group's when it acknowledged. A later epoch must keep it if its survivor held it.
	epoch uint32
}

func (s *send) salt() []byte { return fmt.Appendf(nil, "%16s", s.key) }

type inEpoch struct {
	epoch  uint32
	number uint64
}

type place struct {
	channel int
	inEpoch
}

type checker struct {
	sends     []*send
	owed      []*send
	lastAcked [len(channels)]*send
	leaders   map[inEpoch]*bridge
	terms     map[inEpoch]uint64
	hashes    map[place]chain.Hash
	entryOf   map[chain.ID]replica.Position
	// furthest is the mark of the latest entry that any bridge has applied, even if a crash has undone that.
	furthest marks.Mark
	// record is the newest that any bridge has had.
	record replica.Record
	// heard is the term of each epoch's last answer.
	heard map[uint32]uint64
	// copies are the disks after each write to a log, as a backup could hold them.
	copies []seat.Image
}

func newChecker() checker {
	return checker{
		leaders: map[inEpoch]*bridge{}, terms: map[inEpoch]uint64{},
		hashes: map[place]chain.Hash{}, entryOf: map[chain.ID]replica.Position{}, heard: map[uint32]uint64{},
	}
}

func (w *world) newSend(channel int, behind *send) *send {
	s := &send{channel: channel, key: strconv.Itoa(len(w.sends)), behind: behind}
	w.sends = append(w.sends, s)
	return s
}

// ask makes an attempt that a leader refuses if it is new, to learn what became of the earlier ones.
func (w *world) ask(b *bridge, s *send) {
	if p := b.process; p != nil {
		p.Refusing = true
		w.attempt(b, s)
		p.Refusing = false
	}
}

func (w *world) attempt(b *bridge, s *send) {
	p, began := b.process, w.now
	if p == nil {
		return
	}
	frame := &wire.Send{Epoch: w.layout.Epoch, Term: w.heard[w.layout.Epoch], Content: &wire.Content{
		Channel: channels[s.channel], User: "ada", Sender: make([]byte, 32), Key: s.key, Salt: s.salt(),
		Payload: []byte(s.key), ExpiresMs: w.trueTime().Add(attemptLife).UnixMilli(),
	}}
	if s.resalted {
		frame.Content.Salt = fmt.Appendf(nil, "%16d", w.agenda.Added())
	}
	if s.behind != nil {
		frame.Content.Behind = &wire.Behind{Key: s.behind.key, Salt: s.behind.salt()}
	}
	s.open = append(s.open, frame)
	b.do(p, func() {
		p.Desk.Offer(w.now, admit.Request{Send: frame, Arrived: w.now, Done: func(ack *wire.Ack) {
			if ack.Term != 0 {
				w.heard[frame.Epoch] = ack.Term
			}
			if ack.Problem == nil {
				w.checkAck(b, s, ack, began)
			} else if ack.Problem.Code != wire.Code_CODE_UNKNOWN {
				s.open = slices.DeleteFunc(s.open, func(other *wire.Send) bool {
					return other == frame || ack.Problem.Code != wire.Code_CODE_EXPIRED && other.Epoch == frame.Epoch && other.Term >= ack.Term && other.Content.ExpiresMs < ack.TimeMs
				})
			}
		}})
	})
}

// checkAck: a repeat gets the first ID, and every bridge that the ack names has synced the message.
func (w *world) checkAck(leader *bridge, s *send, ack *wire.Ack, began time.Duration) {
	id, epoch := chain.IDFromBytes(ack.Id), leader.status().Epoch
	if s.acked && s.epoch == epoch && s.id != id {
		broken("send %s has the IDs %v and %v", s.key, s.id, id)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(ack.SavedBy)))) < 2 {
		broken("send %s was saved by %v", s.key, ack.SavedBy)
	}
	for _, name := range ack.SavedBy {
		number, _ := strconv.Atoi(name)
		b := w.bridges[number]
		im := b.disk.Images[b.disk.Synced]
		excused := b.damagedAt > 0 && (b.suspect || b.damagedAt >= began) || im.Hard.Epoch != epoch || id.Epoch() != epoch
		if !excused && !im.Holds(w.entryOf[id]) {
			broken("the ack of send %s names %v, which has not synced it", s.key, b)
		}
	}
	if !s.acked || epoch > s.epoch {
		s.acked, s.id, s.epoch = true, id, epoch
	}
	if last := w.lastAcked[s.channel]; epoch == w.layout.Epoch && (last == nil || last.epoch < epoch || last.id.Seq() < id.Seq()) {
		w.lastAcked[s.channel] = new(*s)
	}
}

// checkLeader: a term has one leader.
func (w *world) checkLeader(b *bridge) {
	if status := b.status(); b.process.Core.Leads() {
		key := inEpoch{status.Epoch, status.Term}
		if other := w.leaders[key]; other != nil && other != b {
			broken("%v and %v both led term %d", other, b, status.Term)
		}
		w.leaders[key] = b
	}
}

// checkRecord: a record is first acted on only once both holders that stay have synced its entry.
func (w *world) checkRecord(b *bridge) {
	record := b.process.Core.Seating().Record
	if !record.Newer(w.record) {
		return
	}
	w.record = record
	var holders []*bridge
	for seat, key := range record.Holders {
		if seat == record.Vacancy() {
			continue
		}
		holder := w.withKey(key)
		holders = append(holders, holder)
		im := holder.disk.Images[holder.disk.Synced]
		if record.Filled[seat] < record.Entry.Index && !holder.damaged && !im.Holds(record.Entry) {
			broken("%v acts on entry %d, which %v has not synced", b, record.Entry.Index, holder)
		}
	}
	w.tell("entry %d: holders %v", record.Entry.Index, holders)
}

// checkApplied: all apply the same entries, and a cursor never names two messages, even across epochs.
func (w *world) checkApplied(job replica.Apply, changes *apply.Changes) {
	w.furthest = marks.Later(w.furthest, marks.Of(job.Epoch, changes.Progress))
	for _, entry := range job.Entries {
		key := inEpoch{job.Epoch, entry.GetIndex()}
		if term, ok := w.terms[key]; ok && term != entry.GetTerm() {
			broken("entry %d was applied with terms %d and %d", key.number, term, entry.GetTerm())
		}
		w.terms[key] = entry.GetTerm()
		for _, outcome := range changes.Outcomes[key.number] {
			if _, ok := w.entryOf[outcome.ID]; !ok {
				w.entryOf[outcome.ID] = replica.Position{Term: entry.GetTerm(), Index: key.number}
			}
		}
	}
	for _, added := range changes.Runs {
		for _, m := range seat.MessagesOf(added.Run) {
			w.checkMessage(slices.Index(channels[:], added.Channel), m)
		}
	}
}

func (w *world) checkMessage(channel int, m seat.Message) {
	key := place{channel, inEpoch{m.ID().Epoch(), m.ID().Seq()}}
	if hash, ok := w.hashes[key]; ok && hash != m.Hash {
		broken("cursor %+v names two messages", key)
	}
	w.hashes[key] = m.Hash
	if ahead := m.ID().Time().Sub(w.trueTime()); ahead > 2*time.Second {
		broken("a message is stamped %v ahead of true time", ahead)
	}
}

// checkPrefix: a snapshot only adds to a seat's channels, which is what lets it be incremental.
func (w *world) checkPrefix(before, after seat.Image) {
	for channel, name := range channels {
		old := before.Messages[name]
		if n := len(old); n > 0 && (n > len(after.Messages[channels[channel]]) || after.Messages[channels[channel]][n-1].Hash != old[n-1].Hash) {
			broken("a snapshot does not extend channel %d", channel)
		}
	}
}

// checkRead: a confirmed read holds every message acknowledged before it began.
func (w *world) checkRead(b *bridge, acked [len(channels)]*send) {
	for channel, s := range acked {
		if s != nil && s.epoch == b.status().Epoch && uint64(len(b.disk.Now().Messages[channels[channel]])) < s.id.Seq() {
			broken("%v confirmed a read without send %s", b, s.key)
		}
	}
}

// carryOver makes the acknowledged messages that the survivor holds binding on the next epoch.
// Their IDs may change, if it did not know them to be committed.
func (w *world) carryOver(survivor *bridge) {
	im := survivor.disk.Images[survivor.disk.Synced]
	for _, s := range w.sends {
		if s.acked && s.epoch == w.layout.Epoch && (s.id.Epoch() != s.epoch || im.Holds(w.entryOf[s.id])) {
			s.epoch, s.acked = s.epoch+1, false
			w.owed = append(w.owed, s)
		}
	}
}

// checkHistory: every saved message once, in its sender's order and by rising ID, and none that was refused.
func (w *world) checkHistory(b *bridge) {
	found := map[*send]chain.ID{}
	for channel, name := range channels {
		messages := b.disk.Now().Messages[name]
		for i, m := range messages {
			w.checkMessage(channel, m)
			switch {
			case m.ID().Seq() != uint64(i+1) || i > 0 && m.ID().Stamp() <= messages[i-1].ID().Stamp():
				broken("message %d of channel %d has the ID %v", i+1, channel, m.ID())
			case b.disk.Now().Gaps.Cover(m.ID().Stamp(), m.ID().Stamp()):
				broken("%v takes send %s for lost, since it was stamped in a gap", b, m.Key())
			case !m.Deletes().IsZero():
				continue
			}
			s := w.sendOf(m.Record)
			switch {
			case !found[s].IsZero():
				broken("send %s was saved twice", s.key)
			case len(s.open) == 0:
				broken("send %s was saved, though every attempt was refused", s.key)
			case s.behind != nil && found[s.behind].IsZero():
				broken("send %s was saved before the one that it was behind", s.key)
			}
			found[s] = m.ID()
		}
	}
	for _, s := range w.sends {
		if s.acked && s.epoch == w.layout.Epoch && found[s] != s.id {
			broken("%v has lost send %s", b, s.key)
		}
	}
	for _, s := range w.owed {
		if found[s].IsZero() {
			broken("%v has lost send %s, which the survivor held", b, s.key)
		}
	}
}

// checkCopies: whatever copy of a disk an epoch were forced from, it would save no send that was refused.
func (w *world) checkCopies() {
	for _, im := range w.copies {
		last := im.Entries[len(im.Entries)-1]
		if last.GetIndex() <= im.Progress.Index || w.terms[inEpoch{im.Hard.Epoch, last.GetIndex()}] == last.GetTerm() {
			continue
		}
		changes, err := apply.Found(im, 0, im.Hard.Epoch+1, im.Progress, im.Entries[im.Progress.Index-im.Hard.BaseIndex:])
		check(err)
		for _, added := range changes.Runs {
			for seq := added.Run.After() + 1; seq <= added.Run.Through(); seq++ {
				if s := w.sendOf(added.Run.Record(seq)); len(s.open) == 0 && added.Run.Record(seq).Deletes().IsZero() {
					broken("a copy of a disk would save send %s, though every attempt was refused", s.key)
				}
			}
		}
	}
}

func (w *world) sendOf(record chain.Record) *send {
	number, _ := strconv.Atoi(string(record.Key()))
	return w.sends[number]
}
