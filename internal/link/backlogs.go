package link

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Backlogs is the memory that links may take together for what their kernels have not taken. When it is
// spent, the links that hold the most are closed, and their other ends ask again by cursor.
type Backlogs struct {
	bytes int

	mu    sync.Mutex
	taken int
	held  map[*socket]int
}

// NewBacklogs returns room for so many bytes.
func NewBacklogs(bytes int) *Backlogs { return &Backlogs{bytes: bytes, held: map[*socket]int{}} }

// CountAgainst has the link's backlog share that room from now on.
func (l *Link) CountAgainst(backlogs *Backlogs) {
	l.socket.mu.Lock()
	defer l.socket.mu.Unlock()
	l.socket.backlogs = backlogs
}

// note takes what a socket holds now. It needs that socket's lock.
func (b *Backlogs) note(s *socket, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.taken += bytes - b.held[s]; bytes == 0 {
		delete(b.held, s)
		return
	}
	if b.held[s] = bytes; b.taken <= b.bytes {
		return
	}
	// It frees more than it must, so that it seldom sorts.
	for _, fullest := range slices.SortedFunc(maps.Keys(b.held), func(x, y *socket) int { return cmp.Compare(b.held[y], b.held[x]) }) {
		if b.taken <= b.bytes/8*7 {
			break
		}
		b.taken -= b.held[fullest]
		delete(b.held, fullest)
		go fullest.fail(ErrTooSlow)
	}
}
