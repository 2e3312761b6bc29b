package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A hint comes over the standby's link, so a peer that has none would find its bridge frozen two seconds later than the rest,
// and then still need a handshake. Its neighbours therefore pass the hint on, as a warning (journal/standbys.md).
// A warning only makes the peer ping its bridge, and goes further only if that stays silent. So a lie about a prompt bridge costs one ping.

// warningRest is how long a peer heeds no further warning.
const warningRest = 5 * time.Second

type warnings struct {
	heededAt time.Duration
	// unconfirmed is set while the primary has yet to answer the ping that a warning caused.
	unconfirmed bool
	// owed is for the neighbours.
	owed *wire.Beat
	// companyAt is when a neighbour last said that it does not hear its primary either.
	companyAt time.Duration
}

func (w *warnings) resting(now time.Duration) bool {
	return w.heededAt != 0 && now < w.heededAt+warningRest
}

// Warn takes a neighbour's word that a seat has fallen silent. With no signer, it only says that the neighbour is in doubt.
func (u *Uplink) Warn(now time.Duration, signer uint32) {
	if signer == 0 {
		u.warnings.companyAt = now
		return
	}
	if !u.Answering() || u.standby.welcomed || u.primary.signer() != signer || u.warnings.resting(now) {
		return
	}
	u.primary.hinted, u.warnings.heededAt, u.warnings.unconfirmed = now, now, true
	u.ping(now, &u.primary)
}

// TakeWarning returns what the neighbours are to be told, or nil.
func (u *Uplink) TakeWarning() (warning *wire.Beat) {
	warning, u.warnings.owed = u.warnings.owed, nil
	return warning
}

func (u *Uplink) warnNeighbours() {
	u.warnings.owed, u.warnings.unconfirmed = &wire.Beat{Silent: u.primary.signer()}, false
}

// shareDoubt follows a silence that no seat has explained.
func (u *Uplink) shareDoubt() {
	if !u.primary.hintedAt() {
		u.warnings.owed = &wire.Beat{}
	}
}

// hasCompany reports whether a neighbour has shared its doubt during the primary's silence. The peer's own links then work.
func (u *Uplink) hasCompany() bool { return u.warnings.companyAt > u.primary.heard }

// hintedAt reports whether the bridge has been called silent, and has said nothing since.
func (c *conn) hintedAt() bool { return c.hinted > c.heard }
