// Package records carries a server's side of TLS 1.3 on, once crypto/tls has done the handshake. An idle tls.Conn
// keeps the buffers that its handshake has grown, which is a third of a link's memory. This keeps only the keys
// (journal/own-records.md).
package records

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/prefetch"
)

const (
	// mostIdleRecords may come in a row without any data.
	mostIdleRecords = 16
	// closeTime bounds the wait to say goodbye.
	closeTime = 5 * time.Second

	levelWarning, levelFatal = 1, 2

	alertCloseNotify  = 0
	alertUnexpected   = 10
	alertBadMAC       = 20
	alertOverflow     = 22
	alertDecode       = 50
	alertVersion      = 70
	alertInternal     = 80
	alertUserCanceled = 90
)

// keyUpdate is the only handshake message that a client may still send. A last byte of 1 asks for one in return.
var keyUpdate = [...]byte{24, 0, 0, 1, 0}

var sealingRooms = sync.Pool{New: func() any { return new([]byte) }}

// Conn is a connection past its handshake. Any goroutine may write, and one may read. A read that has timed out can be repeated.
type Conn struct {
	net.Conn

	// writing keeps records in the order of their numbers.
	writing  sync.Mutex
	writeErr error
	out      keys

	in      keys
	inbound inbound
	// data is the unread rest of the last record, in the inbound's memory.
	data    []byte
	readErr error
	// update is as much of a keyUpdate as has come.
	update      []byte
	idleRecords int
}

// Write passes all its records on at once.
func (c *Conn) Write(data []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if err := c.write(kindData, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// pooledBytes is more than any write but a burst's, whose room a busy pool would never let go of.
const pooledBytes = 2 << 20

// write needs the lock. Any error is final, since the other end may have missed a number.
func (c *Conn) write(kind byte, content []byte) error {
	room, _ := sealingRooms.Get().(*[]byte)
	if len(content) <= pooledBytes {
		defer sealingRooms.Put(room)
	}
	*room = (*room)[:0]
	for part := range slices.Chunk(content, plainBytes) {
		if c.writeErr == nil {
			*room, c.writeErr = c.out.seal(*room, kind, part)
		}
	}
	if c.writeErr == nil {
		_, c.writeErr = c.Conn.Write(*room)
	}
	return c.writeErr
}

// Prefetch asks for the memory that the next Write needs.
func (c *Conn) Prefetch() {
	if c.writing.TryLock() {
		prefetch.Behind(c.out.aead)
		c.writing.Unlock()
	}
}

// Close says goodbye, unless a write is waiting.
func (c *Conn) Close() error {
	if c.writing.TryLock() {
		_ = c.SetWriteDeadline(time.Now().Add(closeTime))
		c.writeErr = cmp.Or(c.write(kindAlert, []byte{levelWarning, alertCloseNotify}), net.ErrClosed)
		c.writing.Unlock()
	}
	return c.Conn.Close()
}

func (c *Conn) Read(p []byte) (int, error) {
	for len(c.data) == 0 && len(p) > 0 {
		if c.readErr != nil {
			return 0, c.readErr
		}
		if c.readErr = c.readRecord(); errors.Is(c.readErr, os.ErrDeadlineExceeded) {
			timeout := c.readErr
			c.readErr = nil
			return 0, timeout
		}
	}
	count := copy(p, c.data)
	if c.data = c.data[count:]; len(c.data) == 0 {
		c.data = nil
		c.inbound.releaseIfEmpty()
	}
	return count, nil
}

func (c *Conn) readRecord() error {
	if err := c.inbound.need(c.Conn, headerBytes); err != nil {
		return err
	}
	size := c.inbound.recordBytes()
	switch header := c.inbound.unread; {
	case header[1] != 3 || header[2] != 3:
		return c.refuse(alertVersion)
	case size > headerBytes+sealedBytes:
		return c.refuse(alertOverflow)
	case header[0] != kindData:
		return c.refuse(alertUnexpected)
	}
	if err := c.inbound.need(c.Conn, size); err != nil {
		return err
	}
	inner, err := c.in.open(c.inbound.take(size))
	if err != nil {
		return c.refuse(alertBadMAC)
	}
	if len(inner) > plainBytes+1 {
		return c.refuse(alertOverflow)
	}
	if inner = bytes.TrimRight(inner, "\x00"); len(inner) == 0 {
		return c.refuse(alertUnexpected)
	}
	return c.takeRecord(inner[len(inner)-1], inner[:len(inner)-1])
}

func (c *Conn) takeRecord(kind byte, content []byte) error {
	switch {
	case kind != kindHandshake && len(c.update) > 0:
		return c.refuse(alertUnexpected)
	case kind == kindData && len(content) > 0:
		c.data, c.idleRecords = content, 0
		return nil
	case kind == kindAlert && len(content) == 2 && content[1] == alertCloseNotify:
		return io.EOF
	case kind == kindAlert && len(content) == 2 && content[1] != alertUserCanceled:
		return fmt.Errorf("the other end has sent an alert: %w", tls.AlertError(content[1]))
	case kind == kindHandshake && len(content) > 0:
		return c.takeUpdate(content)
	case kind == kindData, kind == kindAlert && len(content) == 2:
		return c.countIdle()
	}
	return c.refuse(alertUnexpected)
}

func (c *Conn) countIdle() error {
	if c.idleRecords++; c.idleRecords > mostIdleRecords {
		return c.refuse(alertUnexpected)
	}
	return nil
}

// takeUpdate takes a part of a keyUpdate, which must end with its record (RFC 8446, sections 4.6.3 and 5.1).
func (c *Conn) takeUpdate(part []byte) error {
	const asks = len(keyUpdate) - 1
	c.update = append(c.update, part...)
	switch update := c.update; {
	case len(update) > len(keyUpdate) || !bytes.HasPrefix(keyUpdate[:], update[:min(len(update), asks)]):
		return c.refuse(alertUnexpected)
	case len(update) < len(keyUpdate):
		return nil
	case update[asks] > 1:
		return c.refuse(alertDecode)
	}
	if err := c.countIdle(); err != nil {
		return err
	}
	if c.update[asks] == 1 {
		c.writing.Lock()
		c.writeErr = cmp.Or(c.write(kindHandshake, keyUpdate[:]), c.out.update())
		c.writing.Unlock()
	}
	if c.update = nil; c.in.update() != nil {
		return c.refuse(alertInternal)
	}
	return nil
}

// refuse sends a fatal alert, after which nothing is written.
func (c *Conn) refuse(alert byte) error {
	refusal := fmt.Errorf("the other end has sent a bad record: %w", tls.AlertError(alert))
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeErr = cmp.Or(c.write(kindAlert, []byte{levelFatal, alert}), refusal)
	return refusal
}
