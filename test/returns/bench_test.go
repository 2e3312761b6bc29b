//go:build unix

package returns_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkReturn gives three bridges' processor time for each of a crowd that comes back, less what they use while the
// crowd is there and idle. The devices run in another process. Run it with -cpu 1 -benchtime 3000x.
// RETURN_PROFILE names a file for a profile of the returns alone.
func BenchmarkReturn(b *testing.B) {
	for _, kind := range []struct {
		name string
		plan plan
	}{
		{"phone-plain", plan{Watches: 50}},
		{"phone-token", plan{Watches: 50, Token: true}},
		{"phone-new-grant", plan{Watches: 50, Token: true, NewGrant: true}},
		{"phone-confirm", plan{Watches: 50, Confirms: true}},
		{"phone-both", plan{Watches: 50, Token: true, Confirms: true}},
		{"phone-resumed-tls", plan{Watches: 50, Token: true, Confirms: true, Resumes: true}},
		{"native-plain", plan{Native: true}},
		{"native-token", plan{Native: true, Token: true}},
	} {
		b.Run(kind.name, func(b *testing.B) { measureReturns(b, kind.plan) })
	}
}

func measureReturns(b *testing.B, p plan) {
	if b.N == 1 {
		// That is only the trial run.
		return
	}
	n := testnet.Start(b, testnet.Config{Shards: 1, Bridges: 3, Limits: func(l *netmap.Limits) { l.ShardPeers = 10_000 }})
	p.Devices, p.Map, p.Network, p.Issuer = b.N, n.Map.Signed, n.Map.Network, n.Issuer
	for _, bridge := range n.Bridges {
		p.Web = append(p.Web, serveWeb(b, bridge))
	}
	crowd := exec.CommandContext(b.Context(), os.Args[0])
	crowd.Env, crowd.Stderr = append(os.Environ(), crowdVariable+"=1"), os.Stderr
	orders, replies := json.NewEncoder(must(crowd.StdinPipe())(b)), json.NewDecoder(must(crowd.StdoutPipe())(b))
	must(0, crowd.Start())(b)
	b.Cleanup(func() { _ = crowd.Wait() })
	var result outcome
	step := func(order any) {
		must(0, orders.Encode(order))(b)
		if must(0, replies.Decode(&result))(b); result.Failure != "" {
			b.Fatal(result.Failure)
		}
	}
	postToAll(b, n, p, func(int) bool { return true })
	step(p)
	postToAll(b, n, p, hasNews)
	time.Sleep(time.Second)
	idleBefore := idleShare()
	if name := os.Getenv("RETURN_PROFILE"); name != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(name))(b)))(b)
	}
	began, before := time.Now(), processorTime()
	step("return")
	took, used := time.Since(began), processorTime()-before
	pprof.StopCPUProfile()
	// The crowd has come evenly.
	idle := (idleBefore + idleShare()) / 2 * took.Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((used.Seconds()-idle)*1e6/float64(b.N), "cpu-µs/return")
	b.ReportMetric(float64(b.N)/took.Seconds(), "returns/s")
	b.ReportMetric(float64(result.Unconfirmed), "unconfirmed")
}

// idleShare returns how much of a processor the bridges use by themselves.
func idleShare() float64 {
	const span = 1600 * time.Millisecond
	before := processorTime()
	time.Sleep(span)
	return (processorTime() - before).Seconds() / span.Seconds()
}

// postToAll posts once in each of the crowd's channels that is chosen.
func postToAll(b *testing.B, n *testnet.Network, p plan, chosen func(channel int) bool) {
	writer, ctx := n.Peer(b), testnet.Context(b)
	var senders sync.WaitGroup
	const lanes = 32
	for lane := range lanes {
		senders.Go(func() {
			for channel := lane; channel < p.channels(); channel += lanes {
				if !chosen(channel) {
					continue
				}
				if _, err := writer.Send(ctx, channelName(channel), fmt.Appendf(nil, "%150d", channel)); err != nil {
					b.Error(err)
				}
			}
		})
	}
	senders.Wait()
	must(0, writer.Close())(b)
}
