// Package fault makes a node's network, disk and clock misbehave, through the product's own
// options for a dialler, a listener, a file system and a clock.
package fault

import (
	"time"

	"github.com/shardline/shardline/test/rig/shape"
)

// poll is how often a call that is held up looks at the conditions again.
const poll = 5 * time.Millisecond

// Peers stands for all peers in a list of addresses.
const Peers = "peers"

// Conditions are what is wrong with one node. The zero value is health.
type Conditions struct {
	// Mute holds up what the node writes to these addresses, and Deaf what it reads from them.
	// A link between bridges obeys the conditions of the one that dialled.
	Mute, Deaf []string
	// DeafBefore holds up what the node reads from the peers' links that were opened before that time.
	DeafBefore time.Time
	// Redial, if set, is how often a dial that is held up tries again, as TCP repeats a lost SYN.
	Redial time.Duration
	// RoundTrip is that of a bridge's links, if every bridge has the same. A link keeps the one that it began with.
	RoundTrip time.Duration
	// BytesPerSecond, if set, caps what the node reads from each link.
	BytesPerSecond int
	// Skew is added to the wall clock.
	Skew time.Duration
	// SyncTime is added to every sync.
	SyncTime time.Duration
	// SyncBytesPerSecond, if set, makes a sync take longer the more it has to write.
	SyncBytesPerSecond int
	// DiskBytesPerSecond, if set, is shared by all files, so a sync also waits for what others have written.
	DiskBytesPerSecond int
	// FreeBytes, if set, is what the disk says it has left.
	FreeBytes uint64
	// NoSpace fails every write.
	NoSpace bool
}

// Node holds the conditions of a running node.
type Node struct {
	conditions shape.Setting[Conditions]
	device     device
}

// Set replaces the conditions.
func (n *Node) Set(c Conditions) { n.conditions.Set(c) }

func (n *Node) get() Conditions { return n.conditions.Get() }

// Now is the node's wall clock.
func (n *Node) Now() time.Time { return time.Now().Round(0).Add(n.get().Skew) }
