package features

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func open(c *cluster.Cluster, user string) *shardline.Peer {
	return c.Open(c.OptionsWith(user, everything(), time.Hour))
}

func parsed(texts []string) (ids []shardline.ID) {
	for _, text := range texts {
		ids = append(ids, cluster.Must(shardline.ParseID(text)))
	}
	return ids
}

func whole(m shardline.Message) bool { return string(m.Payload) == text(int(m.Seq)) }

type goClient struct {
	ctx  context.Context
	peer *shardline.Peer
}

func goWay(b *testing.B, c *cluster.Cluster) way {
	g := goClient{b.Context(), open(c, "go")}
	return way{"go", map[string]func(*job) int{
		"post": g.post, "burst": g.burst, "message": g.message, "delete": g.delete, "mark": g.mark, "markers": g.markers,
		"reactions": g.reactions, "heads": g.heads, "watch": g.watch, "presence": g.presence,
		"catch-up":  func(j *job) int { return g.subscribe(j, j.Channel) },
		"subscribe": func(j *job) int { return g.subscribe(j, j.Names...) },
		"history":   func(j *job) int { return g.history(j, false) },
		"newest":    func(j *job) int { return g.history(j, true) },
		"signal":    func(j *job) int { return g.listen(j, shardline.EventSignal) },
		"listen":    func(j *job) int { return g.listen(j, shardline.EventSignalCount) },
	}}
}

func (g goClient) post(j *job) int {
	return times(j.Want, func(i int) bool {
		return cluster.Must(g.peer.Send(g.ctx, j.Channel, []byte(text(i+1)))).Seq == uint64(i+1)
	})
}

func (g goClient) burst(j *job) int {
	var sends []*shardline.Pending
	for i := range j.Want {
		sends = append(sends, g.peer.SendAsync(j.Channel, []byte(text(i+1))))
	}
	return times(j.Want, func(i int) bool { return cluster.Must(sends[i].Wait(g.ctx)).Seq == uint64(i+1) })
}

func (g goClient) subscribe(j *job, channels ...string) (right int) {
	from := map[string]shardline.Position{}
	for _, channel := range channels {
		from[channel] = shardline.Start()
	}
	subscription := cluster.Must(g.peer.Subscribe(g.ctx, from))
	j.tidy = append(j.tidy, subscription.Close)
	for event, err := range subscription.Events(g.ctx) {
		if must(err); event.Kind != shardline.EventMessage {
			continue
		} else if right += one(whole(event.Message)); right == j.Want || !whole(event.Message) {
			break
		}
	}
	return right
}

func (g goClient) history(j *job, newest bool) (right int) {
	for m, err := range g.peer.History(g.ctx, shardline.Query{Channel: j.Channel, Limit: j.Want, Descending: newest}).Messages() {
		must(err)
		right += one(whole(m) && m.ID.String() == nth(j.IDs, right, newest))
	}
	return right
}

func nth(ids []string, n int, backwards bool) string {
	if backwards {
		return ids[len(ids)-1-n]
	}
	return ids[n]
}

func (g goClient) message(j *job) int {
	ids := parsed(j.IDs)
	return times(j.Want, func(i int) bool {
		m := cluster.Must(g.peer.Message(g.ctx, j.Channel, ids[i]))
		return whole(m) && m.ID == ids[i]
	})
}

func (g goClient) delete(j *job) int {
	ids := parsed(j.IDs)
	return times(j.Want, func(i int) bool {
		return cluster.Must(g.peer.Delete(g.ctx, j.Channel, ids[i])).Seq == uint64(j.Want+i+1)
	})
}

func (g goClient) mark(j *job) int {
	names := numbered("read/", j.Want)
	return times(j.Want, func(i int) bool {
		return g.peer.SetState(g.ctx, j.Channel, shardline.StateKey{Name: names[i]}, []byte(names[i])) == nil
	})
}

func (g goClient) markers(j *job) int {
	entries := cluster.Must(g.peer.State(g.ctx, shardline.StateQuery{Channel: j.Channel, Prefix: "read/"})).Entries
	return times(len(entries), func(i int) bool { return string(entries[i].Value) == entries[i].Name })
}

func (g goClient) reactions(j *job) int {
	counts := cluster.Must(g.peer.State(g.ctx, shardline.StateQuery{Channel: j.Channel, About: parsed(j.IDs), Count: true})).Counts
	return times(len(counts), func(i int) bool { return counts[i].Count == 1 })
}

func (g goClient) heads(j *job) int {
	heads := cluster.Must(g.peer.Heads(g.ctx, j.Names))
	return times(len(heads), func(i int) bool { return heads[i].Posts == 1 })
}

func (g goClient) watch(j *job) (right int) {
	watch := cluster.Must(g.peer.Watch(j.Names, shardline.WatchOptions{Preview: true}))
	j.tidy = append(j.tidy, watch.Close)
	for event, err := range watch.Events(g.ctx) {
		if must(err); event.Kind != shardline.EventHead {
			continue
		} else if right += one(event.Head.Posts == 1); right == j.Want || event.Head.Posts != 1 {
			break
		}
	}
	return right
}

// listen waits for an event from each channel. If those are signals, it sends them.
func (g goClient) listen(j *job, kind shardline.EventKind) (right int) {
	listener := cluster.Must(g.peer.Listen(j.Names...))
	j.tidy = append(j.tidy, listener.Close)
	if kind == shardline.EventSignal {
		for _, channel := range j.Names {
			must(g.peer.Signal(g.ctx, channel, []byte("typing"), 0))
		}
	}
	for event, err := range listener.Events(g.ctx) {
		must(err)
		if right += one(event.Kind == kind); right == j.Want {
			break
		}
	}
	return right
}

func (g goClient) presence(j *job) int {
	found := cluster.Must(g.peer.Presence(g.ctx, asked(j)))
	return times(len(found), func(i int) bool { return found[i].Online == (i == 0) && !found[i].Unknown })
}

// asked names users of whom only the first is online.
func asked(j *job) []string { return append([]string{"writer"}, j.Names[1:]...) }
