package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A post that its sender repeats after a force has paid its limits once. But any sender can claim that of any post,
// so a leader lets each user off only what the limits allow in repeatsTime, and at least leastRepeats posts.
const (
	repeatsTime  = time.Minute
	leastRepeats = 16
)

// allowance is what a user has had of that in an epoch.
type allowance struct {
	epoch uint32
	spent time.Duration
}

// after returns the allowance with a repeat taken off, and whether it covers that.
func (a allowance) after(send *wire.Send, slowGap time.Duration, charges [4]charge) (_ allowance, covered bool) {
	if a.epoch != send.Epoch {
		a = allowance{epoch: send.Epoch}
	}
	cost := slowGap
	for _, c := range charges {
		if c.rate > 0 {
			cost = max(cost, time.Duration(c.cost/c.rate*float64(time.Second)))
		}
	}
	a.spent += min(cost, repeatsTime/leastRepeats)
	return a, a.spent <= repeatsTime
}
