package link

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// An attempt may be saved only soon after it was made, and a large one can take a narrow link longer than that. So the
// end that reads keeps the payloads that were slow to come, and a repeat leaves its payload out (journal/kept-payloads.md).
const (
	// slowFrameTime is how long a frame takes to arrive before payloads are kept, and keepTime for how long they then are.
	slowFrameTime, keepTime = 2 * time.Second, 30 * time.Second
	keptPayloads            = 4
	leastKeptPayload        = 8 << 10
	// mostRepeats bounds the work that small frames can cause.
	mostRepeats = 64
)

// payloadName is what the attempts with one payload share. A salt's stem is a hash of the payload.
type payloadName struct{ channel, user, key, stem string }

func nameOfPayload(send *wire.Content) payloadName {
	stem := send.Salt[:min(len(send.Salt), chain.StemBytes)]
	return payloadName{strings.Clone(send.Channel), strings.Clone(send.User), strings.Clone(send.Key), string(stem)}
}

func isWorthKeeping(send *wire.Send) bool {
	bytes := len(send.GetContent().GetPayload())
	// A bridge passes on no answer about a payload, so what it forwards goes whole.
	return bytes >= leastKeptPayload && bytes <= chain.MaxPayloadBytes && send.Route == 0 && send.Via == 0
}

// crossed has the last large payloads that have gone one way over a link.
type crossed struct {
	payloads []*crossedPayload
	// keptUntil is when the end that reads forgets them.
	keptUntil time.Time
}

type crossedPayload struct {
	payloadName
	// lastAttempt is for the end that writes, and the rest for the end that reads.
	lastAttempt uint64
	bytes       []byte
	repeats     int
}

func (c *crossed) kept() bool { return time.Now().Before(c.keptUntil) }

func (c *crossed) find(name payloadName) *crossedPayload {
	if at := slices.IndexFunc(c.payloads, func(p *crossedPayload) bool { return p.payloadName == name }); at >= 0 {
		return c.payloads[at]
	}
	return nil
}

func (c *crossed) add(payload *crossedPayload) {
	c.payloads = append(slices.DeleteFunc(c.payloads, func(p *crossedPayload) bool { return p.payloadName == payload.payloadName }), payload)
	c.payloads = slices.Delete(c.payloads, 0, max(len(c.payloads)-keptPayloads, 0))
}

// shorten returns a large send without its payload, if the other end has kept that.
func (l *Link) shorten(send *wire.Send) *wire.Send {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.written == nil {
		l.written = new(crossed)
	}
	name := nameOfPayload(send.Content)
	payload := l.written.find(name)
	if payload == nil || !l.written.kept() {
		l.written.add(&crossedPayload{payloadName: name})
		return send
	}
	payload.lastAttempt = send.Attempt
	short := proto.CloneOf(send)
	short.SamePayload, short.Content.Payload = true, nil
	return short
}

// noteKept takes the other end's words about what it keeps.
func (l *Link) noteKept(frame *wire.Frame) {
	keeps, ack := frame.GetProgress().GetKeeps(), frame.GetAck()
	if !keeps && !ack.GetPayloadGone() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w := l.written; w != nil && keeps {
		w.keptUntil = time.Now().Add(keepTime)
	} else if w != nil {
		w.payloads = slices.DeleteFunc(w.payloads, func(p *crossedPayload) bool { return p.lastAttempt == ack.Attempt })
	}
}

// keepPayloads is for the goroutine that reads, as is restorePayload.
func (l *Link) keepPayloads() {
	if l.arrived == nil {
		l.arrived = new(crossed)
	}
	l.arrived.keptUntil = time.Now().Add(keepTime)
}

// restorePayload keeps a send's payload, or puts back one that it has left out. If that is gone, it answers the send.
func (l *Link) restorePayload(send *wire.Send) (whole bool) {
	if l.arrived != nil && !l.arrived.kept() {
		l.arrived = nil
	}
	if !send.GetSamePayload() {
		if l.arrived != nil && isWorthKeeping(send) {
			l.arrived.add(&crossedPayload{payloadName: nameOfPayload(send.Content), bytes: slices.Clone(send.Content.Payload)})
		}
		return true
	}
	if l.arrived != nil {
		if payload := l.arrived.find(nameOfPayload(send.Content)); payload != nil && payload.repeats < mostRepeats {
			payload.repeats++
			send.SamePayload, send.Content.Payload = false, slices.Clone(payload.bytes)
			l.frameBytes += len(payload.bytes)
			return true
		}
	}
	l.Send(&wire.Ack{Attempt: send.Attempt, PayloadGone: true, Problem: wire.Problemf(wire.Code_CODE_EXPIRED, "the payload is no longer kept")})
	return false
}
