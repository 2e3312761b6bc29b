package uplink

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Where bridges have split, the primary and the standby can each lack a home that the other has. No move helps then,
// so the peer keeps both, and the standby lends it those homes' channels (journal/bugs/K33.md).

// Lender returns the standby and the homes whose channels are to come from there.
func (u *Uplink) Lender() (wire.LinkID, []uint32) { return u.standby.link, u.standby.lends }

// LenderAnswers is false once the standby has left a ping waiting. It gets one at each beat of a stale primary.
func (u *Uplink) LenderAnswers(now time.Duration) bool { return now < u.overdueAt(&u.standby) }

// split reports whether the standby lacks a joined channel's home that the primary has.
func (u *Uplink) split() bool {
	return slices.ContainsFunc(u.standby.lacks, u.primary.has)
}

// straddles reports whether each bridge has a home that the other lacks. Reads and sends can use both, so a move for
// their sake would only give up the way to one side.
func (u *Uplink) straddles() bool {
	return u.primary.lacksMoreThan(&u.standby) && u.standby.lacksMoreThan(&u.primary)
}

func (c *conn) lacksMoreThan(other *conn) bool {
	return slices.ContainsFunc(c.allStale, func(home uint32) bool { return !slices.Contains(other.allStale, home) })
}

func (u *Uplink) bothLackAHome() bool {
	return slices.ContainsFunc(u.standby.lacks, func(home uint32) bool { return !u.primary.has(home) })
}

func (c *conn) has(home uint32) bool { return !slices.Contains(c.lacks, home) }

// reviewLoan follows a beat. Only the standby's own word begins a loan, which lasts until the primary has the home again.
func (u *Uplink) reviewLoan(from *conn) {
	standby := &u.standby
	if from == standby && u.primary.staleForChannels && u.split() {
		for _, home := range u.primary.lacks {
			if standby.has(home) && !slices.Contains(standby.lends, home) {
				standby.lends = append(standby.lends, home)
			}
		}
	}
	standby.lends = slices.DeleteFunc(standby.lends, u.primary.has)
}
