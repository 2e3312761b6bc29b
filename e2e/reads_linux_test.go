package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/e2e/cluster"
)

// readLimit is what one bridge's fault may cost a delivery, and so a read.
const readLimit = 2500 * time.Millisecond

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
func openAround(c *cluster.Cluster, victim *cluster.Node) (peers []*shardline.Peer) {
	open := func(shard int) *shardline.Peer {
		options := c.Options("historian")
		options.Shard = &shard
		return c.Open(options)
	}
	for shard := range c.Map().Shards {
		peers = append(peers, open(shard))
	}
	peer := open(0)
	for ; peer.Status().Bridge != victim.Name; peer = open(0) {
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

func openHistorians(c *cluster.Cluster, victim *cluster.Node) (all []historian) {
	for kind := range readKinds {
		for _, peer := range openAround(c, victim) {
			all = append(all, historian{peer, kind})
		}
	}
	return all
}

// pauseDownloads begins reads of more than their first credit covers, and times them from resume on.
func pauseDownloads(t *testing.T, c *cluster.Cluster, victim *cluster.Node) (resume, finish func()) {
	const photos = 30
	ctx, channel, writer := patient(t), c.Channels("photos")[0], c.Open(c.Options("photographer"))
	for range photos {
		cluster.Must(writer.Send(ctx, channel, make([]byte, 100<<10)))
	}
	var downloads sync.WaitGroup
	paused, resume := context.WithCancel(ctx)
	for _, peer := range openAround(c, victim) {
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
			if took := time.Since(resumed); got != photos || took > readLimit {
				t.Errorf("a download that had begun before the fault brought %d of %d messages in %v", got, photos, took)
			}
		})
	}
	return resume, func() { resume(); downloads.Wait() }
}

func TestOneBridgesFaultCostsAReadNoMoreThanADelivery(t *testing.T) {
	audit := cluster.Build(t, cluster.AuditProgram)
	for name, cut := range map[string]*cluster.Cut{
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
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4})
			c.AllowCuts(audit)
			victim := c.Leader(0)
			resume, finish := pauseDownloads(t, c, victim)
			defer finish()
			timeReads(t, c, victim, func() {
				defer resume()
				if cut == nil {
					victim.Pause()
					t.Cleanup(victim.Kill)
				} else {
					c.Cut(victim, *cut)
				}
			})
		})
	}
}

// timeReads has historians begin reads before, at and after a fault, while every channel grows.
func timeReads(t *testing.T, c *cluster.Cluster, victim *cluster.Node, fault func()) {
	const every, before, after = 150 * time.Millisecond, 4, 24
	ctx, channels, writer := patient(t), c.Channels("room"), c.Open(c.Options("writer"))
	historians := openHistorians(c, victim)
	for _, h := range historians {
		awaitStandby(t, h.Peer)
	}
	// These have had no time to dial a standby.
	historians = append(historians, openHistorians(c, victim)...)
	bystanders := map[historian]string{}
	for _, h := range historians {
		if bridge := h.Status().Bridge; bridge != victim.Name {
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
				if slowest[h.kind] = max(slowest[h.kind], took); err != nil || got < want || took > readLimit {
					t.Errorf("%s of %s, begun %v after the fault of %s with bridge %s and standby %q, took %v and saw %d of %d: %v",
						h.kind, channel, time.Duration(turn)*every, victim.Name, status.Bridge, status.Standby, took, got, want, err)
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
}
