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
	flightPoll = 2 * time.Millisecond
)

// flight bounds the pages that are in the network, over all readers. Each reader's credit suits
// its own path, but a thousand of them would overflow the bridge's link, and live messages would
// then be lost in its queue and wait for TCP's timeouts.
type flight struct {
	mu sync.Mutex
	// lastSent holds the readers that may have pages in the network.
	lastSent map[Reader]time.Time
	// bytes is what they had at the last count, plus what has been let in since.
	bytes     int
	countedAt time.Time
}

// enter waits until there is room for a page.
func (f *flight) enter(to Reader, bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.countedAt) > flightTime {
		// Short reads seldom fill it, and only a count lets go of their links.
		f.count()
	}
	for f.bytes >= flightBytes {
		if f.count(); f.bytes >= flightBytes {
			time.Sleep(flightPoll)
		}
	}
	f.lastSent[to] = time.Now()
	f.bytes += bytes
}

func (f *flight) count() {
	f.bytes, f.countedAt = 0, time.Now()
	for reader, sent := range f.lastSent {
		if unacknowledged := reader.Unacknowledged(); unacknowledged > 0 && time.Since(sent) < flightTime {
			f.bytes += unacknowledged
		} else {
			delete(f.lastSent, reader)
		}
	}
}
