package link

import (
	"io"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// FreeBytes is a frame that anyone may send. It holds an ordinary Hello, so strangers cannot hold those up.
	FreeBytes = 16 << 10
	// graceTime is how long a sender may take to fill its room before it can lose that to another.
	graceTime = 250 * time.Millisecond
	roomPoll  = 5 * time.Millisecond
	roomTime  = HandshakeTime / 4
)

// Allowance is the memory that larger frames may take together, on links that have shown no right to be there.
// A frame is charged as it arrives, so room costs a stranger the bytes that fill it. When room is short, the
// link that has left most of it unfilled for longest is closed.
type Allowance struct {
	bytes int

	mu    sync.Mutex
	taken int
	holds map[*Link]hold
}

type hold struct {
	// bytes are held of a frame that has size in all.
	bytes, size int
	// since is when the sender got that room, and waiting whether it has filled it and needs more.
	since   time.Time
	waiting bool
}

// NewAllowance returns an allowance of so many bytes.
func NewAllowance(bytes int) *Allowance { return &Allowance{bytes: bytes, holds: map[*Link]hold{}} }

// Restrict has the link's frames wait for room in an allowance. Nil lifts that. It is for the goroutine that reads.
func (l *Link) Restrict(allowance *Allowance) { l.allowance = allowance }

func crowdedOut() *wire.Problem {
	return wire.Problemf(wire.Code_CODE_OVERLOADED, "too many large frames are arriving").WithRetry(roomTime)
}

// readBody reads what follows a frame's header.
func (l *Link) readBody(size int) (body []byte, err error) {
	a, room := l.allowance, size
	if a != nil && size > FreeBytes {
		if size > a.bytes {
			return nil, wire.Problemf(wire.Code_CODE_INVALID, "a frame of %d bytes is too large at this point", size)
		}
		room = FreeBytes
		defer a.give(l)
	}
	for {
		filled := len(body)
		body = append(make([]byte, 0, room), body...)[:room]
		l.socket.frameBytes = room
		if _, err := io.ReadFull(l.stream, body[filled:]); err != nil {
			return nil, l.socket.cause(err)
		}
		if room == size {
			return body, nil
		}
		room = min(2*room, size)
		for deadline := time.Now().Add(roomTime); !a.take(l, room, size); time.Sleep(roomPoll) {
			if time.Now().After(deadline) {
				return nil, crowdedOut()
			}
		}
	}
}

// take raises a link's hold to so many bytes, or else makes room for its next try if it can.
func (a *Allowance) take(l *Link, bytes, size int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	held := a.holds[l].bytes
	if a.taken+bytes-held <= a.bytes {
		a.taken, a.holds[l] = a.taken+bytes-held, hold{bytes: bytes, size: size, since: time.Now()}
		return true
	}
	a.holds[l] = hold{bytes: held, size: size, waiting: true}
	if loser := a.loser(); loser != nil {
		a.release(loser)
		loser.Send(crowdedOut())
		loser.Close()
	}
	return false
}

// loser is the slowest holder or, if all wait for each other, the one with the largest frame.
func (a *Allowance) loser() *Link {
	var slowest, largest *Link
	arriving, most := false, 0.0
	for l, h := range a.holds {
		if h.bytes > 0 && h.size > a.holds[largest].size {
			largest = l
		}
		if age := time.Since(h.since); !h.waiting && age > graceTime && age.Seconds()*float64(h.bytes) > most {
			slowest, most = l, age.Seconds()*float64(h.bytes)
		}
		arriving = arriving || !h.waiting
	}
	if arriving {
		return slowest
	}
	return largest
}

func (a *Allowance) give(l *Link) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.release(l)
}

func (a *Allowance) release(l *Link) {
	a.taken -= a.holds[l].bytes
	delete(a.holds, l)
}
