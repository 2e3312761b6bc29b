package check

import (
	"slices"

	"github.com/shardline/shardline/test/audit/record"
)

// reader is what an app holds that obeys a stream's events.
type reader struct {
	*record.Stream
	// began is when the first connection that became ready was asked for, and connected whether this one has.
	began     record.Time
	connected bool
	// asked is when this connection was asked for, and via the peer.
	asked record.Time
	via   string
	place map[string]uint64
	// unplaced has the channels that were stalled at firstReady, and have had no cursor since.
	unplaced   map[string]bool
	firstReady *record.Event
	held       map[string][]*saved
	// had is the posts that it got or started after. It outlasts a reset, after which any may come under a new ID.
	had map[*record.Post]bool
	// takenBack is the messages that a reset has had it discard.
	takenBack map[*saved]bool
}

func (c *checker) checkStream(stream *record.Stream) {
	r := &reader{
		Stream: stream, place: map[string]uint64{}, held: map[string][]*saved{}, had: map[*record.Post]bool{}, takenBack: map[*saved]bool{},
		unplaced: map[string]bool{},
	}
	events := c.Events[stream.Name]
	for _, e := range events {
		switch e.Kind {
		case record.EventReady:
			c.takeReady(r, e)
		case record.EventResumed:
			if r.unplaced[e.Channel] {
				c.takeStart(r, e, e.Channel, e.Seq)
			}
		case record.EventStalled:
			c.checkStalled(r, e)
		case record.EventMessage:
			c.takeMessage(r, e)
		case record.EventReset:
			c.takeReset(r, e)
		case record.EventExpired:
			c.takeExpiry(r, e)
		case record.EventGap:
			c.takeGap(r, e)
		case record.EventDenied:
			if !c.mayDeny(r.via, e.At) && !c.dozedThroughLapse(r, e.At) {
				c.breach(Available, "%s on %s was denied %s at %v, which no lapse of its grant allows", r.Name, r.via, e.Channel, e.At)
			}
		case record.EventStored:
			if e.Seq > r.place[e.Channel] {
				c.breach(ExactlyOnce, "%s had stored %s up to #%d at %v, and was given only #%d", r.Name, e.Channel, e.Seq, e.At, r.place[e.Channel])
			}
			r.place[e.Channel], r.held[e.Channel] = e.Seq, r.held[e.Channel][:r.upTo(e.Channel, e.Seq)]
		case record.EventCaughtUp:
			if !slices.ContainsFunc(c.channel(e.Channel).during(r.asked, e.At), func(l *log) bool {
				return r.place[e.Channel] >= l.ackedBefore(r.asked.Add(-c.slack))
			}) {
				c.breach(Position, "%s was told at %v that %s was caught up at #%d, short of its head", r.Name, e.At, e.Channel, r.place[e.Channel])
			}
		case record.EventClosed:
			c.checkClose(r, e)
			r.connected = false
		case record.EventEnd:
			c.takeEnd(r, e)
		}
	}
	if len(events) == 0 || events[len(events)-1].Kind != record.EventEnd {
		c.breach(Evidence, "the record of %s has no end", r.Name)
	}
	if r.Peer != "" && !r.Tail {
		c.checkStatus(r, events)
		c.checkRecoveries(r, events)
		c.checkReturns(r, events)
		c.checkDenials(r, events)
	}
}

// upTo returns how many of the messages that the reader holds have at most a seq.
func (r *reader) upTo(channel string, seq uint64) int {
	count := len(r.held[channel])
	for count > 0 && r.held[channel][count-1].Seq > seq {
		count--
	}
	return count
}

func (c *checker) takeReady(r *reader, e *record.Event) {
	r.connected, r.asked, r.via = true, e.Asked, e.Peer
	c.checkRead("the stream "+r.Name, record.Call{Peer: e.Peer, Began: e.Asked, Ended: e.At, Outcome: record.OK}, record.OK, r.Channels...)
	first := r.began == 0
	if first {
		r.began, r.firstReady = e.Asked, e
	}
	for _, name := range r.Channels {
		switch {
		case slices.Contains(e.Unplaced, name) && (first || r.unplaced[name]):
			if r.unplaced[name] = true; !c.touches(record.Call{Began: e.Asked, Ended: e.At}, c.excuses(e.Peer, name)) {
				c.breach(Available, "%s was given no place in %s at %v, which was not stalled", r.Name, name, e.At)
			}
		case first || r.unplaced[name]:
			c.takeStart(r, e, name, e.Cursors[name])
		}
	}
}

