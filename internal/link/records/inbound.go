package records

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
)

// A reader that waits holds smallBytes, which most that clients send fits into.
const (
	smallBytes = 2 << 10
	largeBytes = 2 * (headerBytes + sealedBytes)
)

var smallRooms, largeRooms = roomsOf(smallBytes), roomsOf(largeBytes)

func roomsOf(bytes int) *sync.Pool {
	return &sync.Pool{New: func() any { return new(make([]byte, bytes)) }}
}

func poolFor(bytes int) *sync.Pool {
	if bytes <= smallBytes {
		return smallRooms
	}
	return largeRooms
}

// inbound is what has been read from the network and not yet taken. It borrows memory only while there is some.
type inbound struct {
	room   *[]byte
	unread []byte
}

// need reads until so many bytes, up to a record's, are unread. It may move them, and overwrite what has been taken.
// After an error it can be called again.
func (in *inbound) need(from io.Reader, bytes int) error {
	if cap(in.unread) < bytes || len(in.unread) == 0 {
		in.moveToRoomFor(bytes)
	}
	for len(in.unread) < bytes {
		count, err := from.Read(in.unread[len(in.unread):cap(in.unread)])
		if in.unread = in.unread[:len(in.unread)+count]; err == nil || len(in.unread) >= bytes {
			continue
		}
		if errors.Is(err, io.EOF) && len(in.unread) > 0 {
			return io.ErrUnexpectedEOF
		}
		in.releaseIfEmpty()
		return err
	}
	return nil
}

func (in *inbound) moveToRoomFor(bytes int) {
	old := in.room
	if old == nil || len(*old) < bytes {
		in.room, _ = poolFor(bytes).Get().(*[]byte)
	}
	if in.unread = append((*in.room)[:0], in.unread...); old != nil && old != in.room {
		poolFor(len(*old)).Put(old)
	}
}

// recordBytes needs a header to be unread, and counts it.
func (in *inbound) recordBytes() int {
	return headerBytes + int(binary.BigEndian.Uint16(in.unread[3:]))
}

func (in *inbound) take(bytes int) (taken []byte) {
	taken, in.unread = in.unread[:bytes:bytes], in.unread[bytes:]
	return taken
}

// releaseIfEmpty may let others overwrite what has been taken.
func (in *inbound) releaseIfEmpty() {
	if len(in.unread) == 0 && in.room != nil {
		poolFor(len(*in.room)).Put(in.room)
		*in = inbound{}
	}
}
