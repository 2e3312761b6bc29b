package sim

import (
	"time"

	"github.com/shardline/shardline/internal/peer/mesh"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/lab/record"
)

// Shape is the meshes and links as they stood at the last post.
type Shape struct {
	// Depths counts the members of channels by their hops from a bridge.
	Depths                             [wire.MaxDepth + 1]int
	PeerLinks, BridgeLinks, ShardPeers record.Histogram
	ShardCap                           int
}

// watchedPeers is the largest network whose meshes are walked every second.
const watchedPeers = 5_000

type shapeWatch struct {
	Shape
	// tooDeep are the members that were in a cycle or too deep at the last look.
	tooDeep map[member]bool
}

type member struct{ peer, channel string }

func (w *world) inspect() {
	last := w.now <= w.Warmup+w.Duration && w.Warmup+w.Duration < w.now+time.Second
	if last || w.Peers <= watchedPeers {
		w.walkMeshes(last)
	}
	if last {
		w.countLinks()
	}
}

// walkMeshes follows the real parents, since a path that a peer was told could be wrong. News of
// a new path takes time to travel, so a fault counts when it is seen twice in a row.
func (w *world) walkMeshes(note bool) {
	parents, tooDeep := map[member]string{}, map[member]bool{}
	for _, p := range w.peers {
		if p.process == nil || p.liar != nil || p.faults > 0 {
			continue
		}
		key := p.key.String()
		for _, status := range p.core.Mesh.Channels() {
			parents[member{key, status.Channel}] = status.Parent
			if status.Children > wire.FanOut || status.Depth > wire.MaxDepth {
				p.region.violate("%s has %d children at depth %d in %s", p.name, status.Children, status.Depth, status.Channel)
			}
		}
		if links := len(p.core.Mesh.Neighbours()); links > mesh.MaxInbound+mesh.MaxOutbound {
			p.region.violate("%s has %d links to peers", p.name, links)
		}
	}
	lasting := 0
	for m, parent := range parents {
		depth := 1
		for ; parent != "" && depth <= wire.MaxDepth; depth++ {
			parent = parents[member{parent, m.channel}]
		}
		if depth > wire.MaxDepth {
			if tooDeep[m] = true; w.shape.tooDeep[m] {
				lasting++
			}
		} else if note {
			w.shape.Depths[depth]++
		}
	}
	if w.shape.tooDeep = tooDeep; lasting > 0 && w.scenario.target != 0 && !w.lied {
		w.regions[0].violate("%d members stay in a cycle, or over %d hops from a bridge", lasting, wire.MaxDepth)
	}
}

func (w *world) countLinks() {
	w.shape.ShardCap = w.current().Limits.ShardPeers
	for _, p := range w.peers {
		if p.process != nil {
			w.shape.PeerLinks.Add(int64(p.ends.Len()), 1)
		}
	}
	for _, peers := range w.shardSizes() {
		w.shape.ShardPeers.Add(int64(peers), 1)
	}
	for _, b := range w.bridges {
		w.shape.BridgeLinks.Add(int64(b.ends.Len()), 1)
	}
}