// checkStalled wants the excuse that a failed call would need. A steady reader is held to its deadlines instead.
func (c *checker) checkStalled(r *reader, e *record.Event) {
	excuses := slices.Concat(c.excuses(r.via, e.Channel), c.windows(record.Overload, e.Channel))
	if r.Peer == "" && !c.touches(record.Call{Began: r.asked, Ended: e.At}, excuses) {
		c.breach(Available, "%s was told at %v that %s was stalled, which it was not", r.Name, e.At, e.Channel)
	}
}

// takeStart judges where a stream starts in a channel by its first request, however late the event that says so.
func (c *checker) takeStart(r *reader, e *record.Event, name string, seq uint64) {
	ready, logs := *r.firstReady, c.channel(name).during(r.began, e.At)
	if r.unplaced[name] {
		call := record.Call{Began: ready.Asked, Ended: ready.At}
		for _, stall := range c.windows(record.Stall, name) {
			if c.touches(call, []*record.Window{stall}) {
				ready.Asked = min(ready.Asked, stall.From)
			}
		}
		ready.Asked = ready.Asked.Add(-record.StalledLead - clockError)
	}
	r.place[name], r.unplaced[name] = seq, false
	for _, skipped := range logs[0].messages[:logs[0].above(seq)] {
		r.had[skipped.post] = true
	}
	if !slices.ContainsFunc(logs, func(l *log) bool { return c.mayStart(r, &ready, l, seq) }) {
		c.breach(Position, "%s asked at %v for %s (after %q, last %d), and started after #%d", r.Name, r.began, name, r.After, r.Last, seq)
	}
}

// mayStart reports whether a stream that asked for its position may start after seq.
func (c *checker) mayStart(r *reader, ready *record.Event, l *log, seq uint64) bool {
	switch r.After {
	case "start":
		return seq == 0
	case "":
		head := l.at(seq + uint64(r.Last))
		sent := seq == 0 || head != nil && head.post != nil && head.post.Attempts[0].Began <= ready.At.Add(c.slack)
		return sent && seq+uint64(r.Last) >= l.ackedBefore(ready.Asked.Add(-c.slack))
	}
	skipped, next := l.at(seq), l.at(seq+1)
	return (seq == 0 || skipped != nil && skipped.ID <= r.After) && (next == nil || next.ID > r.After)
}

func (c *checker) takeMessage(r *reader, e *record.Event) {
	m := c.channel(e.Message.Channel).byID[e.Message.ID]
	switch {
	case !r.connected || r.unplaced[m.Channel] || !slices.Contains(r.Channels, m.Channel):
		c.breach(Position, "%s got %s #%d at %v, before ready or unasked", r.Name, m.Channel, m.Seq, e.At)
	case m.Seq != r.place[m.Channel]+1:
		c.breach(ExactlyOnce, "%s got %s #%d after #%d at %v", r.Name, m.Channel, m.Seq, r.place[m.Channel], e.At)
	case r.Newest > 0 && !slices.ContainsFunc(c.channel(m.Channel).during(r.asked, e.At), func(l *log) bool {
		return l.ackedBefore(r.asked.Add(-c.slack)) < m.Seq+uint64(r.Newest)
	}):
		c.breach(Position, "%s asked at %v for the newest %d, and got the older %s #%d through %s", r.Name, r.asked, r.Newest, m.Channel, m.Seq, r.via)
	case m.acked == never && m.epoch > 0 && slices.ContainsFunc(r.held[m.Channel], m.rivals):
		c.breach(Reset, "%s got %s #%d at %v, and no reset had taken back the other message of its key", r.Name, m.Channel, m.Seq, e.At)
	case c.channel(m.Channel).undoneFor(r, m):
		c.breach(Reset, "%s got %s #%d through %s at %v, and had been told of the change that undid it", r.Name, m.Channel, m.Seq, r.via, e.At)
	}
	r.place[m.Channel], r.held[m.Channel] = m.Seq, append(r.held[m.Channel], m)
	if c.lapsed(r.via, m.Time, e.At) {
		c.breach(Access, "%s got %s #%d through %s at %v, which was saved after its grant had expired", r.Name, m.Channel, m.Seq, r.via, e.At)
	}
	c.report.Deliveries++
	if waited, timed := c.checkDeadline(r, m, e); timed {
		c.report.delays = append(c.report.delays, waited)
	}
	r.had[m.post] = true
}

