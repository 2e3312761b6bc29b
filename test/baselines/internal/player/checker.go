package player

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
)

const promise = 5 * time.Second

// Record is what one peer saw.
type Record struct {
	Waits  []time.Duration
	Broken map[string]int
	Copies int
}

type stream struct {
	sender  int
	channel string
}

// Checker compares every delivery to one peer with the trace.
type Checker struct {
	seed    int64
	expects map[uint64]Post
	// complete is closed when every expected post has come.
	complete chan struct{}
	// Copies counts the payloads that arrived, wanted or not.
	Copies atomic.Int64

	mutex    sync.Mutex
	arrivals map[uint64]time.Time
	newest   map[stream]uint64
	broken   map[string]int
}

// NewChecker returns the checker of a peer that must get the given posts.
func NewChecker(seed int64, expects []Post) *Checker {
	c := &Checker{
		seed: seed, expects: map[uint64]Post{}, complete: make(chan struct{}),
		arrivals: map[uint64]time.Time{}, newest: map[stream]uint64{}, broken: map[string]int{},
	}
	for _, expected := range expects {
		c.expects[expected.Index] = expected
	}
	if len(expects) == 0 {
		close(c.complete)
	}
	return c
}

// Receive notes a delivery.
func (c *Checker) Receive(payload []byte, now time.Time) {
	sent, expected := c.expects[binary.BigEndian.Uint64(payload)]
	if !expected {
		return // A shard's topic also brings channels that this peer has not joined.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !bytes.Equal(payload, sent.Payload(c.seed)) {
		return // It stays missing, and so counts as lost.
	}
	if _, seen := c.arrivals[sent.Index]; seen {
		c.broken["duplicated"]++
		return
	}
	from := stream{sent.Sender, sent.Channel}
	if sent.Index < c.newest[from] {
		c.broken["misordered"]++
	}
	c.newest[from], c.arrivals[sent.Index] = max(c.newest[from], sent.Index), now
	if len(c.arrivals) == len(c.expects) {
		close(c.complete)
	}
}

func (c *Checker) record(start time.Time) Record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := Record{Copies: int(c.Copies.Load()), Broken: map[string]int{
		"lost": len(c.expects) - len(c.arrivals), "duplicated": c.broken["duplicated"], "misordered": c.broken["misordered"],
	}}
	for index, arrived := range c.arrivals {
		wait := arrived.Sub(start.Add(c.expects[index].At))
		if own.Waits = append(own.Waits, wait); wait > promise {
			own.Broken["late"]++
		}
	}
	return own
}
