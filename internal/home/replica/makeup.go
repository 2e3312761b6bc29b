package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A survivor's copy can be old, and so have text that has since been deleted or has expired. It makes up for both
// in entries that it adds to the rest of its log, so the epoch never serves that text.

// Deletion is a deletion's record, with its channel.
type Deletion struct {
	Channel string
	Record  chain.Record
}

// hearsay is what a survivor learns in one roll call of the copies that its epoch will replace.
type hearsay struct {
	// owed is set for a seat whose deletions are wanted, and told once they have come.
	owed, told [netmap.Seats]bool
	after      [netmap.Seats]chain.Stamp
	deletions  []Deletion
	// asksUnseated is set until the copies of Layout.Unseated have come, of which nil is one that is not known.
	asksUnseated bool
	unseated     []*savepb.Copy
}

// awaitedBeforeFounding says what a seat that could begin the epoch must hear first, or "".
func (rc *rollCall) awaitedBeforeFounding(t tally) (awaited string) {
	if !t.blank || rc.members.layout.Epoch == 0 {
		return ""
	}
	own, heard := CopyOf(rc.disk.hard, rc.disk.tail), &rc.hearsay
	for _, seat := range rc.peers.others() {
		answer := rc.answers[seat]
		// An earlier epoch's copy may go on past where this one left that epoch.
		theirs := decodeCopy(answer.Copy)
		beyond := theirs.Later(own) || theirs.Index > 0 && theirs.Epoch < own.Epoch
		heard.owed[seat] = own.Index > 0 && answer.TellsDeletions && beyond && !heard.told[seat]
		heard.after[seat] = rc.sharedThrough(theirs.Epoch)
		if heard.owed[seat] {
			awaited = rc.members.layout.Names[seat] + " to tell the deletions in its later copy"
		} else if rc.members.layout.ForcedAt != 0 && rc.peers.of[seat].last == nil {
			// Its clock and its retention are taken in after its answer.
			awaited = cmp.Or(awaited, WaitingForAnswers)
		}
	}
	if awaited != "" || rc.members.layout.Empty || rc.members.layout.Unseated == (netmap.Unseated{}) {
		return awaited
	}
	if heard.asksUnseated = heard.unseated == nil; heard.asksUnseated {
		return "word of the bridges that the force has unseated"
	}
	for seat, theirs := range heard.unseated {
		if decodeCopy(theirs).Later(own) {
			return WaitingForOperator + rc.members.layout.Unseated[seat] + " has lost its seat and holds a later copy than the survivor, " +
				"so force this shard again with it as --survivor, seating it with --move, or give that copy up with --empty"
		}
	}
	return ""
}

// sharedThrough returns the stamp up to which this seat may have all that a copy of some epoch has.
func (rc *rollCall) sharedThrough(epoch uint32) chain.Stamp {
	if epoch >= rc.disk.hard.Epoch {
		return chain.Stamp(rc.disk.progress.Stamp)
	}
	for _, end := range slices.Backward(rc.disk.progress.Ends) {
		if end.Epoch == epoch {
			return chain.Stamp(end.Stamp)
		}
	}
	return 0
}

// WantedCopies is nil unless the bridges of Layout.Unseated must be asked for theirs. It is called as take is below.
func (r *Replica) WantedCopies() (take func([]*savepb.Copy)) {
	if !r.roll.hearsay.asksUnseated || !r.roll.calling {
		return nil
	}
	boot := r.roll.boot
	return func(copies []*savepb.Copy) {
		if r.roll.boot == boot {
			r.roll.hearsay.asksUnseated, r.roll.hearsay.unseated = false, copies
		}
	}
}

// EncodeCopy is the answer to that question.
func EncodeCopy(c Copy) *savepb.Copy { return c.encode() }

// WantedDeletions names a seat that must be asked for its deletions after a stamp, or Nobody. Its log stands still, since it has
// answered under this epoch's map. The answer goes to take, in the goroutine of the Replica.
func (r *Replica) WantedDeletions() (seat int, after chain.Stamp, take func([]Deletion)) {
	if seat = slices.Index(r.roll.hearsay.owed[:], true); seat < 0 || !r.roll.calling {
		return Nobody, 0, nil
	}
	boot := r.roll.boot
	return seat, r.roll.hearsay.after[seat], func(deletions []Deletion) {
		if heard := &r.roll.hearsay; r.roll.boot == boot {
			heard.owed[seat], heard.told[seat], heard.deletions = false, true, append(heard.deletions, deletions...)
		}
	}
}

