package group

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// bench is three hosts in this process, on real sockets and the real disk, with one shard.
type bench struct {
	*cluster
	b       *testing.B
	zipf    *mathrand.Zipf
	random  []byte
	mu      sync.Mutex
	waits   []time.Duration
	failed  int
	pending sync.WaitGroup
}

func newBench(b *testing.B) *bench {
	c := startOnDisk(b, 3)
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] })
	random := make([]byte, 1<<20)
	rand.Read(random)
	return &bench{cluster: c, b: b, random: random, zipf: mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.01, 1, 2499)}
}

// offer sends 1 KB to one of 2,500 channels, and times it from due.
func (x *bench) offer(i int, due time.Time, done func()) {
	x.pending.Add(1)
	send := newSend(fmt.Sprint("channel-", x.zipf.Uint64()), strconv.Itoa(i), x.random[i%1023*1024:][:1024])
	send.Content.User = strconv.Itoa(i % 5000)
	x.awaitLeader().host.Load().Save(0, send, func(ack *wire.Ack) {
		if ack.Held {
			return
		}
		x.mu.Lock()
		if x.waits = append(x.waits, time.Since(due)); ack.Problem != nil {
			x.failed++
		}
		x.mu.Unlock()
		done()
		x.pending.Done()
	})
}

func (x *bench) flood(count int) {
	slots := make(chan struct{}, 4096)
	for i := range count {
		slots <- struct{}{}
		x.offer(i, time.Now(), func() { <-slots })
	}
	x.pending.Wait()
}

func (x *bench) pace(first int, more func(i int) bool) {
	for i, began := 0, time.Now(); more(i); i++ {
		due := began.Add(time.Duration(i) * time.Second / 3000)
		time.Sleep(time.Until(due))
		x.offer(first+i, due, func() {})
	}
	x.pending.Wait()
}

func (x *bench) report() {
	slices.Sort(x.waits)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		x.b.ReportMetric(x.waits[int(share*float64(len(x.waits)-1))].Seconds()*1000, name)
	}
	x.b.ReportMetric(float64(x.failed), "not-saved")
}

// Run with -benchtime 1000000x.
func BenchmarkSaveFlatOut(b *testing.B) {
	x := newBench(b)
	b.ResetTimer()
	x.flood(b.N)
	b.ReportMetric(float64(b.N-x.failed)/b.Elapsed().Seconds(), "saved/s")
	x.report()
}

// Run with -benchtime 60000x.
func BenchmarkSaveAt3000(b *testing.B) {
	x := newBench(b)
	b.ResetTimer()
	x.pace(0, func(i int) bool { return i < b.N })
	x.report()
}

// BenchmarkRefill times an empty seat's return to a shard of b.N messages, while 3,000 a second
// are saved. The waits are those sends'. Run with -benchtime 2000000x.
func BenchmarkRefill(b *testing.B) {
	x := newBench(b)
	empty := x.nodes[2]
	x.stop(empty)
	x.flood(b.N)
	x.waits, x.failed, empty.dir = nil, 0, empty.dir+"-empty"
	b.ResetTimer()
	x.start(empty)
	x.pace(b.N, func(i int) bool { return i == 0 || !empty.host.Load().Status()[0].Cleared })
	b.ReportMetric(b.Elapsed().Seconds(), "refill-s")
	b.ReportMetric((counted(x.nodes[0].host.Load().metrics.snapshotBytes)+counted(x.nodes[1].host.Load().metrics.snapshotBytes))/1e9, "GB")
	x.report()
}

// BenchmarkPage reads back, once and on one core, the five busiest channels of b.N messages. Run with -benchtime 500000x.
func BenchmarkPage(b *testing.B) {
	x := newBench(b)
	x.flood(b.N)
	b.ResetTimer()
	bytes := 0
	for rank := range 5 {
		channel, h := fmt.Sprint("channel-", rank), x.nodes[0].host.Load()
		head, _, _ := h.Head(channel)
		for after := uint64(0); after < head.Through(); {
			run, problem := h.Page(channel, 0, after, head.Through())
			if problem != nil {
				b.Fatal(problem)
			}
			after, bytes = run.Through(), bytes+run.Bytes()
		}
	}
	b.ReportMetric(float64(bytes)/1e6/b.Elapsed().Seconds(), "MB/s")
}
