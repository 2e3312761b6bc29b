package sim

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A write is a segment and its acknowledgment. TCP and TLS take handshakeSegments before the first.
const writeSegments, handshakeSegments = 2, 5

// write is the frames that one end of a link sends at one instant.
type write struct {
	link wire.LinkID
	at   time.Duration
}

func (f *Figures) addHandshake() {
	f.Handshakes, f.Segments = f.Handshakes+1, f.Segments+handshakeSegments
}

// countSegments counts a write by its first frame. It leaves out what a peer that stayed where it was would cost too.
func (p *peer) countSegments(over *end, last *write, message wire.Message) {
	this := write{over.id, p.region.now}
	if !over.far.host.isBridge || *last == this {
		return
	}
	*last = this
	switch m := message.(type) {
	case *wire.Run, *wire.Send, *wire.Ack:
		return
	case *wire.Beat:
		if m.Echo == 0 && m.Silent == 0 {
			return
		}
	}
	p.region.count().Segments += writeSegments
}
