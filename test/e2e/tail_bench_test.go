package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const (
	targetRate     = 3000
	targetChannels = 40_000
	phaseTime      = 10 * time.Second
)

// ages collects how old messages are when a reader gets them.
type ages struct {
	mu  sync.Mutex
	all []time.Duration
}

func (a *ages) note(m shardline.Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.all = append(a.all, time.Since(m.Time))
}

// drain describes the ages since the last call.
func (a *ages) drain() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := a.all
	if a.all = nil; len(all) == 0 {
		return "none"
	}
	slices.Sort(all)
	return fmt.Sprintf("%d, p50 %d ms, p99 %d, max %d", len(all), all[len(all)/2].Milliseconds(), all[len(all)*99/100].Milliseconds(), all[len(all)-1].Milliseconds())
}

// postAtTargetRate returns how many posts were saved.
func postAtTargetRate(senders []*shardline.Peer, random *rand.Rand, duration time.Duration) (saved int) {
	zipf := rand.NewZipf(random, 1.01, 10, targetChannels-1)
	var sends []*shardline.Pending
	for began := time.Now(); time.Since(began) < duration; time.Sleep(time.Millisecond) {
		for float64(len(sends)) < time.Since(began).Seconds()*targetRate {
			sends = append(sends, senders[len(sends)%len(senders)].SendAsync(fmt.Sprint("c", zipf.Uint64()), prose(random)))
		}
	}
	for _, send := range sends {
		if _, err := send.Wait(context.Background()); err == nil {
			saved++
		}
	}
	return saved
}

func tailUntilCaughtUp(ctx context.Context, peer *shardline.Peer) (count int) {
	tail := cluster.Must(peer.Tail(ctx, shardline.TailStart))
	defer tail.Close()
	for event, err := range tail.Events(ctx) {
		if must(err); event.Kind == shardline.EventCaughtUp {
			break
		} else if event.Kind == shardline.EventMessage {
			count++
		}
	}
	return count
}

// BenchmarkTail posts at the target rate without a tail, with one, beside catch-ups and with a bridge killed.
func BenchmarkTail(b *testing.B) {
	c := cluster.Up(b, cluster.Size{Shards: 4, Bridges: 4, Peers: 1})
	liftBudgets(c)
	var senders []*shardline.Peer
	for i := range 8 {
		senders = append(senders, c.Open(c.Options(fmt.Sprint("sender-", i))))
	}
	var delivered, tailed ages
	subscription := cluster.Must(c.Open(c.Options("reader")).Subscribe(b.Context(), map[string]shardline.Position{"c0": {}, "c1": {}, "c2": {}, "c3": {}, "c4": {}}))
	go func() {
		for event, err := range subscription.Events(b.Context()) {
			if err == nil && event.Kind == shardline.EventMessage {
				delivered.note(event.Message)
			}
		}
	}()
	random, total := rand.New(rand.NewPCG(1, 1)), 0
	phase := func(name string, duration time.Duration, meanwhile func()) {
		var others sync.WaitGroup
		others.Go(meanwhile)
		saved := postAtTargetRate(senders, random, duration)
		others.Wait()
		time.Sleep(time.Second)
		total += saved
		fmt.Printf("%s: saved %d; delivered %s; tailed %s\n", name, saved, delivered.drain(), tailed.drain())
	}
	phase("no tail", 4*phaseTime, func() {})
	tailing := func() *shardline.Peer { return c.Open(c.OptionsWith("backend", access.Grant{Tail: true}, time.Hour)) }
	backend, late := tailing(), tailing()
	tail := cluster.Must(backend.Tail(b.Context(), shardline.TailNow))
	go func() {
		for event, err := range tail.Events(b.Context()) {
			if err == nil && event.Kind == shardline.EventMessage {
				tailed.note(event.Message)
			}
		}
	}()
	phase("a live tail", phaseTime, func() {})
	phase("a catch-up too", phaseTime, func() { timeRate("package", func() int { return tailUntilCaughtUp(b.Context(), late) }) })
	phase("its bridge killed", phaseTime, c.Node(backend.Status().Bridge).Kill)
	timeCatchUps(b, c, late, total)
}

func timeRate(name string, read func() (count int)) {
	began := time.Now()
	count := read()
	fmt.Printf("%s: %d messages, %.0f a second\n", name, count, float64(count)/time.Since(began).Seconds())
}

func timeCatchUps(b *testing.B, c *cluster.Cluster, peer *shardline.Peer, total int) {
	timeRate("package", func() int { return tailUntilCaughtUp(b.Context(), peer) })
	timeRate("http", func() (count int) {
		events := cluster.Must(c.Peers[0].Client.Tail(b.Context(), url.Values{"after": {"start"}}, ""))
		defer events.Close()
		for kind := ""; kind != httpapi.EventCaughtUp; {
			if kind = cluster.Must(events.Next()).Kind; kind == httpapi.EventMessage {
				count++
			}
		}
		return count
	})
	timeRate("export", func() int {
		must(exec.Command(cluster.Binary(b), "export", "--dir", c.Dir).Run())
		return total
	})
}

// BenchmarkExport reads one large channel with both commands.
func BenchmarkExport(b *testing.B) {
	const large = 200_000
	c := cluster.Up(b, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	liftBudgets(c)
	fill(b, c.Open(c.Options("writer")), "text", large, prose)
	for _, args := range [][]string{{"history", "text", "--json", "--peer", c.Peers[0].Dir}, {"export", "--dir", c.Dir}} {
		b.Run(args[0], func(b *testing.B) {
			for b.Loop() {
				must(exec.Command(cluster.Binary(b), args...).Run())
			}
			b.ReportMetric(float64(large*b.N)/b.Elapsed().Seconds(), "messages/s")
		})
	}
}
