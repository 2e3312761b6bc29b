// Package feed carries channels between bridges. A bridge follows each channel once, by cursor,
// from one seat of its home, and exports only what its own seats have saved. So there is no echo
// to suppress. Neither end does IO.
package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	probeEvery = 200 * time.Millisecond
	// lateAfter is when the other seats are asked too, and staleAfter when peers are told.
	lateAfter  = 450 * time.Millisecond
	staleAfter = 900 * time.Millisecond
	// homingTime is how long a bridge stays with another seat before it returns to its own.
	homingTime = 5 * time.Second
	maxRTT     = 1200 * time.Millisecond
)

// Effects is what a reader asks of its driver.
type Effects interface {
	// Tell sends a frame to a bridge, which may be this one, if it can.
	Tell(bridge string, message wire.Message)
	// Deliver hands on a run that follows the channel's last, or else jumps ahead.
	Deliver(now time.Duration, channel string, run chain.Run)
	// Undo says that a channel's home no longer has all that was delivered. A jump follows.
	Undo(channel string)
	// Backlog is how far the bridge is behind in serving its peers a home's channels.
	Backlog(home uint32) time.Duration
}

// Counters count payloads that came over feeds.
type Counters struct {
	Received, Duplicates uint64
}

// Reader is a bridge's end of its feeds.
type Reader struct {
	Counters Counters

	name     string
	effects  Effects
	netmap   *netmap.Map
	homes    []home
	channels map[string]*cursor
	probeAt  time.Duration
	// clock is network time less the driver's.
	clock time.Duration
}

type cursor struct {
	channel     string
	home        uint32
	head        follow.Head
	fromEarlier bool
	// sent is where the source's last run ended.
	sent follow.Head
}

// home is the feed from one shard. Freshness is counted from when a probe was sent, and a seat
// answers only behind its data and with a live quorum. So a backlog, a cut-off seat or a deposed
// leader cannot pass for "nothing new".
type home struct {
	cursors ordered.Map[string, *cursor]
	// ahead are the cursors that are beyond what the source has sent, as they may be until its next Fresh.
	ahead ordered.Map[*cursor, *cursor]
	// source is the seat that feeds this bridge, or "" until one answers.
	source  string
	since   time.Duration
	freshAt time.Duration
	// trustedAt stands in for freshAt while a new seat's first runs are on their way. It is granted
	// once, so that a bridge that keeps changing seats is still called stale.
	trustedAt time.Duration
	rtt       time.Duration
	leader    string
	// clock is the home's group time less the driver's, or 0.
	clock time.Duration
}

// NewReader returns the feeds of the named bridge, which follow nothing yet.
func NewReader(name string, m *netmap.Map, effects Effects) *Reader {
	return &Reader{name: name, effects: effects, netmap: m, homes: make([]home, len(m.Shards)), channels: map[string]*cursor{}}
}

// SetMap takes a newer map.
func (r *Reader) SetMap(m *netmap.Map) {
	old := r.netmap
	r.netmap = m
	for shard := range uint32(len(r.homes)) {
		h := &r.homes[shard]
		if m.Shards[shard].Epoch != old.Shards[shard].Epoch {
			r.leaveSource(shard)
			for c := range h.cursors.All {
				c.head = follow.Head{}
			}
		}
		if !m.HasSeat(h.source, shard) {
			r.leaveSource(shard)
		}
		if !m.HasSeat(h.leader, shard) {
			h.leader = ""
		}
	}
}

func (r *Reader) leaveSource(shard uint32) {
	if h := &r.homes[shard]; h.source != "" {
		r.effects.Tell(h.source, &wire.Unfollow{Shard: shard})
		h.source = ""
	}
}

// Follow starts a channel's feed at its head or, for peers that have failed over, a few seconds back.
func (r *Reader) Follow(channel string, fromEarlier bool) {
	c := &cursor{channel: channel, home: r.netmap.Home(channel), fromEarlier: fromEarlier}
	r.channels[channel] = c
	r.homes[c.home].cursors.Put(channel, c)
	r.ask(c.home, []*cursor{c})
}

