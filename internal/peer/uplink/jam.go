package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A dial gets two seconds to connect, since a new one finds the end of a cut sooner. But peers that share a link or a
// host can keep its queue longer than that with their dials alone, and then none ever connects. So a lost peer's
// guest waits for longer. If that meets such a queue, the peer makes one patient dial at a time (journal/jammed-hosts.md).
const (
	// patientTime is the longest queue through which a peer can connect.
	patientTime = 12 * time.Second
	// jamTime is how long such a connection shows that there is no cut.
	jamTime = 20 * time.Second
)

// jam is when the peer takes its way to the bridges for full, and not for cut.
type jam struct{ from, until time.Duration }

// ConnectTime returns how long TCP may take for a dial, or zero for the usual time.
func (u *Uplink) ConnectTime(link wire.LinkID) time.Duration {
	if c := u.find(link); c != nil && c.patient {
		return patientTime
	}
	return 0
}

func (c *conn) awaitsLateAnswer() bool { return c.patient && !c.connected }

// timedFrom returns when a dial's time began. A patient one has it anew for each step.
func (c *conn) timedFrom() time.Duration {
	if c.patient {
		return max(c.opened, c.advancedAt)
	}
	return c.opened
}

// DialConnected follows TCP's handshake, with its round trip if the kernel has timed that. The dial's own time would
// not do, since a lost SYN makes that long too.
func (u *Uplink) DialConnected(now time.Duration, link wire.LinkID, roundTrip time.Duration) {
	c := u.find(link)
	if c == nil {
		return
	}
	switch {
	case roundTrip < hedgeTime:
		u.jam = jam{}
	case now < u.jam.until:
		u.jam.until = now + jamTime
	case roundTrip >= connectedTime:
		u.jam = jam{now, now + jamTime}
	}
	if c.connected, c.connectedAt = true, now; !u.Web || c.patient {
		c.advancedAt = now
	}
}

// notePromptStep ends a jam if a dial's next step follows TCP's at once. The kernel also times a handshake as long if
// only its answers were lost, since their repeats echo the first SYN's time.
func (u *Uplink) notePromptStep(now time.Duration, c *conn) {
	if c.connected && now-c.connectedAt < hedgeTime {
		u.jam = jam{}
	}
}

// jamTurnAt returns the earliest for a new dial.
func (u *Uplink) jamTurnAt() time.Duration {
	for _, c := range []*conn{&u.guest, &u.primary, &u.standby, &u.third} {
		if c.link != 0 && !c.welcomed && c.opened >= u.jam.from {
			return u.jam.until
		}
	}
	return 0
}
