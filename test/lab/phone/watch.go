package phone

import (
	"context"
	"iter"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/watching"
	"github.com/shardline/shardline/internal/proto/wire"
)

// sidebar watches with the Go peer's core, which asks for the same as the TypeScript client does.
type sidebar struct {
	*watching.List
	phone *Phone
	watch *watching.Watch
	news  chan struct{}
}

// thePrimary stands for whichever link is the primary.
const thePrimary wire.LinkID = 1

func newSidebar(p *Phone) *sidebar {
	s := &sidebar{phone: p, news: make(chan struct{}, 1)}
	s.List = watching.NewList(s)
	s.watch = s.Open(false, func() {
		select {
		case s.news <- struct{}{}:
		default:
		}
	})
	return s
}

func (s *sidebar) Send(_ wire.LinkID, message wire.Message) {
	if primary := s.phone.uplink.primary; primary != nil {
		primary.send(message)
	}
}

// Watch adds channels to the phone's one watch, which outlasts a Disconnect, and yields its heads and denials until ctx ends.
func (p *Phone) Watch(ctx context.Context, channels []string) iter.Seq2[shardline.WatchEvent, error] {
	var err error
	p.step(func() { err = p.sidebar.watch.Add(channels) })
	return func(yield func(shardline.WatchEvent, error) bool) {
		for err == nil {
			for _, event := range p.takeWatched() {
				if !yield(event, nil) {
					return
				}
			}
			select {
			case <-p.sidebar.news:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		yield(shardline.WatchEvent{}, err)
	}
}

func (p *Phone) takeWatched() (events []shardline.WatchEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for e, ready := p.sidebar.watch.Next(); ready; e, ready = p.sidebar.watch.Next() {
		switch e.Kind {
		case watching.Moved:
			head := shardline.Head{Channel: e.Channel, Seq: e.Head.ID.Seq(), ID: e.Head.ID, Posts: e.Head.Posts}
			events = append(events, shardline.WatchEvent{Kind: shardline.EventHead, Channel: e.Channel, Head: head})
		case watching.Ended:
			events = append(events, shardline.WatchEvent{Kind: shardline.EventDenied, Channel: e.Channel, Err: e.Problem})
		case watching.Stalled, watching.Resumed:
		}
	}
	return events
}
