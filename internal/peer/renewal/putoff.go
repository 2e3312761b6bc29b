package renewal

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// putOffDenial has the backend asked before a denial is judged, since it may have changed its mind.
func (r *Renewal) putOffDenial(now time.Duration, d denial) {
	d.putOffAt = r.Moment(now)
	r.putOff.Put(d.channel, d)
	r.Consult(now, d.putOffAt)
}

// takeUpPutOff hands the review those denials for which the backend has had its turn.
func (r *Renewal) takeUpPutOff(now time.Duration) {
	for d := range r.putOff.All {
		if r.Consult(now, d.putOffAt) {
			r.putOff.Delete(d.channel)
			r.unseen = append(r.unseen, d)
		}
	}
}

// putOffUntil returns when the first of them has waited long enough, or Never.
func (r *Renewal) putOffUntil() time.Duration {
	until := wire.Never
	for d := range r.putOff.All {
		until = min(until, d.putOffAt.WaitEnd())
	}
	return until
}