// Unfollow ends a channel's feed.
func (r *Reader) Unfollow(channel string) {
	shard := r.channels[channel].home
	h := &r.homes[shard]
	h.ahead.Delete(r.channels[channel])
	delete(r.channels, channel)
	if h.cursors.Delete(channel); h.source != "" {
		r.effects.Tell(h.source, &wire.Unfollow{Shard: shard, Channels: []string{channel}})
	}
}

func (r *Reader) ask(shard uint32, cursors []*cursor) {
	source := r.homes[shard].source
	if source == "" {
		return
	}
	for batch := range slices.Chunk(cursors, wire.MaxChannels) {
		request := &wire.Follow{Shard: shard, Epoch: r.netmap.Shards[shard].Epoch}
		for _, c := range batch {
			request.Wants = append(request.Wants, c.head.Want(c.channel, c.fromEarlier))
		}
		r.effects.Tell(source, request)
	}
}

// Run takes a run that a bridge sent, already parsed.
func (r *Reader) Run(now time.Duration, from, channel string, epoch uint32, run chain.Run) {
	r.Counters.Received += uint64(run.Len())
	fresh := 0
	if c := r.channels[channel]; c != nil && from == r.homes[c.home].source && epoch == r.netmap.Shards[c.home].Epoch {
		fresh = r.take(now, c, run)
	}
	r.Counters.Duplicates += uint64(run.Len() - fresh)
}

// take returns how many of the run's records were new.
func (r *Reader) take(now time.Duration, c *cursor, run chain.Run) int {
	ahead := &r.homes[c.home].ahead
	if c.sent = follow.HeadOf(run); c.sent.Seq < c.head.Seq {
		ahead.Put(c, c)
		return 0
	}
	ahead.Delete(c)
	switch c.head.Fit(run) {
	case follow.Old:
		return 0
	case follow.Fork:
		r.undo(c)
	}
	news := run.Since(c.head.Seq)
	c.head = c.sent
	r.effects.Deliver(now, c.channel, news)
	return news.Len()
}

func (r *Reader) undo(c *cursor) {
	c.head = follow.Head{}
	r.effects.Undo(c.channel)
}

// Fresh takes a seat's answer to a probe.
func (r *Reader) Fresh(now time.Duration, from string, fresh *wire.Fresh) {
	if !r.netmap.HasSeat(from, fresh.Shard) || fresh.Epoch != r.netmap.Shards[fresh.Shard].Epoch {
		return
	}
	h, asked := &r.homes[fresh.Shard], time.Duration(fresh.Echo)
	if asked >= h.freshAt {
		r.NoteLeader(fresh.Shard, fresh.Leader)
	}
	switch {
	case from == h.source && asked >= h.since:
		for c := range h.ahead.All {
			// The source has now sent all that a quorum has.
			r.undo(c)
			r.take(now, c, chain.At(c.sent.Seq, c.sent.Hash))
		}
		h.freshAt = max(h.freshAt, asked)
		h.rtt = min(now-asked, h.rtt+(now-asked)/16, maxRTT)
		if now-asked < lateAfter+h.rtt || h.clock == 0 {
			h.clock = time.Duration(fresh.TimeMs)*time.Millisecond - now
		}
		if r.clock == 0 {
			r.clock = h.clock
		}
	case from == h.source || asked <= max(h.freshAt, h.since) && h.source != "":
	case h.late(now) || from == r.name && now-h.since > homingTime:
		if r.leaveSource(fresh.Shard); h.freshAt >= h.since {
			h.trustedAt = asked
		}
		h.source, h.since, h.rtt = from, now, min(now-asked, maxRTT)
		h.ahead = ordered.Map[*cursor, *cursor]{}
		r.ask(fresh.Shard, h.cursors.Values())
		r.probe(now, fresh.Shard, from)
	}
}

func (h *home) answerTime() time.Duration { return h.rtt + h.rtt/4 }

