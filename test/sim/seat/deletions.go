package seat

import (
	"slices"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Tombstones returns those under a send key.
func (im Image) Tombstones(name apply.Name) (all []apply.Tombstone, _ error) {
	for _, t := range im.Deleted {
		if t.Channel == name.Channel && string(t.Message.Key()) == name.Key && string(t.Message.User()) == name.User {
			all = append(all, t)
		}
	}
	return all, nil
}

// Tombstones returns those under a send key.
func (d *Disk) Tombstones(name apply.Name) ([]apply.Tombstone, error) {
	return d.Now().Tombstones(name)
}

// EachTombstone makes an image an apply.Survivor.
func (im Image) EachTombstone(visit func(apply.Tombstone) error) (err error) {
	for i := 0; err == nil && i < len(im.Deleted); i++ {
		err = visit(im.Deleted[i])
	}
	return err
}

func (im Image) withTombstones(all ...apply.Tombstone) Image {
	for _, t := range all {
		if t.AddsTo(im.Deleted) {
			im.Deleted = append(slices.Clip(im.Deleted), t)
		}
	}
	return im
}

// withDeletionsOf carries out those of a run. The image must not share the channel's messages with another.
func (im Image) withDeletionsOf(channel string, run chain.Run) Image {
	for _, deletion := range MessagesOf(run) {
		if id := deletion.Deletes(); !id.IsZero() {
			target := &im.Messages[channel][id.Seq()-im.Backlog[channel].ID.Seq()-1]
			target.Record = chain.AppendErased(nil, target.Record)
			im = im.withTombstones(apply.NewTombstone(channel, target.Record, deletion.Record))
		}
	}
	return im
}

// DeletedBefore returns the image's set, and the deletions in the rest of its log if that is from before an epoch.
func (im Image) DeletedBefore(shard, epoch uint32) []apply.Tombstone {
	if im.Hard.Epoch >= epoch {
		return im.Deleted
	}
	rest := im.Entries[im.Progress.Index-im.Hard.BaseIndex:]
	return im.withChanges(must(apply.Entries(im, shard, im.Hard.Epoch, im.Progress, rest))).Deleted
}

// Merge adds tombstones to the disk's set, with a sync if any is new.
func (d *Disk) Merge(all []apply.Tombstone) {
	if merged := d.Now().withTombstones(all...); len(merged.Deleted) > len(d.Now().Deleted) {
		d.put(merged)
		d.sync(len(d.Images) - 1)
	}
}

// Gatherer is a Machine in whose simulation messages are deleted.
type Gatherer interface {
	// GatherDeletions merges the other bridges' sets into the disk's, and then calls done in an event of the process.
	GatherDeletions(done func())
}

func (p *Process) gatherDeletions() {
	gatherer, deletes := p.machine.(Gatherer)
	switch done := p.Core.WantedDeletions(); {
	case done == nil || p.gathering:
	case !deletes:
		done()
	default:
		p.gathering = true
		gatherer.GatherDeletions(func() {
			p.gathering = false
			done()
		})
	}
}

// Redelete has a leader attempt the deletions that its copy owes its set. It is for an event.
func (p *Process) Redelete() {
	if !p.Core.Leads() {
		return
	}
	p.Read(func() {
		im, epoch := p.disk.Now(), p.Core.Status().Epoch
		judge := apply.Judge{Find: im.Find, Tombstones: im.Tombstones, Cutoff: apply.CutoffOf(im.Progress), Epoch: epoch}
		for _, t := range im.Deleted {
			if owed := must(judge.Owed(t)); owed != nil {
				now, _ := p.machine.Clocks()
				owed.ExpiresMs = p.Core.Now().UnixMilli() + apply.MaxLifetime.Milliseconds()/3
				p.Desk.Offer(now, admit.Request{Send: &wire.Send{Content: owed, Epoch: epoch}, Arrived: now, Done: func(*wire.Ack) {}})
			}
		}
	})
}

// PostponedTo knows of none, since a simulated disk keeps no postponements.
func (*Disk) PostponedTo(chain.Stamp, *savepb.End) (chain.Stamp, error) { return 0, nil }
