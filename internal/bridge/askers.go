package bridge

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxPassing of the largest sends fill a trunk's queue.
const maxPassing = trunkQueueBytes / chain.MaxPayloadBytes

const followBatch = 32

const maxPinning = 256

// asker is another bridge's link to this one's seats.
type asker struct {
	*Bridge
	link *link.Link
	ctx  context.Context
	// passing has a place for each attempt that waits to be passed on.
	passing chan struct{}
	// pinning has one for each frame of signals that waits for the lock.
	pinning chan struct{}
}

// Send leaves the write to another goroutine, which gathers a batch's frames and keeps system
// calls out of the seat's loop.
func (a *asker) Send(message wire.Message) {
	if a.link.Queue(message) {
		go a.link.Flush()
	}
}

// serveAsker first gives the other bridge the facts and the bans that it lacks.
func (b *Bridge) serveAsker(l *link.Link, hello *wire.Hello) {
	ctx, cancel := context.WithCancel(b.hub.Context())
	defer cancel()
	l.SetQueueLimit(trunkQueueBytes)
	defer b.twins.watch(l, hello.Process)()
	a := &asker{Bridge: b, link: l, ctx: ctx, passing: make(chan struct{}, maxPassing), pinning: make(chan struct{}, maxPinning)}
	b.hub.Lock()
	id := b.hub.Add(l)
	b.askers[id] = l.Remote
	// The map may have changed since the greeting. It goes whole, since news could miss a fact that must come before all else.
	if m := b.netmap.Load(); b.heard.Load().WithKey(l.Remote) == nil {
		l.Close()
	} else if !m.Is(hello.MapVersion, hello.MapDigest) {
		b.hub.Send(id, wire.SignedMap(m.Signed))
	}
	b.showHolders(id)
	for _, news := range banNews(b.roster.Bans.Lacking(hello.Bans.GetBuckets())) {
		b.hub.Send(id, news)
	}
	b.hub.Unlock()
	b.hub.Serve(id, l, a.receive)
	for shard := range uint32(len(b.sources.byShard)) {
		b.sources.with(shard, func(_ time.Duration, s *feed.Source) { s.Unfollow(a.follower(), nil) })
	}
}

func (a *asker) follower() follower { return follower{a.sources, a.link} }

func (a *asker) receive(id wire.LinkID, frame *wire.Frame) error {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Send:
		a.take(id, kind.Send)
	case *wire.Frame_Probe:
		a.sources.with(kind.Probe.Shard, func(now time.Duration, s *feed.Source) { s.Probe(now, a.follower(), kind.Probe) })
	case *wire.Frame_Follow:
		a.follow(kind.Follow)
	case *wire.Frame_Unfollow:
		a.sources.with(kind.Unfollow.Shard, func(_ time.Duration, s *feed.Source) { s.Unfollow(a.follower(), kind.Unfollow.Channels) })
	case *wire.Frame_Locate:
		a.sources.with(kind.Locate.Shard, func(now time.Duration, s *feed.Source) {
			s.Await(now, func(word *wire.Fresh, problem *wire.Problem) { go a.locate(kind.Locate, word, problem) })
		})
	case *wire.Frame_Fetch:
		a.hub.Go(func() { a.fetch(kind.Fetch) })
	case *wire.Frame_BanQuery:
		a.hub.Go(func() { a.link.Send(a.answerBans(kind.BanQuery)) })
	case *wire.Frame_Tail:
		a.hub.Go(func() { a.tail(kind.Tail) })
	case *wire.Frame_Census:
		if from := a.netmap.Load().WithKey(a.link.Remote); from != nil {
			now := a.hub.Lock()
			defer a.hub.Unlock()
			a.roster.Census(now, from.Name, kind.Census)
		}
	case *wire.Frame_Pins:
		a.takePins(id, kind.Pins)
	case *wire.Frame_Vitals:
		a.twins.hear(a.link)
		a.hearVitals(a.netmap.Load().WithKey(a.link.Remote), kind.Vitals)
	case *wire.Frame_Fresh:
		a.hearEarlyMark(a.link.Remote, kind.Fresh)
	case *wire.Frame_Ping:
		a.twins.hear(a.link)
		a.Send(feed.AnswerPing(kind.Ping, a.config.Clock()))
	case *wire.Frame_Map:
		return a.receiveMap(a, kind.Map)
	}
	return nil
}

