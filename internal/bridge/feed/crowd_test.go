package feed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// returnTo has a peer ask about three channels, drawn as the members of the million's are. It tells done the wait for the last.
func (n *network) returnTo(b *node, random *rand.Rand, done func(time.Duration)) {
	began, left := n.now, 3
	for range left {
		const exponent, ranks = 1 - 0.842, 40_000
		least := math.Pow(0.5, exponent)
		channel := fmt.Sprint(math.Round(math.Pow(least+random.Float64()*(math.Pow(ranks, exponent)-least), 1/exponent)))
		b.Locate(b.time(), n.netmap.Home(channel), []*wire.Query{{Channel: channel}}, func(answer Answer) {
			if answer.Problem != nil {
				panic(answer.Problem)
			}
			if left--; left == 0 {
				done(n.now - began)
			}
		})
	}
	b.arm()
}

// crowd has peers return to each bridge at a rate a second. It returns the writes that each adds, and their waits in order.
func (n *network) crowd(rate float64, span time.Duration) (writes float64, waits []time.Duration) {
	random := rand.New(rand.NewPCG(7, 8))
	n.run(homingTime + renewEvery)
	n.writes = 0
	n.run(span + time.Second)
	idle := n.writes
	for _, bridge := range n.netmap.Bridges {
		for range int(rate * span.Seconds()) {
			n.after(time.Duration(random.Int64N(int64(span))), func() {
				n.returnTo(n.nodes[bridge.Name], random, func(wait time.Duration) { waits = append(waits, wait) })
			})
		}
	}
	n.writes = 0
	n.run(span + time.Second)
	slices.Sort(waits)
	return float64(n.writes-idle) / float64(len(waits)), waits
}

// Asked one by one, these homes cost over three writes for each return.
func TestAnInrushOfReadsAsksAllHomesOnceATick(t *testing.T) {
	n := newNetwork(24, 16, 4*time.Millisecond)
	writes, waits := n.crowd(150, 4*time.Second)
	if slowest := waits[len(waits)-1]; len(waits) != 24*600 || writes > 1.5 || slowest > netmap.DefaultTick+100*time.Millisecond {
		t.Errorf("%d returns took %.2f writes each, and up to %v", len(waits), writes, slowest)
	}
	if _, waits = n.crowd(5, time.Second); waits[len(waits)-1] > 100*time.Millisecond {
		t.Errorf("after the inrush, a read took %v", waits[len(waits)-1])
	}
}

func TestAmongManyFollowersAnInrushIsAnsweredInWritesThatAreMadeAnyway(t *testing.T) {
	n := newNetwork(120, 10, 4*time.Millisecond)
	b, random := n.nodes["b119"], rand.New(rand.NewPCG(1, 2))
	n.run(homingTime + renewEvery)
	asked := func(reads int) (questions, answers int) {
		n.locates, n.loneAnswers = 0, 0
		for range reads {
			n.returnTo(b, random, func(time.Duration) {})
			n.run(2 * time.Millisecond)
		}
		return n.locates, n.loneAnswers
	}
	asked(500)
	if questions, alone := asked(1000); questions == 0 || alone > questions/4 {
		t.Errorf("of %d answers, %d left between two ticks' writes", questions, alone)
	}
}

// BenchmarkReturnsAmongManyShards reports what a return's questions to homes add to the writes between bridges, and how long they take.
func BenchmarkReturnsAmongManyShards(b *testing.B) {
	for _, shards := range []int{4, 16, 128} {
		for _, rate := range []float64{20, 150, 500} {
			b.Run(fmt.Sprint(shards, " shards, ", rate, " a second"), func(b *testing.B) {
				writes, waits := newZonedNetwork(shards*3/2, shards, 4*time.Millisecond, "a", "b", "c").crowd(rate, 4*time.Second)
				b.ReportMetric(writes, "writes/return")
				b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
			})
		}
	}
}
