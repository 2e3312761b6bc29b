package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/shape"
	"github.com/shardline/shardline/test/rig/testnet"
)

// packets has a write arrive little by little, as TCP's would.
type packets struct{ net.Conn }

func (p packets) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, 1400) {
		if _, err := p.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// narrowUplink has all of a peer's links share so many kbit/s on their way out.
func narrowUplink(kbit float64) func(*shardline.Options) {
	return func(o *shardline.Options) {
		dial, path := o.Dial, shape.Path{Narrow: &shape.Bottleneck{BytesPerS: kbit * 1000 / 8}}
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return packets{shape.Outbound(conn, path)}, nil
		}
	}
}

func TestWhatASlowUplinkCannotCarryInTimeIsRefusedAndThenSaved(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ kbit, posts, bytes int }{{1000, 32, 130_000}, {256, 16, 100_000}, {4000, 128, 130_000}, {256, 96, 10_000}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			const shards = 16
			testnet.OnVirtualTime(t, testnet.Config{Shards: shards, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: roomy}, func(t *testing.T, n *testnet.Network) {
				peer := n.Peer(t, narrowUplink(float64(c.kbit)))
				time.Sleep(2 * time.Second)
				began, least := time.Now(), time.Duration(c.posts*c.bytes*8/c.kbit)*time.Millisecond
				var sends sync.WaitGroup
				for i := range c.posts {
					channel := localnet.ChannelIn(n.Map, uint32(i%shards), fmt.Sprint("club", i))
					sends.Go(func() {
						for time.Since(began) < least*3/2 {
							_, err := peer.Send(t.Context(), channel, make([]byte, c.bytes))
							refused, ok := errors.AsType[*shardline.RefusedError](err)
							if !ok {
								if err != nil {
									t.Errorf("after %v: %v", time.Since(began), err)
								}
								return
							}
							time.Sleep(refused.RetryAfter)
						}
						t.Errorf("a post is unsaved after %v, and the link carries all in %v", time.Since(began), least)
					})
				}
				sends.Wait()
			})
		})
	}
}

func TestAnAlbumToOneShardDoesNotJamASlowUplink(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t, narrowUplink(256))
		time.Sleep(2 * time.Second)
		began := time.Now()
		var sends sync.WaitGroup
		for i := range 10 {
			sends.Go(func() {
				for ; time.Since(began) < 80*time.Second; time.Sleep(time.Second) {
					if _, err := peer.Send(t.Context(), fmt.Sprint("club", i), make([]byte, 130_000), shardline.WithKey("k")); err == nil {
						return
					}
				}
				t.Errorf("picture %d is unsettled after twice the time that the link needs for all", i)
			})
		}
		sends.Wait()
	})
}

func TestALonePictureCrossesASlowUplinkOnce(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ kbit, bytes int }{{256, 128_000}, {128, 128_000}, {64, 60_000}} {
		testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
			peer := n.Peer(t, narrowUplink(float64(c.kbit)))
			time.Sleep(5 * time.Second)
			began, least := time.Now(), time.Duration(c.bytes*8/c.kbit)*time.Millisecond
			if _, err := peer.Send(t.Context(), "club", make([]byte, c.bytes)); err != nil || time.Since(began) > least+time.Second {
				t.Errorf("%+v: after %v, where the link needs %v: %v", c, time.Since(began), least, err)
			}
		})
	}
}

// A send ends unknown after 12 s, and the app repeats it.
func TestAPictureThatOutlastsItsAttemptsIsSavedAfterOneCrossing(t *testing.T) {
	t.Parallel()
	const bytes = 128 << 10
	for _, kbit := range []int{64, 32, 16} {
		testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
			peer := n.Peer(t, narrowUplink(float64(kbit)))
			time.Sleep(5 * time.Second)
			began, least := time.Now(), time.Duration(bytes*8/kbit)*time.Millisecond
			var err error
			for again := true; again; again = err != nil && time.Since(began) < 2*least {
				_, err = peer.Send(t.Context(), "club", make([]byte, bytes), shardline.WithKey("k"))
			}
			if err != nil || time.Since(began) > least*5/4+5*time.Second {
				t.Errorf("%d kbit/s: after %v, where the link needs %v: %v", kbit, time.Since(began), least, err)
			}
		})
	}
}
