package features

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/mobile"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// granter is the backend of the user that it names.
type granter struct {
	c    *cluster.Cluster
	user string
}

func (g granter) Grant(device string) (string, error) {
	grant := everything()
	grant.Identity = cluster.Must(identity.Parse(device))
	return g.c.Network().Grant(g.user, grant, time.Hour)
}

// tally is every kind of handler. It passes on whether each event of its kind was right.
type tally struct {
	kind    string
	answers chan bool
}

func newTally(kind string, j *job) tally { return tally{kind, make(chan bool, 4*j.Want)} }

func (t tally) note(kind string, right bool) error {
	if kind == t.kind {
		t.answers <- right
	}
	return nil
}

func (t tally) await(count int) int { return times(count, func(int) bool { return <-t.answers }) }

func (t tally) OnEvent(e *mobile.Event) error {
	return t.note(e.Kind, e.Message == nil || wholeOnPhone(e.Message))
}
func (t tally) OnPost(p *mobile.Post) error {
	return t.note(p.State, p.Text() == text(int(p.Seq)))
}
func (t tally) OnWatch(e *mobile.WatchEvent) error   { return t.note(e.Kind, e.Posts == 1) }
func (t tally) OnSignal(e *mobile.SignalEvent) error { return t.note(e.Kind, e.Count == 0) }

func wholeOnPhone(m *mobile.Message) bool { return m.Text() == text(int(m.Seq)) }

// phone calls the package from Go, so its times leave out the bindings.
type phone struct{ client *mobile.Client }

func mobileWay(b *testing.B, c *cluster.Cluster) way {
	config := mobile.NewConfig(c.Map().Network.String(), c.Map().Bridges[0].Web, b.TempDir(), "mobile")
	p := phone{cluster.Must(mobile.Open(config, granter{c, "mobile"}))}
	b.Cleanup(func() { must(p.client.Close()) })
	cluster.Must(p.client.History(mobile.NewQuery("connected")))
	return way{"mobile", map[string]func(*job) int{
		"markers": p.markers, "reactions": p.reactions, "watch": p.watch, "resume": p.resume,
		"post":      func(j *job) int { return p.post(j, 1) },
		"burst":     func(j *job) int { return p.post(j, j.Want) },
		"catch-up":  func(j *job) int { return p.subscribe(j, j.Channel) },
		"subscribe": func(j *job) int { return p.subscribe(j, j.Names...) },
		"history":   p.history, "newest": p.history,
		"signal": func(j *job) int { return p.listen(j, mobile.EventSignal) },
		"listen": func(j *job) int { return p.listen(j, mobile.EventSignalCount) },
		"message": func(j *job) int {
			return times(j.Want, func(i int) bool { return wholeOnPhone(cluster.Must(p.client.Message(j.Channel, j.IDs[i]))) })
		},
		"delete": func(j *job) int {
			return times(j.Want, func(i int) bool { return p.client.Delete(j.Channel, j.IDs[i]) == nil })
		},
		"mark": func(j *job) int {
			names := numbered("read/", j.Want)
			return times(j.Want, func(i int) bool {
				return p.client.SetState(j.Channel, mobile.NewStateKey(names[i], ""), []byte(names[i])) == nil
			})
		},
	}}
}

func (p phone) post(j *job, together int) (right int) {
	saved := newTally(mobile.PostSaved, j)
	p.client.OnPost(saved)
	for seq := 1; seq <= j.Want; seq++ {
		if cluster.Must(p.client.SendText(j.Channel, text(seq))); seq%together == 0 {
			right += saved.await(together)
		}
	}
	return right
}

func (p phone) subscribe(j *job, channels ...string) int {
	messages := newTally(mobile.EventMessage, j)
	for _, channel := range channels {
		subscription := cluster.Must(p.client.Subscribe(channel, &mobile.SubscribeOptions{From: mobile.FromStart}, messages))
		j.tidy = append(j.tidy, func() { must(subscription.Close()) })
	}
	return messages.await(j.Want)
}

// resume is an app's start: it subscribes from its stored cursors, and nothing is new.
func (p phone) resume(j *job) int {
	j.untimed(func() {
		p.subscribe(j, j.Names...)
		j.finish()
	})
	caughtUp := newTally(mobile.EventCaughtUp, j)
	for _, channel := range j.Names {
		subscription := cluster.Must(p.client.Subscribe(channel, nil, caughtUp))
		j.tidy = append(j.tidy, func() { must(subscription.Close()) })
	}
	return caughtUp.await(j.Want)
}

func (p phone) history(j *job) int {
	page := cluster.Must(p.client.History(&mobile.Query{Channel: j.Channel, Limit: int32(j.Want)}))
	return times(int(page.Size()), func(i int) bool {
		m := page.Get(int32(i))
		return wholeOnPhone(m) && m.ID == j.IDs[i]
	})
}

func (p phone) markers(j *job) int {
	state := cluster.Must(p.client.State(&mobile.StateQuery{Channel: j.Channel, Prefix: "read/"}))
	return times(int(state.EntriesSize()), func(i int) bool { return state.Entry(int32(i)).Text() == state.Entry(int32(i)).Name })
}

func (p phone) reactions(j *job) int {
	query := &mobile.StateQuery{Channel: j.Channel, Count: true}
	for _, id := range j.IDs {
		must(query.AddAbout(id))
	}
	state := cluster.Must(p.client.State(query))
	return times(int(state.CountsSize()), func(i int) bool { return state.Count(int32(i)).Count == 1 })
}

func (p phone) watch(j *job) int {
	heads := newTally(mobile.EventHead, j)
	watch := cluster.Must(p.client.Watch(&mobile.WatchOptions{Preview: true}, heads))
	j.tidy = append(j.tidy, watch.Close)
	for _, channel := range j.Names {
		must(watch.Add(channel))
	}
	return heads.await(j.Want)
}

func (p phone) listen(j *job, kind string) int {
	heard := newTally(kind, j)
	for _, channel := range j.Names {
		j.tidy = append(j.tidy, cluster.Must(p.client.Listen(channel, heard)).Close)
		if kind == mobile.EventSignal {
			must(p.client.Signal(channel, []byte("typing"), 6000))
		}
	}
	return heard.await(j.Want)
}