// makeUp adds to the rest of the log, from which the epoch begins.
func (rc *rollCall) makeUp(tail []*raftpb.Entry) []*raftpb.Entry {
	end, last := rc.endOfLog(), rc.disk.log.last()
	if end.Stamp == 0 {
		return tail
	}
	tail, stamp := slices.Clip(tail), end.Stamp
	add := func(batch *savepb.Batch) {
		batch.Stamp, stamp = stamp, stamp+uint64(len(batch.Sends))
		batch.Aged, batch.SlowSince, batch.Lag, batch.LagSince = cmp.Or(batch.Aged, end.Aged), end.SlowSince, end.Lag, end.LagSince
		last.Index++
		tail = append(tail, &raftpb.Entry{Index: new(last.Index), Term: new(last.Term), Data: savepb.Encode(batch)})
	}
	deletions := rc.hearsay.deletions
	rc.hearsay = hearsay{}
	slices.SortFunc(deletions, func(a, b Deletion) int { return a.Record.ID().Compare(b.Record.ID()) })
	for _, d := range slices.CompactFunc(deletions, func(a, b Deletion) bool { return a.Record.ID() == b.Record.ID() }) {
		if uint64(d.Record.Deletes().Stamp()) <= end.Stamp {
			// It keeps its time, so a reader that polls by time has it once.
			stamp = max(stamp, uint64(d.Record.ID().Stamp())-1)
			add(&savepb.Batch{Sends: [][]byte{savepb.Encode(d.Again(chain.Stamp(stamp + 1).UnixMilli()))}})
		}
	}
	if aged, cutoff := rc.ageAtForce(end); aged != 0 {
		// Whatever the clocks do next, the epoch's own messages are stamped after the cutoff.
		add(&savepb.Batch{Aged: uint64(aged), Cutoff: min(uint64(cutoff), stamp+1)})
	}
	return tail
}

// Again is a send that saves the deletion in another epoch. Its right was checked when it was first saved.
func (d Deletion) Again(expiresMs int64) *wire.Content {
	named, sender, salt := d.Record.Deletes(), d.Record.Sender(), d.Record.Salt()
	// The survivor may have the message under an earlier epoch, and looks for it from this one on.
	target := chain.NewID(named.Stamp(), named.Shard(), 0, named.Seq())
	return &wire.Content{
		Channel: d.Channel, User: string(d.Record.User()), Sender: sender[:], Key: string(d.Record.Key()), Salt: salt[:],
		Payload: target[:], Kind: wire.Kind_KIND_DELETION, Moderates: true, ExpiresMs: expiresMs,
	}
}

// endOfLog returns the times that the whole log leads to. The stamp is as if all its sends were saved.
func (rc *rollCall) endOfLog() *savepb.Progress {
	p := rc.disk.progress
	end := &savepb.Progress{Stamp: p.Stamp, Aged: p.Aged, SlowSince: p.SlowSince, Lag: p.Lag, LagSince: p.LagSince}
	for _, entry := range rc.disk.log.after(p.Index) {
		if b := new(savepb.Batch); b.UnmarshalVTUnsafe(entry.Data) == nil && b.Stamp != 0 {
			end.Stamp = max(end.Stamp, b.Stamp) + uint64(len(b.Sends))
			end.Aged, end.SlowSince, end.Lag, end.LagSince = b.Aged, b.SlowSince, b.Lag, b.LagSince
		}
	}
	return end
}

// ageAtForce counts the time from the end of the log to the force as passed. The seats' clocks cannot prove that, nor can
// the operator's, so it goes by the earlier. It returns zeros if this seat has itself seen that time pass.
func (rc *rollCall) ageAtForce(end *savepb.Progress) (aged, cutoff chain.Stamp) {
	wall, _ := rc.clock.agreed(rc.clock.walls())
	until, since, keep := min(rc.members.layout.ForcedAt, wall), chain.Stamp(end.Stamp), span(rc.peers.longestRetention(rc.members.layout.Retention))
	// Group time that ran at half speed does not say when the log ended.
	if keep == 0 || until <= since || end.SlowSince != 0 {
		return 0, 0
	}
	if aged = cmp.Or(chain.Stamp(end.Aged), since) + until - since; aged <= rc.clock.aged {
		return 0, 0
	}
	reached := min(aged, until)
	return aged, reached - min(keep, reached)
}
