package crowd

import "time"

const (
	paceEvery = 200 * time.Millisecond
	// lateBy is the queueing delay at which pages give way to live traffic.
	lateBy = 40 * time.Millisecond
	// baseLife is how long a path's shortest round trip is believed.
	baseLife = time.Minute
	// minRate, in bytes a second, keeps a crowd moving whatever else delays the probes.
	minRate = 24 << 20
	// fewReaders are held back well enough by their own credit.
	fewReaders = 3
	// More than manyReaders begin at startRate, since a crowd would fill every queue before the first
	// late probe came back, and just while its handshakes need the processors.
	manyReaders = 64
	startRate   = 2 * minRate
)

// Pace slows a crowd's pages while the bridge's own probes of other bridges come back late. They
// share the link and the processors with saves and live messages, and show a queue before those
// suffer from it. The zero value sets no limit.
type Pace struct {
	// rate is in bytes a second, or 0 for no limit. next is when the next page may go.
	rate  float64
	next  time.Duration
	bases map[uint32]base
	// readers is how many shared the pace at the last page.
	readers int

	since              time.Duration
	sent, probes, late int
}

type base struct{ rtt, at time.Duration }

// Observe takes the round trip of a probe of one home.
func (p *Pace) Observe(now time.Duration, home uint32, rtt time.Duration) {
	if p.bases == nil {
		p.bases = map[uint32]base{}
	}
	if b, ok := p.bases[home]; !ok || rtt <= b.rtt || now-b.at > baseLife {
		p.bases[home] = base{rtt, now}
	}
	if p.probes++; rtt > p.bases[home].rtt+lateBy {
		p.late++
	}
	if now-p.since < paceEvery {
		return
	}
	switch used := float64(p.sent) / (now - p.since).Seconds(); {
	case 4*p.late >= p.probes && used > minRate:
		p.rate = max(used*0.6, minRate)
	case used < p.rate/4 && (p.readers <= manyReaders || p.sent == 0):
		p.rate = 0
	case p.late == 0 && used > p.rate/2:
		p.rate *= 1.04
	}
	p.since, p.sent, p.probes, p.late = now, 0, 0, 0
}

// Take counts a page, while so many large reads have a place, and returns how long it must wait.
func (p *Pace) Take(now time.Duration, bytes, readers int) time.Duration {
	if p.readers = readers; readers <= fewReaders {
		return 0
	}
	if p.sent += bytes; p.rate == 0 && readers > manyReaders {
		p.rate = startRate
	}
	if p.rate == 0 {
		return 0
	}
	p.next = max(p.next, now-paceEvery/20) + time.Duration(float64(bytes)/p.rate*float64(time.Second))
	return max(p.next-now, 0)
}
