//go:build unix

package client_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkJoin gives the processor time of each of a crowd and its bridges, until it has its standby and
// its meshes, less what they use in as long again. Run it with -benchtime 900x.
func BenchmarkJoin(b *testing.B) {
	const settling = 10 * time.Second
	network := testnet.Start(b, testnet.Config{Shards: 1, Bridges: 3})
	var crowd sync.WaitGroup
	ctx := testnet.Context(b)
	before, joined := processorTime(), 0
	for ; b.Loop(); joined++ {
		from := map[string]shardline.Position{}
		for _, size := range []int{1, 4, 16, 64} {
			from[fmt.Sprint("room-", size, "-", joined%size)] = shardline.Now()
		}
		options := network.Options()
		if joined%5 < 2 {
			options.Listener = testnet.Listen(b)
		}
		crowd.Go(func() {
			peer, err := shardline.Open(ctx, options)
			if err == nil {
				b.Cleanup(func() { _ = peer.Close() })
				_, err = peer.Subscribe(ctx, from)
			}
			if err != nil {
				b.Error(err)
			}
		})
	}
	crowd.Wait()
	time.Sleep(settling)
	settled := processorTime()
	time.Sleep(settling)
	idle := processorTime() - settled
	b.ReportMetric((settled-before-idle).Seconds()*1000/float64(joined), "cpu-ms/join")
}
