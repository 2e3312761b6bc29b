package main

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
)

// record is what one peer saw.
type record struct {
	Waits  []time.Duration
	Broken map[string]int
	Copies int
}

type stream struct {
	sender  int
	channel string
}

// checker compares every delivery to one peer with the trace.
type checker struct {
	seed    int64
	expects map[uint64]post
	// complete is closed when every expected post has come.
	complete chan struct{}
	copies   atomic.Int64

	mutex    sync.Mutex
	arrivals map[uint64]time.Time
	newest   map[stream]uint64
	broken   map[string]int
}

func newChecker(seed int64, expects []post) *checker {
	c := &checker{
		seed: seed, expects: map[uint64]post{}, complete: make(chan struct{}),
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

func (c *checker) receive(payload []byte, now time.Time) {
	sent, expected := c.expects[binary.BigEndian.Uint64(payload)]
	if !expected {
		return // A shard's topic also brings channels that this peer has not joined.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !bytes.Equal(payload, sent.payload(c.seed)) {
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

func (c *checker) record(start time.Time) record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := record{Copies: int(c.copies.Load()), Broken: map[string]int{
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
