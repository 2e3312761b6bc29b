package schedule

import (
	"slices"
	"sort"
	"time"
)

const (
	// probesAtOnce is how many samples one review asks the kernel about.
	probesAtOnce = 16
	// quorum is how many links must be overdue before the host is blamed for it.
	quorum = 8
	// manyOverdue samples in a row are hardly ever those of dead peers, even if most peers are dead.
	manyOverdue = 48
	// lostTime is when an unacknowledged sample is forgotten.
	lostTime = 1500 * time.Millisecond
	// ackDelay is the most that a receiver is taken to add to a round trip, by delaying its acknowledgment or waking its radio.
	ackDelay = 150 * time.Millisecond
)

// RoundTrip is what TCP has measured on a link.
type RoundTrip struct{ Least, Mean time.Duration }

// Sample is a write whose acknowledgment by TCP the scheduler looks for.
type Sample struct {
	Flow *Flow
	// Probe tells whether that has come. A link that has ended has no round trip.
	Probe func() (acknowledged bool, trip RoundTrip)

	at time.Duration
}

func (s Sample) dueAt(trip RoundTrip) time.Duration {
	return s.at + min(trip.Mean, trip.Least+ackDelay)
}

// flight measures the queue between the host and the network.
//
// All links share that queue, and it keeps their order. So one acknowledged write shows that all before it have left,
// and a dead peer, a slow one or a lost packet counts for nothing while any other write gets through.
type flight struct {
	samples []Sample
	// provedAt is the latest time at which an acknowledgment that has come was due.
	provedAt time.Duration
	// roundTrip is the mean of the samples that have been acknowledged.
	roundTrip time.Duration
	// doubtful is whether a sample is overdue that no later one has overtaken.
	doubtful bool
	reviews  int
}

// delay probes some samples, spread evenly from the newest back, and returns how overdue the host's writes are.
func (f *flight) delay(now time.Duration) time.Duration {
	for len(f.samples) > 0 && now-f.samples[0].at > lostTime {
		f.forget(1)
	}
	overdue, flows := make([]time.Duration, 0, probesAtOnce), make([]*Flow, 0, probesAtOnce)
	ripe := sort.Search(len(f.samples), func(i int) bool { return now-f.samples[i].at < f.roundTrip })
	stride := 1 + max(ripe-1, 0)/probesAtOnce
	f.reviews++
	for i := ripe - 1 - f.reviews%stride; i >= 0; i -= stride {
		sample := f.samples[i]
		acknowledged, trip := sample.Probe()
		if trip == (RoundTrip{}) {
			continue
		}
		dueAt := sample.dueAt(trip)
		if acknowledged {
			f.provedAt = max(f.provedAt, min(dueAt, now))
			f.roundTrip += (trip.Least - f.roundTrip) / 8
			f.forget(i + 1)
			break
		}
		if now > dueAt && !slices.Contains(flows, sample.Flow) {
			overdue, flows = append(overdue, now-dueAt), append(flows, sample.Flow)
		}
	}
	if f.doubtful = len(overdue) > 0; len(overdue) < quorum {
		return 0
	}
	// The few longest may be dead peers', from before there was a reason to take more samples.
	slices.Sort(overdue)
	return min(overdue[len(overdue)-quorum/2], now-f.provedAt)
}

// stuck reports whether the oldest manyOverdue samples are all overdue.
func (f *flight) stuck(now time.Duration) bool {
	overdue := 0
	for i := 0; i < len(f.samples) && overdue < manyOverdue; i++ {
		switch acknowledged, trip := f.samples[i].Probe(); {
		case trip == RoundTrip{}:
		case acknowledged || now <= f.samples[i].dueAt(trip):
			return false
		default:
			overdue++
		}
	}
	return overdue == manyOverdue
}

func (f *flight) forget(count int) {
	clear(f.samples[:count])
	f.samples = f.samples[count:]
}
