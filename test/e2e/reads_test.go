package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/testnet"
)

// readLimit is what one bridge's fault may cost a delivery, and so a read, less a share for the
// processors, which take no virtual time.
const readLimit = 2500*time.Millisecond - 300*time.Millisecond

// readFaults befall the leader of shard 0. Without a cut it is frozen.
var readFaults = map[string]*cluster.Cut{
	"frozen":               nil,
	"cut off":              {Mute: true, Deaf: true, Bridges: 3, Peers: true},
	"unheard":              {Mute: true, Bridges: 3, Peers: true},
	"deaf":                 {Deaf: true, Bridges: 3, Peers: true},
	"deaf to peers":        {Deaf: true, Peers: true},
	"deaf to bridges":      {Deaf: true, Bridges: 3},
	"unheard by bridges":   {Mute: true, Bridges: 3},
	"cut from one bridge":  {Mute: true, Deaf: true, Bridges: 1},
	"cut from two bridges": {Mute: true, Deaf: true, Bridges: 2},
	"cut from all bridges": {Mute: true, Deaf: true, Bridges: 3},
}

// This one runs the bridges in the test's process, on virtual time, where the machine's speed plays no part.
func TestOneBridgesFaultCostsAReadNoMoreThanADelivery(t *testing.T) {
	for name, cut := range readFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
				s := stage{netmap: network.Map, victim: network.Leader(t, 0), open: func(_ string, shard *int) *shardline.Peer {
					return network.Peer(t, func(o *shardline.Options) { o.Shard = shard })
				}}
				if slowest := s.readAround(t, func() { cutCables(network, s.victim, cut) }); slowest > readLimit {
					t.Errorf("a read took %v", slowest)
				}
			})
		})
	}
}

func cutCables(network *testnet.Network, victim string, cut *cluster.Cut) {
	if cut == nil {
		network.Cables.Freeze(victim)
		return
	}
	var far []string
	for _, bridge := range network.Map.Bridges {
		if bridge.Name != victim && len(far) < cut.Bridges {
			far = append(far, bridge.Name)
		}
	}
	if cut.Peers {
		far = append(far, testnet.Peers)
	}
	network.Cables.Cut(func(from, to string) bool {
		return cut.Mute && from == victim && slices.Contains(far, to) || cut.Deaf && to == victim && slices.Contains(far, from)
	})
}

// stage is a network in which one bridge, the victim, is about to fail.
type stage struct {
	netmap *netmap.Map
	victim string
	open   func(user string, shard *int) *shardline.Peer
}

func (s stage) channels(prefix string) (channels []string) {
	for shard := range uint32(len(s.netmap.Shards)) {
		channels = append(channels, localnet.ChannelIn(s.netmap, shard, prefix))
	}
	return channels
}

// readAround checks the answers of reads all around a fault, and returns how long the slowest took.
func (s stage) readAround(t *testing.T, fault func()) time.Duration {
	resume, finish := s.pauseDownloads(t)
	defer finish()
	slowest := s.timeReads(t, func() {
		defer resume()
		fault()
	})
	return max(slowest, finish())
}

// readKinds return the newest seq that they saw in a channel.
var readKinds = map[string]func(context.Context, *shardline.Peer, string) (uint64, error){
	"Heads": func(ctx context.Context, peer *shardline.Peer, channel string) (uint64, error) {
		heads, err := peer.Heads(ctx, []string{channel})
		if err != nil {
			return 0, err
		}
		return heads[0].Seq, nil
	},
	"Subscribe": func(ctx context.Context, peer *shardline.Peer, channel string) (uint64, error) {
		subscription, err := peer.Subscribe(ctx, map[string]shardline.Position{channel: shardline.Now()})
		if err != nil {
			return 0, err
		}
		defer subscription.Close()
		return subscription.Cursors()[channel].Seq, nil
	},
	"History": func(ctx context.Context, peer *shardline.Peer, channel string) (seq uint64, _ error) {
		for message, err := range peer.History(ctx, shardline.Query{Channel: channel}).Messages() {
			if seq++; err != nil || message.Seq != seq {
				return 0, fmt.Errorf("got message %d for %d: %w", message.Seq, seq, err)
			}
		}
		return seq, nil
	},
}

// historian is a peer that makes one kind of read, so that no other kind warns it of a fault.
type historian struct {
	*shardline.Peer
	kind string
}

