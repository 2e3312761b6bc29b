package link

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

const (
	// shortUnsentBytes is half a second at 512 kbit/s, and outlasts a writer's wake-up at a gigabit.
	shortUnsentBytes = 32 << 10
	// countedUnsentBytes is about what a new connection's kernel takes anyway. It would grow to megabytes.
	countedUnsentBytes = 64 << 10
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

// CountAgainst has the link's backlog share that room from now on. Its kernel then takes only a little ahead, since
// a memory limit counts that too.
func (l *Link) CountAgainst(backlogs *Backlogs) {
	l.socket.mu.Lock()
	defer l.socket.mu.Unlock()
	if l.socket.backlogs == nil {
		limitUnsent(l.socket, countedUnsentBytes)
	}
	l.socket.backlogs = backlogs
}

// KeepKernelQueueShort says whether the kernel is to take little more than it can send at once. Drained then follows
// the path's pace, and a frame that is not paced waits behind little. It is for a link whose backlog is counted.
func (l *Link) KeepKernelQueueShort(short bool) {
	if short {
		limitUnsent(l.socket, shortUnsentBytes)
	} else {
		limitUnsent(l.socket, countedUnsentBytes)
	}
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
