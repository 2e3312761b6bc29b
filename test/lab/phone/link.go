package phone

import (
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// oldNews is more than all the slack that a beat may have. After one that late, the bridge is pinged, to show that it is still there.
const oldNews = 1900 * time.Millisecond

// target is where to dial. One from the config has no key, and serves only to fetch the map.
type target struct {
	name, url string
	key       identity.Key
}

func (t target) isGuest() bool { return t.key == identity.Key{} }

// link is one connection to a bridge, from its dial on.
type link struct {
	target
	id     wire.LinkID
	socket *socket
	// shortcut is set if it was dialled at the senders' port.
	shortcut bool
	// proved is set once the bridge has answered the dial with its challenge.
	proved, welcomed, closed bool
	// urgent and hadPass are of its Hello.
	urgent, hadPass bool

	dialledAt, heardAt, pingedAt, spokeAt time.Duration
	// quiet is how rare its pings ask beats to be, and beatTime how long after the last frame the next beat is due.
	quiet, beatTime time.Duration
	// askedAt is when the oldest unanswered ping left, or never, and flowedAt when a page or part of a frame last came.
	askedAt, flowedAt time.Duration
	// rtt is the least round trip of a ping, or a guess until one is answered.
	rtt, leastRTT time.Duration
	lagMs         uint32
	// proofAskedAt is set until the answer to that ping shows that the bridge has outlived a silence.
	proofAskedAt time.Duration
}

func (l *link) isWelcomed() bool { return l != nil && l.welcomed }

func (l *link) isOpenShortcut() bool { return l.shortcut && !l.proved }

func (l *link) welcomer() string {
	if l.isWelcomed() {
		return l.name
	}
	return ""
}

func (l *link) send(message wire.Message) {
	if l != nil && !l.closed {
		l.socket.send(message)
	}
}

func (l *link) ping(now time.Duration) {
	l.speak(now, uint64(now.Milliseconds())+1)
	l.pingedAt, l.askedAt = now, min(l.askedAt, now)
}

func (l *link) speak(now time.Duration, stamp uint64) {
	l.send(&wire.Ping{Stamp: stamp, LagMs: l.lagMs, QuietMs: uint32(l.quiet.Milliseconds())})
	l.spokeAt, l.lagMs = now, 0
}

func (l *link) askForProof(now time.Duration) {
	l.ping(now)
	l.proofAskedAt = now
}

// backlogged reports whether what comes may have been held up by a cut.
func (l *link) backlogged() bool { return l.proofAskedAt != 0 }

func pingedAt(echo uint64) time.Duration { return time.Duration(echo) * time.Millisecond }

func (l *link) takeEcho(now time.Duration, echo uint64) {
	l.leastRTT = min(l.leastRTT, max(now-pingedAt(echo), time.Millisecond))
	l.rtt, l.askedAt = l.leastRTT, never
	if pingedAt(echo) >= l.proofAskedAt {
		l.proofAskedAt = 0
	}
}

// noteLag keeps a live message's age for the next ping. One from before the link was missed, and is not late.
func (l *link) noteLag(now time.Duration, ageMs int64) {
	if ageMs <= (now - l.dialledAt).Milliseconds() {
		l.lagMs = max(l.lagMs, uint32(max(ageMs, 1)))
	}
}
