package seat

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Message is a saved record, with the chain's hash up to it.
type Message struct {
	chain.Record
	Hash chain.Hash
}

// Image is a disk's content at one moment. It shares memory with other images, and never changes.
type Image struct {
	Hard     *savepb.Hard
	Entries  []*raftpb.Entry
	Progress *savepb.Progress
	Gaps     apply.Gaps
	Messages map[string][]Message
	// Deleted is the set of deletions, which outlasts a discard.
	Deleted []apply.Tombstone
	// Backlog marks the end of a channel's messages from before the run, which have a number and nothing else.
	Backlog map[string]apply.Mark
}

// Emptied returns an image with nothing but the backlog.
func (im Image) Emptied() Image {
	return Image{Hard: new(savepb.Hard), Progress: new(savepb.Progress), Backlog: im.Backlog}
}

// Head and Find make an image an apply.Ledger.
func (im Image) Head(name string) (apply.Mark, error) {
	if all := im.Messages[name]; len(all) > 0 {
		return apply.Mark{ID: all[len(all)-1].ID(), Hash: all[len(all)-1].Hash}, nil
	}
	return im.Backlog[name], nil
}

// Find returns the newest message with a name.
func (im Image) Find(name apply.Name) (chain.Record, error) {
	for _, m := range slices.Backward(im.Messages[name.Channel]) {
		if m.ID() == name.ID || name.ID.IsZero() && string(m.Key()) == name.Key && string(m.User()) == name.User {
			return m.Record, nil
		}
	}
	return nil, nil
}

// Holds reports whether the log has an entry, or has been cut past it.
func (im Image) Holds(at replica.Position) bool {
	base := im.Hard.BaseIndex
	return at.Index <= base || at.Index <= base+uint64(len(im.Entries)) && im.Entries[at.Index-base-1].GetTerm() == at.Term
}

func (im Image) withWrite(w *replica.Write) Image {
	if w.Hard != nil {
		im.Hard = w.Hard
		for len(im.Entries) > 0 && im.Entries[0].GetIndex() <= im.Hard.BaseIndex {
			im.Entries = im.Entries[1:]
		}
	}
	if len(w.Entries) > 0 {
		im.Entries = slices.Concat(im.Entries[:w.Entries[0].GetIndex()-im.Hard.BaseIndex-1], w.Entries)
	}
	return im
}

func (im Image) withChanges(changes *apply.Changes) Image {
	im.Progress, im.Gaps = changes.Progress, im.Gaps.With(changes.Steps)
	if im.Messages = maps.Clone(im.Messages); im.Messages == nil {
		im.Messages = map[string][]Message{}
	}
	for _, added := range changes.Runs {
		im.Messages[added.Channel] = slices.Concat(im.Messages[added.Channel], MessagesOf(added.Run))
		im = im.withDeletionsOf(added.Channel, added.Run)
	}
	return im
}

// MessagesOf takes a run apart.
func MessagesOf(run chain.Run) (messages []Message) {
	for seq := run.After() + 1; seq <= run.Through(); seq++ {
		messages = append(messages, Message{run.Record(seq), run.HashAt(seq)})
	}
	return messages
}

// Disk remembers the images that it has had. A crash keeps any from the last synced one on, and a
// rollback any at all.
type Disk struct {
	Images []Image
	Synced int
	// Witnessed lies outside the data folder, and so outlasts a rollback.
	Witnessed replica.Witnessed
	// Stop lies there too.
	Stop replica.Stop
	// Forgetful drops the images that no crash can bring back.
	Forgetful bool
}

// Now returns what the disk holds, synced or not.
func (d *Disk) Now() Image { return d.Images[len(d.Images)-1] }

// Revert goes back to an image.
func (d *Disk) Revert(to int) { d.Images, d.Synced = d.Images[:to+1], to }

// Crash loses some of what was not synced. draw returns a number below its argument.
func (d *Disk) Crash(draw func(int) int) { d.Revert(d.Synced + draw(len(d.Images)-d.Synced)) }

// Head and Find make a disk an apply.Ledger.
func (d *Disk) Head(name string) (apply.Mark, error) { return d.Now().Head(name) }

// Find returns the newest message with a name.
func (d *Disk) Find(name apply.Name) (chain.Record, error) { return d.Now().Find(name) }

func (d *Disk) put(im Image) { d.Images = append(d.Images, im) }

func (d *Disk) sync(upTo int) {
	if d.Synced = upTo; d.Forgetful {
		d.Images, d.Synced = slices.Delete(d.Images, 0, upTo), 0
	}
}

func (d *Disk) saved() replica.Saved {
	im := d.Now()
	return replica.Saved{Hard: proto.CloneOf(im.Hard), Entries: im.Entries, Progress: im.Progress, Witnessed: d.Witnessed, Stop: d.Stop}
}

// Seats reports whether a bridge with this disk runs a seat from its start: the map wants it, or the stored record names it.
func (d *Disk) Seats(bridge identity.Key, layout replica.Layout) bool {
	record := replica.StoredRecord(d.Now().Hard)
	return layout.Wants(bridge) || record.Epoch == layout.Epoch && record.Names(bridge)
}
