package watching

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// In a split, the standby tells the heads of the channels that have stalled at the primary. A channel heeds one link
// at a time, and goes from one to the other as in a failover (journal/bugs/split-stalls-watches.md).

type loan uint8

const (
	unlent loan = iota
	lent
	// unlendable is for a channel that the lender has ended. Only the primary can deny it.
	unlendable
)

// Borrow has a lender serve the stalled channels of some homes, and no others.
func (l *List) Borrow(lender wire.LinkID, homes []uint32) {
	if l.lender == 0 && len(homes) == 0 || l.link == 0 {
		return
	}
	var back, borrowed []*channel
	for c := range l.channels.All {
		switch wanted := slices.Contains(homes, l.netmap.Home(c.name)); {
		case c.loan == lent && (!wanted || lender != l.lender):
			back = append(back, c)
		case c.loan == unlent && wanted && c.stall != nil:
			borrowed = append(borrowed, c)
		case !wanted:
			c.loan = unlent
		}
	}
	l.dropAt(l.lender, back)
	l.move(back, unlent)
	if l.lender = lender; len(homes) == 0 {
		l.lender = 0
	}
	l.move(borrowed, lent)
}

func (l *List) move(channels []*channel, to loan) {
	for _, c := range channels {
		// What is still on its way may be older than the head from the other link.
		c.loan, c.firstSerial = to, l.serial+1
	}
	l.ask(channels)
}

// ReceiveLent takes news from the standby.
func (l *List) ReceiveLent(now time.Duration, link wire.LinkID, news *wire.Watched) {
	if link == l.lender {
		l.take(now, news, true)
	}
}
