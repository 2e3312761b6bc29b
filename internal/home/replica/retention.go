package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	century = 100 * 365 * 24 * 3600
	// keepsAll is what an envelope says of a map without retention.
	keepsAll = -1
)

// longestRetention is the longest in the maps of this seat and those in touch. These differ while a change
// is on its way, and every seat deletes by the leader's cutoff.
func (ps *peers) longestRetention(own time.Duration) time.Duration {
	if own == 0 {
		return 0
	}
	var longest int64
	inTouch := false
	for _, seat := range ps.others() {
		if p := ps.of[seat]; p.last != nil && ps.pace.ticks-p.heardAt < quorumTicks {
			if longest, inTouch = max(longest, p.last.RetentionSeconds), true; p.last.RetentionSeconds == keepsAll {
				longest = century
			}
		}
	}
	if !inTouch {
		longest = century
	}
	return max(own, time.Duration(min(longest, century))*time.Second)
}

// agreedRetentions returns the channels' own, if the seats in touch have the same in their maps and there is such a seat.
func (ps *peers) agreedRetentions(own Layout, progress *savepb.Progress) (agreed netmap.Retentions) {
	if len(own.Own) == 0 || progress.Level < feature.OwnRetention {
		return nil
	}
	for _, seat := range ps.others() {
		if p := ps.of[seat]; p.last != nil && ps.pace.ticks-p.heardAt < quorumTicks {
			if agreed = own.Own; p.last.Retentions != own.OwnDigest {
				return nil
			}
		}
	}
	return agreed
}

// ShortestRetention is that of any channel, or 0.
func (l Layout) ShortestRetention() time.Duration {
	shortest := l.Retention
	for _, r := range l.Own {
		shortest = min(shortest, durationOf(r))
	}
	return shortest
}

func durationOf(r netmap.Retention) time.Duration {
	return time.Duration(min(r.Seconds, century)) * time.Second
}

// ownCutoffs takes the cutoff for each length of time.
func ownCutoffs(all netmap.Retentions, cutoffFor func(keep chain.Stamp) chain.Stamp) (cutoff expiry.Cutoff) {
	for _, r := range all {
		if stamp := cutoffFor(span(durationOf(r))); stamp > 0 {
			cutoff.Own = cutoff.Own.With(r.Scope, stamp)
		}
	}
	return cutoff
}

// CutoffAt is what the layout's retentions account for by one clock.
func (l Layout) CutoffAt(now time.Time) expiry.Cutoff {
	before := func(keep chain.Stamp) chain.Stamp { return chain.StampAt(now) - min(keep, chain.StampAt(now)) }
	cutoff := ownCutoffs(l.Own, before)
	if l.Retention > 0 {
		cutoff.All = before(span(l.Retention))
	}
	return cutoff
}

// aging is the time that retention goes by. Whatever the wall clocks do, no message expires early:
// its stamp is never behind aged, and aged never runs faster than the monotonic clocks of the leader and one follower.
//
// So a sleep, an outage or a step of the clocks leaves aged behind. It makes that up in one leap, once
// the messages from before have had their whole time, since the later ones are all stamped that far ahead of it.
type aging struct {
	// logged is what aged was in the last entry that this seat applied.
	aged, logged chain.Stamp
	// lag is the least that aged has been behind since it was lagSince.
	lag, lagSince chain.Stamp
	// dating is set on a leader that has dated an entry, and so is ahead of the log.
	dating bool
	// heard is what aged was in the leader's last envelope.
	heard chain.Stamp
}

func (a *aging) tell(e *savepb.Envelope) {
	if a.dating {
		e.Aged, e.Lag, e.LagSince = uint64(a.aged), uint64(a.lag), uint64(a.lagSince)
	}
}

// told takes the leader's word, since the last entry may be half a minute old when it is applied.
func (a *aging) told(e *savepb.Envelope) {
	if a.heard = chain.Stamp(e.Aged); a.heard != 0 {
		a.aged, a.lag, a.lagSince = a.heard, chain.Stamp(e.Lag), chain.Stamp(e.LagSince)
	}
}

// passed also puts aged back, since the leader's may have run more slowly than this seat's.
func (a *aging) passed(progress *savepb.Progress) {
	if a.dating || chain.Stamp(progress.Aged) < a.heard {
		return
	}
	if logged := chain.Stamp(progress.Aged); logged != a.logged {
		a.aged, a.logged = logged, logged
	}
	a.lag, a.lagSince = chain.Stamp(progress.Lag), chain.Stamp(progress.LagSince)
}

// prepareAging gives aged a start where the log has none. Only a seat that has run without retention
// takes that from its clocks, since at a start they may be wrong.
func (c *clock) prepareAging(progress *savepb.Progress, retention time.Duration) {
	if retention == 0 {
		c.aging = aging{aged: min(c.now, c.trusted)}
	} else if c.aged == 0 {
		c.aged = chain.Stamp(progress.Stamp)
	}
}

// present is the earlier of group time and the trusted time.
func (c *clock) present() chain.Stamp { return min(c.now, cmp.Or(c.trusted, c.now)) }

// restrainAge takes back up to half of the step by which aged has just gone on, if it is ahead.
func (c *clock) restrainAge(step chain.Stamp) {
	if c.aged > c.present() {
		c.aged = max(c.present(), c.aged-step/2)
	}
}

func (c *clock) makeUpLag(keep chain.Stamp) {
	behind := c.present() - min(c.aged, c.present())
	switch c.lag = min(c.lag, behind); {
	case c.lag <= span(agreement):
		c.lag, c.lagSince = behind, c.aged
	case c.aged >= c.lagSince+keep:
		c.aged += c.lag
		c.lag, c.lagSince = behind-c.lag, c.aged
	}
}

// date gives an entry its times.
func (c *clock) date(batch *savepb.Batch, layout Layout, retention time.Duration, own netmap.Retentions) {
	batch.Stamp = uint64(c.now)
	keep := span(retention)
	if keep == 0 {
		return
	}
	// It has no start only while the log is empty.
	c.aged, c.dating = cmp.Or(c.aged, min(c.now, c.trusted)), true
	longest := keep
	if len(own) > 0 && layout.Retention == century*time.Second {
		longest = span(durationOf(slices.MaxFunc(own, func(a, b netmap.Retention) int { return cmp.Compare(a.Seconds, b.Seconds) })))
	}
	c.makeUpLag(longest)
	batch.Aged, batch.Lag, batch.LagSince, batch.SlowSince = uint64(c.aged), uint64(c.lag), uint64(c.lagSince), uint64(c.slowSince)
	batch.Cutoff, batch.OwnCutoffs = uint64(c.cutoffFor(keep)), ownCutoffs(own, c.cutoffFor).Bytes()
}

func (c *clock) cutoffFor(keep chain.Stamp) chain.Stamp {
	if c.slowSince != 0 && c.now >= c.slowSince+keep/2 {
		// These messages are stamped ahead of any true time. Half as much group time has passed as real.
		return c.now - keep/2
	}
	aged := c.aged
	if c.lag > span(agreement) && aged >= c.lagSince+keep {
		// A shorter retention need not wait for the longest to make the lag up.
		aged += c.lag
	}
	reached := min(aged, c.present(), c.seconded)
	return reached - min(keep, reached)
}