// take saves an attempt here, or passes it on if it is the first seat to get it and reaches the leader.
func (a *asker) take(from wire.LinkID, send *wire.Send) {
	shard := a.netmap.Load().Home(send.Content.Channel)
	leader := a.host.Leader(shard)
	// This release has dropped any field that it does not know, so it must not pass such an attempt on.
	if send.Via != 0 || leader == a.name || !feature.Allows(feature.Level, send.Content) {
		a.save(shard, send)
		return
	}
	a.passing <- struct{}{}
	a.soon(func(time.Duration) {
		<-a.passing
		if !a.trunks.PassOn(from, feed.Destination{Shard: shard, Leader: leader}, send) {
			a.save(shard, send)
		}
	})
}

func (a *asker) save(shard uint32, send *wire.Send) {
	attempt, route, via, channel := send.Attempt, send.Route, send.Via, strings.Clone(send.Content.Channel)
	done := func(ack *wire.Ack) {
		answer := &wire.Ack{
			Attempt: attempt, Route: route, Via: via, Shard: shard,
			Problem: ack.Problem, Id: ack.Id, SavedBy: ack.SavedBy, Ends: ack.Ends, TimeMs: ack.TimeMs, Term: ack.Term, Leader: ack.Leader,
			Window: ack.Window, Held: ack.Held,
		}
		if ack.Problem != nil {
			answer.Channel = channel
		}
		a.Send(answer)
	}
	if problem := cmp.Or(admit.CheckLevel(feature.Level, send.Content), a.checkWarrant(send)); problem != nil {
		done(&wire.Ack{Problem: problem})
		return
	}
	a.host.Save(shard, send, done)
}

// follow lets go of the source now and then, since it reads the disk for each channel.
func (a *asker) follow(request *wire.Follow) {
	for wants := range slices.Chunk(request.Wants, followBatch) {
		a.sources.with(request.Shard, func(_ time.Duration, s *feed.Source) {
			for _, want := range wants {
				s.Follow(a.follower(), request.Epoch, want)
			}
		})
	}
	a.sources.with(request.Shard, func(_ time.Duration, s *feed.Source) { s.Unwatch(a.follower(), request.Unwatch) })
	for wants := range slices.Chunk(request.Watch, followBatch) {
		a.sources.with(request.Shard, func(_ time.Duration, s *feed.Source) {
			for _, want := range wants {
				s.Watch(a.follower(), request.Epoch, want)
			}
		})
	}
}

// locate needs the outcome of a quorum check that began after the request came.
func (a *asker) locate(request *wire.Locate, word *wire.Fresh, problem *wire.Problem) {
	ctx, cancel := context.WithTimeout(a.ctx, feed.CallTime)
	defer cancel()
	var spans []*wire.Span
	if problem == nil {
		spans, problem = a.host.Resolve(ctx, request.Shard, group.Confirmation{Epoch: word.Epoch, TimeMs: word.TimeMs}, request.Queries)
	}
	if problem != nil {
		a.link.Send(&wire.ReadEnd{Id: request.Id, Problem: problem})
	} else {
		a.sources.with(request.Shard, func(_ time.Duration, s *feed.Source) {
			s.Reply(a.follower(), &wire.Spans{Id: request.Id, Spans: spans})
		})
	}
}

func (a *asker) fetch(request *wire.Fetch) {
	if request.State != nil {
		a.fetchState(request)
	} else if run, problem := a.host.Page(request.Channel, request.Epoch, request.After, request.Through); problem != nil {
		a.link.Send(&wire.ReadEnd{Id: request.Id, Problem: problem})
	} else {
		a.link.Send(&wire.Page{Id: request.Id, Run: run.Frame(request.Channel, nil)})
	}
}