// openAround returns a peer in every shard, and one more whose bridge is the victim.
func (s stage) openAround() (peers []*shardline.Peer) {
	open := func(shard int) *shardline.Peer { return s.open("historian", &shard) }
	for shard := range s.netmap.Shards {
		peers = append(peers, open(shard))
	}
	peer := open(0)
	for ; peer.Status().Bridge != s.victim; peer = open(0) {
		must(peer.Close())
	}
	return append(peers, peer)
}

func awaitStandby(t *testing.T, peer *shardline.Peer) {
	t.Helper()
	cluster.Eventually(t, func() error {
		if peer.Status().Standby == "" {
			return errors.New("a peer has no standby")
		}
		return nil
	})
}

func (s stage) openHistorians() (all []historian) {
	for kind := range readKinds {
		for _, peer := range s.openAround() {
			all = append(all, historian{peer, kind})
		}
	}
	return all
}

// pauseDownloads begins reads of more than their first credit covers, and times them from resume on.
func (s stage) pauseDownloads(t *testing.T) (resume func(), finish func() (slowest time.Duration)) {
	const photos = 30
	ctx, channel, writer := patient(t), s.channels("photos")[0], s.open("photographer", nil)
	for range photos {
		cluster.Must(writer.Send(ctx, channel, make([]byte, 100<<10)))
	}
	var downloads sync.WaitGroup
	paused, resume := context.WithCancel(ctx)
	peers := s.openAround()
	took := make([]time.Duration, len(peers))
	for i, peer := range peers {
		downloads.Go(func() {
			got, resumed := 0, time.Time{}
			for _, err := range peer.History(ctx, shardline.Query{Channel: channel}).Messages() {
				if got++; err != nil {
					t.Errorf("a download failed: %v", err)
				} else if got == 1 {
					<-paused.Done()
					resumed = time.Now()
				}
			}
			if took[i] = time.Since(resumed); got != photos {
				t.Errorf("a download that had begun before the fault brought %d of %d messages", got, photos)
			}
		})
	}
	return resume, func() time.Duration { resume(); downloads.Wait(); return slices.Max(took) }
}

// timeReads has historians begin reads before, at and after a fault, while every channel grows.
func (s stage) timeReads(t *testing.T, fault func()) time.Duration {
	const every, before, after = 150 * time.Millisecond, 4, 24
	ctx, channels, writer := patient(t), s.channels("room"), s.open("writer", nil)
	historians := s.openHistorians()
	for _, h := range historians {
		awaitStandby(t, h.Peer)
	}
	// These have had no time to dial a standby.
	historians = append(historians, s.openHistorians()...)
	bystanders := map[historian]string{}
	for _, h := range historians {
		if bridge := h.Status().Bridge; bridge != s.victim {
			bystanders[h] = bridge
		}
	}
	var (
		work    sync.WaitGroup
		mu      sync.Mutex
		acked   = map[string]uint64{}
		slowest = map[string]time.Duration{}
	)
	for turn := -before; turn < after; turn++ {
		for _, channel := range channels {
			work.Go(func() {
				ack, err := writer.Send(ctx, channel, make([]byte, 1000))
				mu.Lock()
				defer mu.Unlock()
				if acked[channel] = max(acked[channel], ack.Seq); err != nil {
					t.Errorf("a send failed: %v", err)
				}
			})
		}
		for i, h := range historians {
			work.Go(func() {
				channel, status := channels[(before+turn+i)%len(channels)], h.Status()
				mu.Lock()
				want, began := acked[channel], time.Now()
				mu.Unlock()
				got, err := readKinds[h.kind](ctx, h.Peer, channel)
				took := time.Since(began)
				mu.Lock()
				defer mu.Unlock()
				if slowest[h.kind] = max(slowest[h.kind], took); err != nil || got < want {
					t.Errorf("%s of %s, begun %v after the fault of %s with bridge %s and standby %q, took %v and saw %d of %d: %v",
						h.kind, channel, time.Duration(turn)*every, s.victim, status.Bridge, status.Standby, took, got, want, err)
				}
			})
		}
		if turn == 0 {
			fault()
		}
		time.Sleep(every)
	}
	work.Wait()
	moved := 0
	for h, bridge := range bystanders {
		if h.Status().Bridge != bridge {
			moved++
		}
	}
	t.Logf("slowest: %v; %d of the other bridges' %d peers moved", slowest, moved, len(bystanders))
	return slices.Max(slices.Collect(maps.Values(slowest)))
}
