package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/e2e/cluster"
)

var storeMB = flag.Int("store-mb", 1400, "the payloads in BenchmarkLargeStore, which needs three times that on disk")

// fillUnevenly posts to channels in a random order, the first of them most often.
func fillUnevenly(b *testing.B, peer *shardline.Peer, seed byte, channels []string, count int) {
	source := rand.NewChaCha8([32]byte{seed})
	ranks, sends := rand.NewZipf(rand.New(source), 1.1, 1, uint64(len(channels)-1)), []*shardline.Pending(nil)
	for i := range count {
		payload := make([]byte, payloadBytes)
		cluster.Must(source.Read(payload))
		sends = append(sends, peer.SendAsync(channels[ranks.Uint64()], payload))
		for ; len(sends) > 1000 || len(sends) > 0 && i == count-1; sends = sends[1:] {
			cluster.Must(sends[0].Wait(b.Context()))
		}
	}
}

// forgetFiles has the kernel drop what it has cached of a folder's files.
func forgetFiles(dir string) {
	must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		// A compaction may have removed it.
		if file, err := os.Open(path); err == nil {
			defer file.Close()
			return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		}
		return nil
	}))
}

// watchMemory returns the peak of this process's heap, and of any bridge's private memory, in MB.
func watchMemory(bridges []*cluster.Node, done <-chan struct{}) (reader, bridge float64) {
	for tick := time.Tick(100 * time.Millisecond); ; {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		reader = max(reader, float64(stats.HeapInuse>>20))
		for _, node := range bridges {
			bridge = max(bridge, procFigure(node, "status", `RssAnon:\s+(\d+)`)/1024)
		}
		select {
		case <-tick:
		case <-done:
			return reader, bridge
		}
	}
}

// BenchmarkLargeStore reads all of one shard's 100 channels through a bridge that has no seat in it.
func BenchmarkLargeStore(b *testing.B) {
	c := cluster.Up(b, cluster.Size{Shards: 2, Bridges: 4})
	liftBudgets(c)
	var channels []string
	for i := range 100 {
		channels = append(channels, localnet.ChannelIn(c.Map(), 0, fmt.Sprint("club-", i)))
	}
	away := slices.IndexFunc(c.Bridges, func(bridge *cluster.Node) bool { return !slices.Contains(bridge.Shards, 0) })
	outsider, homes := c.Bridges[away], slices.Delete(slices.Clone(c.Bridges), away, away+1)
	// Two copies are enough to read from, and leave a third more room.
	homes[0].Kill()
	homes = homes[1:]
	count := *storeMB * 1_000_000 / payloadBytes
	var senders sync.WaitGroup
	for seed := range byte(4) {
		sender := c.Open(c.Options(fmt.Sprint("sender-", seed)))
		senders.Go(func() { fillUnevenly(b, sender, seed, channels, count/4) })
	}
	senders.Wait()
	options := c.Options("reader")
	options.Shard, options.Bridges, options.Dial = new(1), []string{outsider.Address}, onlyTo(outsider)
	reader := c.Open(options)
	for _, cache := range []string{"cold", "warm"} {
		b.Run(cache, func(b *testing.B) {
			b.SetBytes(int64(count) * payloadBytes)
			done, measured := make(chan struct{}), make(chan struct{})
			var readerMB, outsiderMB, homeMB float64
			go func() { readerMB, outsiderMB = watchMemory([]*cluster.Node{outsider}, done); measured <- struct{}{} }()
			go func() { _, homeMB = watchMemory(homes, done); measured <- struct{}{} }()
			for b.Loop() {
				if b.StopTimer(); cache == "cold" {
					forgetFiles(c.Dir)
				}
				b.StartTimer()
				if got := cluster.Must(catchUp(b.Context(), reader, channels, shardline.Start())); got != count {
					b.Fatalf("%d of %d messages came", got, count)
				}
			}
			close(done)
			<-measured
			<-measured
			b.ReportMetric(readerMB, "reader-heap-MB")
			b.ReportMetric(outsiderMB, "bridge-MB")
			b.ReportMetric(homeMB, "home-MB")
		})
	}
}
