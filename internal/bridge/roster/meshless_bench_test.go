package roster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// linkless is a rig whose frames go to a real hub that has no links, so no limit on open files bounds it.
type linkless struct {
	*rig
	hub *hub.Hub
}

func (l *linkless) Send(link wire.LinkID, m wire.Message)    { l.hub.Send(link, m) }
func (*linkless) Uint64() uint64                             { return rand.Uint64() }
func (*linkless) Deadline() time.Duration                    { return wire.Never }
func (*linkless) LinkDown(time.Duration, wire.LinkID, error) {}

// admitPhone has it join five channels.
func (l *linkless) admitPhone(link wire.LinkID, meshless bool, anyChannel func() string) {
	everything := grant("", math.MaxInt32)
	everything.Read.Prefixes = []string{""}
	rights, _ := access.Rights{}.With(everything, 0)
	l.Admit(0, link, Arrival{Key: identity.Key{byte(link), byte(link >> 8), byte(link >> 16)}, Rights: rights, Meshless: meshless}, true)
	for range 5 {
		l.join(link, anyChannel())
	}
	// It never pings.
	l.directory.byLink[link].heard = wire.Never
}

// BenchmarkLockTime reports for how much of each second 100,000 phones hold a bridge's lock.
func BenchmarkLockTime(b *testing.B) {
	for _, meshless := range []bool{false, true} {
		// The flag -cpu would not do, since a benchmark's first run ignores it.
		for cores := 1; cores <= min(runtime.NumCPU(), 8); cores *= 2 {
			b.Run(fmt.Sprintf("meshless=%v/cores=%d", meshless, cores), func(b *testing.B) {
				defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
				timeLock(b, meshless)
			})
		}
	}
}

func timeLock(b *testing.B, meshless bool) {
	const phones, channels = 100_000, 4000
	l, random := &linkless{rig: newRig(netmap.Limits{ShardPeers: 10 * phones, BridgeLinks: 10 * phones})}, rand.New(rand.NewPCG(1, 0))
	l.hub = hub.New(l)
	defer l.hub.Shutdown()
	l.Roster = New(Config{Name: "a", Effects: l, Feeds: l, Notary: l.Notary, Rand: rand.New(l), Crew: l.hub}, l.netmap)
	anyChannel := func() string { return fmt.Sprint(int(math.Pow(channels, random.Float64()))) }
	for link := wire.LinkID(1); link <= phones; link++ {
		l.hub.Lock()
		l.admitPhone(link, meshless, anyChannel)
		l.hub.Unlock()
	}
	l.hub.Lock()
	// After some hours of reconnects, a channel's members are in no order.
	for _, i := range random.Perm(phones) {
		for m := range l.directory.byLink[wire.LinkID(i+1)].joined.All {
			m.setEager(false)
			m.setEager(true)
		}
	}
	l.wait(2 * wire.BeatEvery)
	l.hub.Unlock()
	heads, held, from := map[string]chain.Run{}, time.Duration(0), l.now
	for b.Loop() {
		l.hub.Lock()
		began := time.Now()
		channel := anyChannel()
		heads[channel] = postAfter(heads[channel], l.now)
		l.Deliver(l.now, channel, heads[channel], true, 0)
		l.wait(slotTime + 1)
		held += time.Since(began)
		l.hub.Unlock()
		// The workers drop their letters meanwhile.
		time.Sleep(2 * time.Millisecond)
	}
	b.ReportMetric(100*held.Seconds()/(l.now-from).Seconds(), "%held")
	b.ReportMetric(float64(l.Counters.Pushed)/phones/(l.now-from).Seconds(), "posts/phone-s")
}
