package groupsim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

var channels = [...]string{"club", "square"}

type message struct {
	chain.Record
	hash chain.Hash
}

// image is a disk's content at one moment. It shares memory with other images, and never changes.
type image struct {
	hard     *savepb.Hard
	entries  []*raftpb.Entry
	progress *savepb.Progress
	gaps     apply.Gaps
	messages [len(channels)][]message
}

func emptyImage() image { return image{hard: new(savepb.Hard), progress: new(savepb.Progress)} }

func (im image) channel(name string) []message { return im.messages[slices.Index(channels[:], name)] }

func (im image) Head(name string) (apply.Mark, error) {
	if all := im.channel(name); len(all) > 0 {
		return apply.Mark{ID: all[len(all)-1].ID(), Hash: all[len(all)-1].hash}, nil
	}
	return apply.Mark{}, nil
}

func (im image) Find(name apply.Name) (chain.Record, error) {
	for _, m := range slices.Backward(im.channel(name.Channel)) {
		if string(m.Key()) == name.Key && string(m.User()) == name.User {
			return m.Record, nil
		}
	}
	return nil, nil
}

func (im image) holds(at replica.Position) bool {
	base := im.hard.BaseIndex
	return at.Index <= base || at.Index <= base+uint64(len(im.entries)) && im.entries[at.Index-base-1].GetTerm() == at.Term
}

func (im image) withWrite(w *replica.Write) image {
	if w.Hard != nil {
		im.hard = w.Hard
		for len(im.entries) > 0 && im.entries[0].GetIndex() <= im.hard.BaseIndex {
			im.entries = im.entries[1:]
		}
	}
	if len(w.Entries) > 0 {
		im.entries = slices.Concat(im.entries[:w.Entries[0].GetIndex()-im.hard.BaseIndex-1], w.Entries)
	}
	return im
}

func (im image) withChanges(changes *apply.Changes) image {
	im.progress, im.gaps = changes.Progress, im.gaps.With(changes.Steps)
	for _, added := range changes.Runs {
		all := &im.messages[slices.Index(channels[:], added.Channel)]
		*all = slices.Clip(*all)
		for seq := added.Run.After() + 1; seq <= added.Run.Through(); seq++ {
			*all = append(*all, message{added.Run.Record(seq), added.Run.HashAt(seq)})
		}
	}
	return im
}

func (im image) saved() replica.Saved {
	return replica.Saved{Hard: proto.CloneOf(im.hard), Entries: im.entries, Progress: im.progress}
}

// disk remembers every image that it has had. A crash keeps any from the last synced one on, and
// a rollback any at all.
type disk struct {
	images []image
	synced int
}

func (d *disk) now() image   { return d.images[len(d.images)-1] }
func (d *disk) put(im image) { d.images = append(d.images, im) }

func (d *disk) revert(to int) { d.images, d.synced = d.images[:to+1], to }

func (d *disk) Head(name string) (apply.Mark, error)       { return d.now().Head(name) }
func (d *disk) Find(name apply.Name) (chain.Record, error) { return d.now().Find(name) }
