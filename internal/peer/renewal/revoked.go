package renewal

import (
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// dateStep is long enough for a backend that dates its grants by a clock to give a later iat.
const dateStep = 1100 * time.Millisecond

// dating holds the backend's dates against the last revocation that a bridge has told of.
//
// A backend that goes on granting gives void grants too, until its clock has passed the revocation. It is
// known by its dates, which move. Only one whose date stands still has said no (journal/revocations.md).
type dating struct {
	ban *wire.Ban
	// issuedMs is the iat of the backend's latest grant, and firstAt when it first gave that date.
	issuedMs int64
	firstAt  time.Duration
	// still is whether it gave the same to a call that began dateStep later.
	still bool
}

func (d *dating) note(askedAt, now time.Duration, issuedMs, networkMs int64) {
	if issuedMs != d.issuedMs {
		d.issuedMs, d.firstAt = issuedMs, now
	}
	d.still = askedAt >= d.firstAt+dateStep
	if untilMs := d.ban.GetUntilMs(); untilMs != 0 && untilMs <= networkMs {
		d.ban = nil
	}
}

// Trust forgets a pending revocation whose issuer is not among those.
func (d *dating) Trust(issuers []identity.Key) {
	if !access.Counts(d.ban, issuers) {
		d.ban = nil
	}
}

// ForgetBan is for a peer that has become another user's.
func (d *dating) ForgetBan() { d.ban = nil }

// Revoked reports whether the latest grant is known to be void, in one channel or in all.
func (d *dating) Revoked() bool { return d.ban != nil && access.Reaches(d.ban, d.issuedMs) }

// RevokedIn is Revoked for a channel. For "" it reports whether the grant is void in all.
func (d *dating) RevokedIn(channel string) bool {
	return d.Revoked() && access.HoldsIn(d.ban, channel)
}

// premature reports whether the latest grant is void only because it was asked for too soon, as far as its date shows.
func (d *dating) premature() bool {
	return d.Revoked() && !d.still && d.ban.ThroughMs-d.issuedMs <= 2*access.IssuerSkew.Milliseconds()
}

// Replacing reports whether a revoked grant is on its way to being replaced, so that its denial says nothing yet.
func (r *Renewal) Replacing() bool {
	return r.premature() || r.ban != nil && !r.rejected && r.appealing()
}

// BeingAnswered is Replacing, unless the backend's latest call has failed.
func (r *Renewal) BeingAnswered() bool { return r.Replacing() && r.lastGranted == r.lastEnded }

// VoidFor returns about how long a backend that goes on granting will give void grants, or 0.
func (d *dating) VoidFor() time.Duration {
	if !d.premature() {
		return 0
	}
	return time.Duration(d.ban.ThroughMs-d.issuedMs)*time.Millisecond + time.Second
}
