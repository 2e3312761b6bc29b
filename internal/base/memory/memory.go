// Package memory shares out a bridge's one budget.
package memory

import (
	"cmp"
	"fmt"
	"math"
	"runtime/debug"
)

const (
	// Least holds the queues, which do not shrink with the budget.
	Least Budget = 256 << 20
	// Ample is as much as the caches grow to, and holds the links of a full bridge.
	Ample Budget = 4 << 30

	// linkBytes is a little over what a phone's link takes in calm, with the collector's slack.
	linkBytes = 32 << 10
	// readBytes is what a read takes besides its pages. Most of it is its goroutine's stack.
	readBytes = 16 << 10
	codeBytes = 48 << 20
	// fixedBytes is about what the code and the queues take in a burst, whatever the budget.
	fixedBytes = 160 << 20
)

// Budget is all the memory that a bridge may use, in bytes. Zero stands for Ample.
type Budget uint64

func (b Budget) part(sixtyFourths uint64) int {
	return int(uint64(min(cmp.Or(b, Ample), Ample)) / 64 * sixtyFourths)
}

// Windows is for the channels' latest messages.
func (b Budget) Windows() int { return b.part(8) }

// Pages is for history that readers share. As much again is for pages that wait for their links.
func (b Budget) Pages() int { return b.part(8) }

// Changes is for the latest changes of the state that peers follow.
func (b Budget) Changes() int { return b.part(4) }

// Boards is for what the seats know of other bridges' listeners. As much again is for the latest signals.
func (b Budget) Boards() int { return b.part(4) }

// Store is for the store's cache, which its memtables come out of.
func (b Budget) Store() int { return b.part(6) }

// Logs is for the seats' logs.
func (b Budget) Logs() int { return b.part(6) }

// MemTable is for each of those, of which there are up to four.
func (b Budget) MemTable() int { return b.part(1) }

// Links is how many links of peers fit. What is left over is for queues and the collector's slack.
func (b Budget) Links() int { return int(min(cmp.Or(b, Ample)/3/linkBytes, math.MaxInt32)) }

// Callers is how many connections may be open: those links, and some that wait to come in.
func (b Budget) Callers() int {
	links := max(cmp.Or(b, Ample), Least).Links()
	return links + min(links/8, math.MaxInt32-links)
}

// Channels is for peers' subscriptions and watches. It grows with the links.
func (b Budget) Channels() int { return int(min(cmp.Or(b, Ample)/6, math.MaxInt)) }

// Backlogs is for what peers' links have yet to take. It grows with the links, and holds most of a picture for each.
// Much of a small budget is spent on what does not shrink, so there it is less than a quarter.
func (b Budget) Backlogs() int {
	b = cmp.Or(b, Ample)
	return int(min(b/4, (max(b, Least)-fixedBytes)/3, math.MaxInt))
}

// Reads is how many reads of peers fit. It grows with the links.
func (b Budget) Reads() int {
	return int(min((max(cmp.Or(b, Ample), Least)-fixedBytes)/6/readBytes, math.MaxInt32))
}

// Keep has the collector hold the process to the budget.
func (b Budget) Keep() error {
	if b < Least {
		return fmt.Errorf("a bridge needs %d MiB of memory, and has %d", Least>>20, b>>20)
	}
	// The rest is for the program's code, its threads and the kernel's buffers.
	heap := int64(min(b, math.MaxInt64)/10*9) - codeBytes
	if storeIsOffHeap {
		// The allocator keeps much of what the cache has freed.
		heap -= 2 * int64(b.Store())
		go trimAbove(uint64(b) / 4 * 3)
	}
	FitSlack()
	debug.SetMemoryLimit(min(heap, debug.SetMemoryLimit(-1)))
	return nil
}
