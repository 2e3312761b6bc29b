package sendsim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/surge"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/slow"
)

// playFlooder has 400 peers in 40 channels. Sixty post once in 6 s, and after half a minute peer 0 floods them all.
func playFlooder(shards int, seed uint64) *network {
	const peers, channels = 400, 40
	n, random := newNetwork(shards, peers), rand.New(rand.NewPCG(seed, 0))
	for number := range channels {
		name := fmt.Sprint("c", number)
		n.audience[name], n.loads[name] = peers, new(surge.Load)
	}
	talk := func(peer int, from time.Duration, gap func() time.Duration) {
		for at := from + gap(); at < 40*second; at += gap() {
			n.postAt(at, trace.Event{Peer: peer, Channel: fmt.Sprint("c", random.IntN(channels)), Bytes: 1000, NoRetry: true})
		}
	}
	talk(0, 30*second, func() time.Duration { return 6 * ms })
	for peer := range 60 {
		talk(1+peer, 0, func() time.Duration { return 4*second + time.Duration(random.Int64N(int64(4*second))) })
	}
	n.play()
	return n
}

func TestOneUsersFloodOfManyChannelsGetsNobodyElseRefused(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, shards := range []int{1, 4, 16} {
		for seed := range uint64(8) {
			n := playFlooder(shards, seed)
			if n.refusedOf[0] < 500 {
				t.Errorf("%d shards, seed %d: only %d of the flooder's posts were refused", shards, seed, n.refusedOf[0])
			}
			if delete(n.refusedOf, 0); len(n.refusedOf) > 0 {
				t.Errorf("%d shards, seed %d: light users were refused: %v", shards, seed, n.refusedOf)
			}
		}
	}
}