// takeExpiry holds each message that the event skips to its deadline, as if it had come then.
func (c *checker) takeExpiry(r *reader, e *record.Event) {
	ch, place := c.channel(e.Channel), r.place[e.Channel]
	if c.checkExpiry(r.Name, ch, e.Seq, e.At); e.Seq < place {
		c.breach(ExactlyOnce, "%s was taken back by an expiry in %s, from #%d to #%d at %v", r.Name, e.Channel, place, e.Seq, e.At)
	}
	l := ch.final()
	for _, m := range l.messages[l.above(place):l.above(max(place, e.Seq))] {
		c.checkDeadline(r, m, e)
	}
	r.place[e.Channel] = e.Seq
}

// takeGap wants a gap to be asked for, to count what it skips, and to leave the newest messages.
func (c *checker) takeGap(r *reader, e *record.Event) {
	leavesNewest := slices.ContainsFunc(c.channel(e.Channel).during(r.asked, e.At), func(l *log) bool {
		last := l.at(e.Seq + uint64(r.Newest))
		return last != nil && last.Time.Add(-clockError-c.slack) <= e.At
	})
	if place := r.place[e.Channel]; r.Newest == 0 || e.Skipped == 0 || place+e.Skipped != e.Seq || !leavesNewest {
		c.breach(ExactlyOnce, "%s wants the newest %d, and at %v had a gap of %d in %s, from #%d to #%d", r.Name, r.Newest, e.At, e.Skipped, e.Channel, place, e.Seq)
	}
	r.place[e.Channel] = e.Seq
	c.report.Gaps++
}

func (c *checker) takeReset(r *reader, e *record.Event) {
	ch, held, keep := c.channel(e.Channel), r.held[e.Channel], r.upTo(e.Channel, e.Seq)
	// A connection proves what it shares by the places that it has passed, of which it keeps the last 8 and then ever fewer.
	bare, nearFork := true, false
	if survived := ch.survivors(held, e.At); survived > 0 {
		last := held[survived-1]
		undone := r.place[e.Channel] - last.Seq
		bare, nearFork = last.Time < r.asked.Add(clockError), survived < len(held) && undone >= 8 && last.Seq <= e.Seq+undone
	}
	switch {
	case !c.mayReset(e.Channel, e.At):
		c.breach(Reset, "%s was reset in %s at %v, which nobody had forced", r.Name, e.Channel, e.At)
	case e.Seq > r.place[e.Channel]:
		c.breach(Reset, "%s was reset forwards in %s, from #%d to #%d", r.Name, e.Channel, r.place[e.Channel], e.Seq)
	case r.Tail && e.Seq == 0 && len(held) > 0 && c.abandonedEpoch(held[0], e.At):
		// A tail has one place for a whole shard, so its quiet channels go back with the others.
	case r.Tail && keep < len(held) && c.unproven(e.Channel, held[len(held)-1].Time, e.At, bare) && (keep == 0 || held[keep-1].epoch < held[keep].epoch):
	case nearFork:
	case keep < len(held) && !ch.mayUndo(held[keep], held[len(held)-1], e) && !c.mayStartAgain(ch, held[keep], held[len(held)-1], e, bare):
		c.breach(Reset, "%s was reset to %s #%d, and #%d had survived", r.Name, e.Channel, e.Seq, held[keep].Seq)
	}
	for _, m := range held[keep:] {
		r.takenBack[m] = true
	}
	r.place[e.Channel], r.held[e.Channel] = e.Seq, held[:keep]
	c.report.Resets++
}

func (c *checker) takeEnd(r *reader, e *record.Event) {
	if r.began == 0 {
		c.breach(Available, "%s never became ready", r.Name)
		return
	}
	for _, name := range r.Channels {
		l := c.channel(name).final()
		if i := slices.IndexFunc(r.held[name], func(m *saved) bool { return !l.has(m) }); i >= 0 {
			c.breach(Reset, "%s still holds %s #%d (%s), which is no longer part of it", r.Name, name, r.held[name][i].Seq, r.held[name][i].ID)
		}
		if due := l.knownBefore(e.Due); r.place[name] < due {
			c.breach(ExactlyOnce, "%s stopped at %s #%d, and #%d was saved", r.Name, name, r.place[name], due)
		}
	}
}
