package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gobwas/ws"
)

const (
	// messageBytes bounds a WebSocket message, of which a browser sees nothing until it is whole.
	messageBytes = 8 << 10
	// A ping is left unanswered while pongBacklogBytes wait to be read.
	pongBacklogBytes = strayBytes / 2
)

var errTextMessage = errors.New("a link takes only binary messages")

// messageRoom is where a message is put together. No link keeps one between writes.
type messageRoom struct {
	bytes.Buffer
	header [ws.MaxHeaderSize]byte
}

var messageRooms = sync.Pool{New: func() any { return new(messageRoom) }}

// webFrames is a stream of bytes over one end of a WebSocket. It has no buffer, so the length that
// the other end claims for a message costs nothing.
type webFrames struct {
	// below takes each Write whole, from any goroutine.
	below  io.ReadWriter
	socket *socket
	side   ws.State
	// closing is set once a Close frame has left, which nothing may follow.
	closing atomic.Bool

	// The reader alone uses the rest. It has had taken bytes of the current data frame, and left are to come.
	taken, left int64
	mask        [4]byte
	state       ws.State
	header      [ws.MaxHeaderSize]byte
	ended       error
}

func newWebFrames(below io.ReadWriter, socket *socket, side ws.State) *webFrames {
	return &webFrames{below: below, socket: socket, side: side, state: side}
}

func (w *webFrames) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, messageBytes) {
		if err := w.send(ws.OpBinary, part); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (w *webFrames) send(code ws.OpCode, payload []byte) error {
	if w.closing.Load() || code == ws.OpClose && w.closing.Swap(true) {
		return nil
	}
	header := ws.Header{Fin: true, OpCode: code, Length: int64(len(payload)), Masked: w.side.ClientSide()}
	room, _ := messageRooms.Get().(*messageRoom)
	defer messageRooms.Put(room)
	if room.Reset(); header.Masked {
		_, _ = rand.Read(room.header[:len(header.Mask)])
		copy(header.Mask[:], room.header[:])
	}
	if err := ws.WriteHeaderBuffer(room, header, room.header[:]); err != nil {
		return err
	}
	if room.Write(payload); header.Masked {
		ws.Cipher(room.Bytes()[room.Len()-len(payload):], header.Mask, 0)
	}
	_, err := w.below.Write(room.Bytes())
	return err
}

func (w *webFrames) Read(p []byte) (int, error) {
	for w.left == 0 && w.ended == nil {
		w.ended = w.nextFrame()
	}
	if w.ended != nil {
		return 0, w.ended
	}
	count, err := w.below.Read(p[:min(int64(len(p)), w.left)])
	if w.side.ServerSide() {
		ws.Cipher(p[:count], w.mask, int(w.taken%int64(len(w.mask))))
	}
	w.taken, w.left = w.taken+int64(count), w.left-int64(count)
	return count, err
}

// nextFrame reads a data frame's header, or all of a control frame.
func (w *webFrames) nextFrame() error {
	header, err := ws.ReadHeaderBuffer(w.below, w.header[:])
	if err != nil {
		return err
	}
	switch err := ws.CheckHeader(header, w.state); {
	case err != nil:
		return w.refuse(ws.StatusProtocolError, err)
	case header.OpCode == ws.OpText:
		return w.refuse(ws.StatusUnsupportedData, errTextMessage)
	case header.OpCode.IsControl():
		return w.control(header)
	}
	w.taken, w.left, w.mask, w.state = 0, header.Length, header.Mask, w.side
	if !header.Fin {
		w.state |= ws.StateFragmented
	}
	return nil
}

func (w *webFrames) control(header ws.Header) error {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(w.below, payload); err != nil {
		return err
	}
	ws.Cipher(payload, header.Mask, 0)
	if w.socket.frameBytes == 0 {
		// A proxy's pings are not the slow start of a frame.
		w.socket.trickle.whole()
	}
	switch {
	case header.OpCode == ws.OpClose:
		return w.answerClose(payload)
	case header.OpCode == ws.OpPing && w.socket.backlog() < pongBacklogBytes:
		return w.send(ws.OpPong, payload)
	}
	return nil
}

func (w *webFrames) answerClose(payload []byte) error {
	if err := ws.CheckCloseFrameData(ws.ParseCloseFrameData(payload)); len(payload) > 0 && err != nil {
		return w.refuse(ws.StatusProtocolError, err)
	}
	_ = w.send(ws.OpClose, payload)
	return io.EOF
}

// closeWebSocket follows a goodbye, or a browser would report an abnormal closure.
func (l *Link) closeWebSocket() {
	if frames, ok := l.stream.(*webFrames); ok {
		_ = frames.send(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, ""))
	}
}

func (w *webFrames) refuse(status ws.StatusCode, reason error) error {
	_ = w.send(ws.OpClose, ws.NewCloseFrameBody(status, reason.Error()))
	return reason
}
