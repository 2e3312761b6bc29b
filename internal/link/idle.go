package link

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// errNothingYet is a timeout, after which TLS keeps what it has of a record and can be read again.
var errNothingYet = os.ErrDeadlineExceeded

// lookahead tells whether a stream has a byte ready, which may lie in a buffer of TLS and not in the kernel.
type lookahead struct {
	io.ReadWriter
	next [1]byte
	has  int
}

func (a *lookahead) Read(p []byte) (int, error) {
	if a.has == 0 || len(p) == 0 {
		return a.ReadWriter.Read(p)
	}
	p[0], a.has = a.next[0], 0
	return 1, nil
}

// idle reports whether only the kernel can bring the link's next byte. Any failure shows again in the next read.
func (l *Link) idle() bool {
	a := l.lookahead
	if a == nil || l.socket.direct == nil {
		return false
	}
	var err error
	l.socket.impatient = true
	a.has, err = a.ReadWriter.Read(a.next[:])
	l.socket.impatient = false
	return a.has == 0 && errors.Is(err, errNothingYet)
}

// ServeInBackground is Serve for a link that is mostly silent, and passes its result to ended.
// The link has a goroutine only during a burst of frames, if its socket can be polled.
func (l *Link) ServeInBackground(handle func(*wire.Frame) error, ended func(error)) {
	var burst func()
	var parkedAt time.Time
	burst = func() {
		growStack(0)
		for silence := time.Since(parkedAt); ; {
			if l.idle() {
				if parkedAt = time.Now(); l.socket.park(silence, burst) {
					return
				}
			}
			if err := l.serveOne(handle); err != nil {
				ended(err)
				return
			}
		}
	}
	go burst()
}

// growStack makes room for a burst in one step, while there are few frames to move. Deep inside TLS it takes
// three steps, which cost as much as the read itself.
//
//go:noinline
func growStack(index int) byte {
	var room [8 << 10]byte
	return room[index]
}
