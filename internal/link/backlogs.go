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

	mu sync.Mutex
	// A link that has been cut off is closing until it has let go of its bytes, which takes a while on a busy bridge.
	open, closing holdings
}

// holdings is what some sockets hold.
type holdings struct {
	bytes    int
	bySocket map[*socket]int
}

func (h *holdings) set(s *socket, bytes int) {
	if h.bytes += bytes - h.bySocket[s]; bytes == 0 {
		delete(h.bySocket, s)
	} else {
		h.bySocket[s] = bytes
	}
}

// NewBacklogs returns room for so many bytes.
func NewBacklogs(bytes int) *Backlogs {
	return &Backlogs{bytes: bytes, open: holdings{bySocket: map[*socket]int{}}, closing: holdings{bySocket: map[*socket]int{}}}
}

// CountAgainst has the link's backlog share that room from now on.
func (l *Link) CountAgainst(backlogs *Backlogs) {
	l.socket.mu.Lock()
	defer l.socket.mu.Unlock()
	l.socket.backlogs = backlogs
}

// grow reports whether a socket may hold more. If not, it must fail. It needs that socket's lock.
func (b *Backlogs) grow(s *socket, bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closing.bySocket[s] > 0 {
		return false
	}
	if b.open.bytes+bytes > b.bytes {
		b.cutOffFullest()
	}
	// The eighth over the room lets sound links go on while the fullest are closing.
	if b.closing.bySocket[s] > 0 || b.open.bytes+b.closing.bytes+bytes > b.bytes/8*9 {
		return false
	}
	b.open.set(s, b.open.bySocket[s]+bytes)
	return true
}

// shrink takes back bytes that a socket has let go of.
func (b *Backlogs) shrink(s *socket, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	among := &b.open
	if b.closing.bySocket[s] > 0 {
		among = &b.closing
	}
	among.set(s, among.bySocket[s]-bytes)
}

// cutOffFullest frees more than it must, so that it seldom sorts.
func (b *Backlogs) cutOffFullest() {
	held := b.open.bySocket
	for _, fullest := range slices.SortedFunc(maps.Keys(held), func(x, y *socket) int { return cmp.Compare(held[y], held[x]) }) {
		if b.open.bytes <= b.bytes/8*7 {
			break
		}
		b.closing.set(fullest, held[fullest])
		b.open.set(fullest, 0)
		go fullest.fail(ErrTooSlow)
	}
}
