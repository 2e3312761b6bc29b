package crowd

const (
	// SmallRead is the most messages of a read that needs no place: a screenful of twenty channels.
	SmallRead = 1000
	// shortRange is a channel's screenful, or what it gains while a peer reconnects.
	shortRange = 64
)

// Priority says what a page waits for. It waits only behind pages of its own priority.
type Priority int

const (
	// Live pages go at once, since somebody is looking at them or live messages wait behind them.
	Live Priority = iota
	// Small pages wait for the scheduler's room.
	Small
	// Large pages also take turns, and need a place at the Gate.
	Large
)

// PriorityOf ranks a page by the messages of its whole read, and those that its channel has left.
func PriorityOf(read, left uint64) Priority {
	switch {
	case left <= shortRange:
		return Live
	case read <= SmallRead:
		return Small
	}
	return Large
}
