package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

// restlessReader removes, adds and closes from inside its loop, and always goes on from the subscription's own places.
type restlessReader struct {
	t      *testing.T
	ctx    context.Context
	peer   *shardline.Peer
	random *rand.Rand
	seen   map[string]uint64
	left   int
}

// insist repeats a call that fails while homes are cut off or the grant has lapsed.
func (r *restlessReader) insist(call func() error) {
	for err := call(); err != nil && r.ctx.Err() == nil; err = call() {
		time.Sleep(300 * time.Millisecond)
	}
}

func (r *restlessReader) read(from map[string]shardline.Position) {
	for r.left > 0 && r.ctx.Err() == nil && !r.t.Failed() {
		r.insist(func() error {
			s, err := r.peer.Subscribe(r.ctx, from)
			if err != nil {
				return err
			}
			var meddler sync.WaitGroup
			meddler.Go(func() { meddle(r.ctx, s) })
			r.follow(s)
			s.Close()
			meddler.Wait()
			from = s.Positions()
			return nil
		})
	}
	if r.left > 0 {
		r.t.Errorf("%d messages never came, after %v", r.left, r.seen)
	}
}

func (r *restlessReader) follow(s *shardline.Subscription) {
	for event, err := range s.Events(r.ctx) {
		if err != nil {
			return
		}
		if event.Kind == shardline.EventMessage && event.Channel != asideChannel {
			if event.Message.Seq != r.seen[event.Channel]+1 {
				r.t.Errorf("%s: %d came after %d", event.Channel, event.Message.Seq, r.seen[event.Channel])
				return
			}
			r.seen[event.Channel]++
			r.left--
		}
		switch draw := r.random.IntN(200); {
		case r.left == 0 || draw == 0:
			return
		case event.Channel == "" || event.Channel == asideChannel:
		case draw < 5 || event.Kind == shardline.EventDenied:
			from := map[string]shardline.Position{event.Channel: s.Positions()[event.Channel]}
			s.Remove(event.Channel)
			r.insist(func() error { return s.Add(r.ctx, from) })
		case draw < 8:
			time.Sleep(time.Second)
		}
	}
}

const asideChannel = "aside"

// meddle adds and removes one more channel from another goroutine, until the subscription is closed.
func meddle(ctx context.Context, s *shardline.Subscription) {
	for ctx.Err() == nil {
		err := s.Add(ctx, map[string]shardline.Position{asideChannel: shardline.Last(5)})
		time.Sleep(300 * time.Millisecond)
		s.Remove(asideChannel)
		if errors.Is(err, shardline.ErrClosed) {
			return
		}
	}
}

func TestRestlessReadersGetEachMessageOnceThroughStallsAndDenials(t *testing.T) {
	t.Parallel()
	config := testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 20 * time.Millisecond, Limits: unlimited}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		const before, total = 60, 160
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		sender, channels, from := n.Peer(t), channelsInEveryHome(n), map[string]shardline.Position{}
		post(t, sender, asideChannel, 1, 10)
		var all sync.WaitGroup
		for _, channel := range channels {
			from[channel] = shardline.Start()
			post(t, sender, channel, 1, before)
			all.Go(func() {
				for seq := before + 1; seq <= total && ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
					if _, err := sender.Send(ctx, channel, payload(channel, seq), shardline.WithKey(fmt.Sprint(seq))); err == nil {
						seq++
					}
				}
			})
		}
		lapse, grant := time.Now().Add(15*time.Second), n.Grant("ada", access.Everything(), 8*time.Second)
		peer := n.Peer(t, func(o *shardline.Options) {
			o.Grant = func(ctx context.Context, identity string) (string, error) {
				if since := time.Since(lapse); since > 0 && since < 20*time.Second {
					return n.Grant("ada", access.Scope{Prefixes: []string{asideChannel}}, 8*time.Second)(ctx, identity)
				}
				return grant(ctx, identity)
			}
		})
		for seed := range uint64(4) {
			r := restlessReader{t, ctx, peer, rand.New(rand.NewPCG(seed, 1)), map[string]uint64{}, total * len(channels)}
			all.Go(func() { r.read(from) })
		}
		time.Sleep(2 * time.Second)
		down := n.Map.Shards[0].Seats[:2]
		n.Cables.Cut(func(from, to string) bool { return slices.Contains(down, from) || slices.Contains(down, to) })
		time.Sleep(12 * time.Second)
		n.Cables.Heal()
		all.Wait()
	})
}