func (h *home) late(now time.Duration) bool {
	return h.source == "" || now-max(h.freshAt, h.since) > lateAfter+h.answerTime()
}

// LinkDown says that the link to a bridge has ended, and with it all that was followed there.
func (r *Reader) LinkDown(now time.Duration, bridge string) {
	for shard := range uint32(len(r.homes)) {
		if h := &r.homes[shard]; h.source == bridge {
			h.source = ""
			r.probeHome(now, shard)
		}
	}
}

// Tick probes the homes.
func (r *Reader) Tick(now time.Duration) {
	if now < r.probeAt {
		return
	}
	paused := now-r.probeAt > lateAfter
	r.probeAt = now + probeEvery
	var clocks []time.Duration
	for shard := range uint32(len(r.homes)) {
		if paused {
			// The silence was this bridge's own, and what the source sent meanwhile waits to be read.
			r.homes[shard].since = now
		}
		r.probeHome(now, shard)
		if clock := r.homes[shard].clock; clock != 0 {
			clocks = append(clocks, clock)
		}
	}
	if slices.Sort(clocks); len(clocks) > 0 {
		r.clock = clocks[len(clocks)/2]
	}
}

// Deadline returns when Tick is next due.
func (r *Reader) Deadline() time.Duration { return r.probeAt }

func (r *Reader) probeHome(now time.Duration, shard uint32) {
	h := &r.homes[shard]
	for _, seat := range r.netmap.Shards[shard].Seats {
		if seat == h.source || seat == r.name || h.late(now) {
			r.probe(now, shard, seat)
		}
	}
}

func (r *Reader) probe(now time.Duration, shard uint32, seat string) {
	r.effects.Tell(seat, &wire.Probe{Shard: shard, Stamp: uint64(now), BacklogMs: uint32(max(r.effects.Backlog(shard), 0).Milliseconds())})
}

// Stale lists the homes of which there has been no news lately.
func (r *Reader) Stale(now time.Duration) (shards []uint32) {
	for shard := range uint32(len(r.homes)) {
		if h := &r.homes[shard]; now-max(h.freshAt, h.trustedAt) > staleAfter+h.answerTime() {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Lag returns the time since the bridge last provably had all that a home had saved.
func (r *Reader) Lag(now time.Duration, shard uint32) time.Duration {
	return now - r.homes[shard].freshAt
}

// KnowsTime reports whether any home has answered yet.
func (r *Reader) KnowsTime() bool { return r.clock != 0 }

// NetworkMs returns the median of the homes' group times, so that one bridge's wrong clock
// neither expires grants nor prolongs them.
func (r *Reader) NetworkMs(now time.Duration) int64 { return (now + r.clock).Milliseconds() }

// Source returns the seat from which a home is read, or "".
func (r *Reader) Source(shard uint32) string { return r.homes[shard].source }

// Leader returns a home's leader as last heard, or "".
func (r *Reader) Leader(shard uint32) string { return r.homes[shard].leader }

// Route returns the seat to which an attempt goes. known is the leader as the bridge's own seat
// knows it, or "", and hears reports whether a link to a seat is provably alive.
func (r *Reader) Route(shard uint32, known string, hedge bool, hears func(seat string) bool) string {
	h := &r.homes[shard]
	seat := cmp.Or(known, h.leader)
	if hedge || !hears(seat) {
		// The way to the leader may be what is broken. The feed's seat provably reaches it.
		seat = cmp.Or(h.source, seat)
	}
	if hears(seat) {
		return seat
	}
	// Any seat that answers knows of a new leader two round trips before its feed can tell.
	seats := r.netmap.Shards[shard].Seats[:]
	if i := slices.IndexFunc(seats, hears); i >= 0 {
		return seats[i]
	}
	return seat
}

// NoteLeader takes a seat's word on who leads.
func (r *Reader) NoteLeader(shard uint32, leader string) {
	if r.netmap.HasSeat(leader, shard) {
		r.homes[shard].leader = r.netmap.Named(leader).Name
	}
}
