package admit

import (
	"math"
	"time"
)

// drain measures how fast the queue is being saved. That foretells a new send's wait, which the
// oldest send's age shows only when seconds of work have already been let in.
type drain struct {
	// perSecond is the bytes saved, decayed with a time constant of a second.
	perSecond float64
	at        time.Duration
}

func (d *drain) advance(now time.Duration) {
	d.perSecond, d.at = d.perSecond*math.Exp(-(now-d.at).Seconds()), now
}
