package history

import (
	"sync"
	"time"
)

const (
	// flightBytes is a tenth of a second of a gigabit link, and fills one over an 80 ms round trip.
	flightBytes = 10 << 20
	// flightTime is how long a page counts. Past that it waits for a slow reader, not for the bridge's link.
	flightTime = 500 * time.Millisecond
	flightPoll = time.Millisecond
	// fewReaders are held back well enough by their own credit.
	fewReaders = 3
)

// flight bounds the pages that are in the network, over all readers. Each reader's credit suits
// its own path, but a thousand of them would overflow the bridge's link, and live messages would
// then be lost in its queue and wait for TCP's timeouts.
type flight struct {
	mu sync.Mutex
	// lastSent holds the readers that may have pages in the network.
	lastSent map[Reader]time.Time
	// bytes is what they had at the last count, plus what has been let in since.
	bytes int
}

// enter waits until there is room for a page, and returns how many readers share the network.
func (f *flight) enter(to Reader, bytes int) (readers int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.bytes >= flightBytes {
		if f.count(); f.bytes >= flightBytes {
			time.Sleep(flightPoll)
		}
	}
	f.lastSent[to] = time.Now()
	f.bytes += bytes
	return len(f.lastSent)
}

// Observe takes the round trip of a probe of a home.
func (s *Server) Observe(home uint32, rtt time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace.Observe(time.Since(s.start), home, rtt)
}

// Hurry lifts the pace for a while, because the pages are a busy channel's live messages.
func (s *Server) Hurry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace.Lift(time.Since(s.start))
}

// makeWay waits until a page may go. A small read is somebody's screenful, and is not paced.
func (s *Server) makeWay(request Request, bytes int) {
	if s.flight.enter(request.To, bytes) > fewReaders && request.large {
		s.mu.Lock()
		wait := s.pace.Take(time.Since(s.start), bytes)
		s.mu.Unlock()
		time.Sleep(wait)
	}
}

func (f *flight) count() {
	f.bytes = 0
	for reader, sent := range f.lastSent {
		if unacknowledged := reader.Unacknowledged(); unacknowledged > 0 && time.Since(sent) < flightTime {
			f.bytes += unacknowledged
		} else {
			delete(f.lastSent, reader)
		}
	}
}
