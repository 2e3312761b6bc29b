package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/watching"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// sidebar is a peer's watch, and what its application has been told in this life. It checks every event.
type sidebar struct {
	names   []string
	watch   *watching.Watch
	beganAt time.Duration
	rows    map[string]sidebarRow
	// slowest is the longest that a post has taken to count, in all its lives, and slowestAt when that was.
	slowest, slowestAt time.Duration
}

type sidebarRow struct {
	head           chain.ID
	known, stalled bool
}

func (w *world) drawSidebars() {
	names := slices.Sorted(maps.Keys(w.channels))
	for _, p := range w.peers {
		for range w.Sidebar {
			p.sidebar.names = append(p.sidebar.names, names[w.random.IntN(len(names))])
		}
	}
}

func (p *peer) openSidebar() {
	s := &p.sidebar
	s.watch, s.rows, s.beganAt = p.core.Watches.Open(follow.PreviewBytes, func() {}), map[string]sidebarRow{}, p.region.now
	must(0, s.watch.Add(s.names))
}

func (p *peer) tendSidebar() {
	for event, ready := p.sidebar.watch.Next(); ready; event, ready = p.sidebar.watch.Next() {
		row := p.sidebar.rows[event.Channel]
		switch event.Kind {
		case watching.Moved:
			p.checkHead(p.world.channels[event.Channel], row, event.Head.Summary)
			row.head, row.known = event.Head.ID, true
		case watching.Stalled, watching.Resumed:
			if row.stalled = event.Kind == watching.Stalled; p.world.scenario.calm && p.region.now > p.world.Warmup {
				p.region.violate("%s was told that %s has stalled, although nothing failed", p.name, event.Channel)
			}
		case watching.Ended:
			p.Denied(event.Channel, event.Problem)
		}
		p.sidebar.rows[event.Channel] = row
	}
}

func (p *peer) checkHead(c *channel, before sidebarRow, head follow.Summary) {
	epoch, seq, forced := head.ID.Epoch(), head.ID.Seq(), c.home.Epoch > 0
	switch {
	case seq > c.head(epoch) || c.mark(epoch, seq).ID != head.ID || head.Posts != seq:
		p.region.violate("%s was told of %d posts in %s, up to %v, which was never so", p.name, head.Posts, c.name, head.ID)
	case seq > c.backlog && chain.IDFromBytes(head.Preview.GetId()) != head.ID:
		p.region.violate("%s got the preview %v with head %d of %s", p.name, head.Preview, seq, c.name)
	case seq < before.head.Seq() && !forced:
		p.region.violate("%s saw %s go back from %d to %d", p.name, c.name, before.head.Seq(), seq)
	case !before.known:
		if !forced && seq < c.head(epoch) && c.message(epoch, seq+1).savedAt < p.sidebar.beganAt {
			p.region.violate("the first head of %s that %s got lacks post %d, which was saved before it asked", c.name, p.name, seq+1)
		}
	default:
		for n := max(before.head.Seq(), c.backlog) + 1; n <= seq; n++ {
			if m := c.message(epoch, n); m.from >= p.liveFrom && !m.held && p.region.now-m.savedAt > p.sidebar.slowest {
				p.sidebar.slowest, p.sidebar.slowestAt = p.region.now-m.savedAt, p.region.now
			}
		}
	}
}

func (w *world) slowestWatcher() string {
	p := slices.MaxFunc(w.peers, func(a, b *peer) int { return cmp.Compare(a.sidebar.slowest, b.sidebar.slowest) })
	return fmt.Sprint(p.name, " at ", p.sidebar.slowestAt)
}

func (w *world) checkSidebars(r *Report) {
	for _, p := range w.peers {
		for _, name := range p.sidebar.names {
			c, row := w.channels[name], p.sidebar.rows[name]
			if head := c.mark(c.home.Epoch, c.head(c.home.Epoch)).ID; p.process != nil && row != (sidebarRow{head: head, known: true}) {
				r.violate("%s ends with %+v for %s, whose head is %v", p.name, row, name, head)
			}
		}
	}
}

// Summary completes feed.Seat. The simulated channels have only posts.
func (h *home) Summary(name string, epoch uint32, preview bool) (follow.Summary, *wire.Problem) {
	if status := h.status(); !status.Cleared || status.Epoch != epoch {
		return follow.Summary{}, errUnavailable
	}
	disk := h.bridge.disk(h.shard)
	head := must(disk.Head(name)).ID
	summary := follow.Summary{ID: head, Posts: head.Seq(), Previewed: preview}
	if messages := disk.Now().Messages[name]; preview && len(messages) > 0 {
		summary.Preview = follow.PreviewOf(messages[len(messages)-1].Record)
	}
	return summary, nil
}

func (*home) Breaks(uint32) (follow.Breaks, *wire.Problem) { return follow.Breaks{}, nil }
