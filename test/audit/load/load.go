package load

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

const (
	// settleTime bounds each step of the ending: the last retries, the last reads, the last deliveries.
	settleTime = 45 * time.Second
	// quietGap is the mean time between posts in a quiet channel, where no next post covers for a lost one.
	quietGap = 6 * time.Second
)

// Config describes a load.
type Config struct {
	// Name must differ between the loads of one record.
	Name string
	Seed uint64
	// Channels must be new, and used by no one outside the record. Every second one is quiet.
	Channels []string
	// Peers each post to every channel, and stay subscribed to them all.
	Peers []*Peer
	// Lurkers only stay subscribed, so no send hurries their return from a cut.
	Lurkers []*Peer
	// Lapsing are the backends of those peers whose grants lapse.
	Lapsing []*Lapsing
	// Stranger has no grant for Channels. It may be nil.
	Stranger *Peer
	// Rate is posts a second, from all peers together.
	Rate float64
	// RoundTrip is the delay that is added to every link to a bridge.
	RoundTrip time.Duration
	Out       *record.Writer
}

// Load is running clients.
type Load struct {
	Config
	// talking ends new work, settling ends retries, and listening ends the subscribers.
	talking, settling, listening             context.Context
	stopTalking, stopSettling, stopListening context.CancelFunc
	talkers, listeners                       sync.WaitGroup
	// fresh names a channel that has just had an ack, for a read to race against.
	fresh chan string

	mu          sync.Mutex
	seeds       *rand.Rand
	acked       map[string][]string
	subscribers []*subscriber
}

// Channels names a load's channels.
func Channels(prefix string, count int) (channels []string) {
	for i := range count {
		channels = append(channels, fmt.Sprintf("%s/%d", prefix, i))
	}
	return channels
}

func newLoad(config Config) *Load {
	seeds := rand.New(rand.NewPCG(config.Seed, uint64(crc32.ChecksumIEEE([]byte(config.Name)))))
	l := &Load{Config: config, fresh: make(chan string), seeds: seeds, acked: map[string][]string{}}
	l.talking, l.stopTalking = context.WithCancel(context.Background())
	l.settling, l.stopSettling = context.WithCancel(context.Background())
	l.listening, l.stopListening = context.WithCancel(context.Background())
	return l
}

// Start starts the clients.
func Start(config Config) *Load {
	l := newLoad(config)
	busy := (len(l.Channels) + 1) / 2
	gaps := [2]time.Duration{time.Duration(float64(busy) / l.Rate * float64(time.Second)), quietGap}
	for i, peer := range l.Peers {
		l.spawn(&l.listeners, func(*rand.Rand) { l.stay(peer, i) })
		for n, channel := range l.Channels {
			gap := gaps[n%2] * time.Duration(len(l.Peers))
			l.spawn(&l.talkers, func(random *rand.Rand) { l.talk(random, peer, channel, gap) })
		}
	}
	for i, peer := range l.Lurkers {
		l.spawn(&l.listeners, func(*rand.Rand) { l.stay(peer, len(l.Peers)+i) })
	}
	for i := range roamers {
		l.spawn(&l.listeners, func(random *rand.Rand) { l.roam(random, i) })
	}
	l.spawn(&l.listeners, l.doze)
	for range historians {
		l.spawn(&l.talkers, l.study)
	}
	if l.Stranger != nil {
		l.spawn(&l.talkers, l.trespass)
	}
	for i := range min(recallers, len(l.Channels)) {
		l.spawn(&l.listeners, func(random *rand.Rand) { l.recall(random, i) })
	}
	l.startWatchers()
	l.startState()
	l.startSignals()
	l.startCounting()
	return l
}

func (l *Load) spawn(group *sync.WaitGroup, client func(*rand.Rand)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	random := rand.New(rand.NewPCG(l.seeds.Uint64(), 0))
	group.Go(func() { client(random) })
}

// Finish settles the posts in flight, reads every channel whole, and lets the subscribers catch up.
// Call it once the faults have ended.
func (l *Load) Finish() {
	l.stopTalking()
	var ending sync.WaitGroup
	for _, backend := range l.Lapsing {
		ending.Go(backend.end)
	}
	ending.Wait()
	timer := time.AfterFunc(settleTime, l.stopSettling)
	l.talkers.Wait()
	timer.Stop()
	l.stopSettling()
	due, heads := record.Now(), l.readAll()
	for deadline := time.Now().Add(settleTime); !l.allReached(heads) && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	l.stopListening()
	l.listeners.Wait()
	for _, s := range l.subscribers {
		s.write(record.Event{Kind: record.EventEnd, Due: due})
	}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// about returns a random time with the given mean.
func about(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.Int64N(2*int64(mean) + 1))
}
