package node

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline/test/lab/record"
)

// takeCounts notes what the process's peers have done by each moment, and closes counted.
func (c *cast) takeCounts() {
	defer close(c.counted)
	for moment, at := range c.Moments {
		select {
		case <-time.After(c.clock.Load().Until(at)):
		case <-c.stopped:
		}
		counts := &c.counts[moment]
		counts.BridgeDials, counts.PeerDials = c.Network.Dials()
		for _, a := range c.actors {
			counts.Add(a.counts())
		}
	}
}

func (a *actor) counts() record.Counts {
	a.mu.Lock()
	counts, s := record.Counts{Deliveries: a.figures.Deliveries, SignatureChecks: a.pastChecks}, a.session
	a.mu.Unlock()
	if s != nil {
		counts.SignatureChecks += int64(s.client.Status().Counters.SignatureChecks)
	}
	return counts
}

func (c *cast) counters() (sum record.Counters) {
	bridgeDials, peerDials := c.Network.Dials()
	sum = record.Counters{"bridge_dials": bridgeDials, "peer_dials": peerDials}
	for _, a := range c.actors {
		a.mu.Lock()
		s := a.session
		sum.Add(a.figures.Counters)
		a.mu.Unlock()
		if s != nil {
			sum.Add(Flatten(s.client.Status().Counters))
		}
	}
	return sum
}

// countSession adds up the counters of a session that is over. The caller holds the lock.
func (a *actor) countSession(s *session) {
	counters, copies := s.client.Status().Counters, &a.figures.Copies
	copies.Received += counters.Received + counters.FromHistory
	copies.FromPeers += counters.FromPeers
	copies.FromBridge += counters.FromBridge
	a.pastChecks += int64(counters.SignatureChecks)
	a.figures.Counters.Add(Flatten(counters))
}

// Flatten names every number in a node's counters by its JSON path, so that a new one needs no
// change here.
func Flatten(counters any) record.Counters {
	var tree any
	text, _ := json.Marshal(counters)
	_ = json.Unmarshal(text, &tree)
	flat := record.Counters{}
	var walk func(path string, value any)
	walk = func(path string, value any) {
		switch value := value.(type) {
		case float64:
			flat[path[1:]] = int64(value)
		case map[string]any:
			for name, inner := range value {
				walk(path+"."+name, inner)
			}
		}
	}
	walk("", tree)
	return flat
}
