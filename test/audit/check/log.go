package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// saved is a message that anyone saw, in an ack or by reading.
type saved struct {
	record.Message
	// epoch also counts the rollbacks before it, which the checker takes for forces.
	epoch uint32
	// post is nil if nobody sent it.
	post *record.Post
	// acked is when its first ack came, or never.
	acked record.Time
	// read is when the last query began that returned it, so it was still kept then.
	read record.Time
	// seen is when a reader first had it, or never.
	seen record.Time
}

// known returns when anyone first knew that the message was saved.
func (m *saved) known() record.Time { return min(m.acked, m.seen) }

func (m *saved) shard() uint32 {
	id, _ := shardline.ParseID(m.ID)
	return id.Shard()
}

// rivals reports whether another message has this one's key and a different payload.
func (m *saved) rivals(other *saved) bool {
	return other.User == m.User && other.Key == m.Key && other.Digest != m.Digest
}

const never = record.Time(math.MaxInt64)

// log is a channel as it stood in one epoch, which may have been current between from and to.
type log struct {
	epoch    uint32
	messages []*saved
	from, to record.Time
	// begun is when the force or restore that began it was over.
	begun record.Time
	// base is the log that it grew from. It has all of that which was acknowledged before whole.
	base  *log
	whole record.Time
	// repeat is set if its force followed one that was cut short, so that no disk went back between the two.
	repeat bool
	// firstAck[i] is the earliest ack of any message from i on.
	firstAck []record.Time
}

// channel is all that was seen of one channel. No single answer is taken for the truth: every
// answer is held against the union of them all.
type channel struct {
	name string
	byID map[string]*saved
	// logs has one entry for each epoch, and at least one.
	logs []*log
}

func (ch *channel) final() *log { return ch.logs[len(ch.logs)-1] }

// logOf returns the log of a message's own epoch.
func (ch *channel) logOf(m *saved) *log {
	return ch.logs[slices.IndexFunc(ch.logs, func(l *log) bool { return l.epoch == m.epoch })]
}

// during returns the logs that may have been current at some moment between two times.
func (ch *channel) during(from, to record.Time) []*log {
	return slices.DeleteFunc(slices.Clone(ch.logs), func(l *log) bool { return l.from > to || l.to < from })
}

// mayUndo reports whether a reset may take a reader back from one message to before another. It must go to
// the fork, or to the channel's start if the reader is in an epoch of which the restored disk knows nothing.
func (ch *channel) mayUndo(first, last *saved, reset *record.Event) bool {
	return slices.ContainsFunc(ch.logs, func(l *log) bool {
		return l.epoch > last.epoch && l.from <= reset.At && (!l.has(first) || reset.Seq == 0 && l.base.epoch < last.epoch)
	})
}

// survivors counts a reader's first messages that no force had undone by a time.
func (ch *channel) survivors(held []*saved, by record.Time) int {
	return sort.Search(len(held), func(i int) bool {
		return slices.ContainsFunc(ch.logs, func(l *log) bool { return l.epoch > held[len(held)-1].epoch && l.from <= by && !l.has(held[i]) })
	})
}

// abandonedEpoch reports whether, by a time, a message's shard was restored from a disk that knew nothing of its last epoch.
func (c *checker) abandonedEpoch(m *saved, by record.Time) bool {
	for _, ch := range c.channels {
		for i, l := range ch.logs[1:] {
			if l.from <= by && l.base != ch.logs[i] && l.messages[0].shard() == m.shard() {
				return true
			}
		}
	}
	return false
}

// undoneFor reports whether no later epoch has a message, and a reader has been reset past it or holds one of theirs.
func (ch *channel) undoneFor(r *reader, m *saved) bool {
	held := r.held[ch.name]
	told := r.takenBack[m] || len(held) > 0 && held[len(held)-1].epoch > m.epoch
	return told && m.epoch < ch.final().epoch && !slices.ContainsFunc(ch.logs, func(l *log) bool { return l.epoch > m.epoch && l.has(m) })
}

// revived reports whether one restore undid a message, and a later one brought it back.
func (ch *channel) revived(m *saved) bool {
	return ch.final().has(m) && slices.ContainsFunc(ch.logs, func(l *log) bool { return l.epoch > m.epoch && !l.has(m) })
}

// savedByForce reports whether a post that was never acknowledged lay in the log of a disk, before an outage
// in which its epoch was begun from that disk. If the force could not tell whether it was committed, it has a time within that outage.
func (ch *channel) savedByForce(m *saved, outage *record.Window) bool {
	postponed := m.Time <= outage.To && !slices.ContainsFunc(m.post.Attempts, func(a record.Attempt) bool { return a.Began >= outage.From })
	return (m.Time < outage.From || postponed) && outage.From <= ch.logOf(m).begun && !m.post.Acked()
}

// at returns the message with a seq, or nil.
func (l *log) at(seq uint64) *saved {
	if i := l.above(seq); i > 0 && l.messages[i-1].Seq == seq {
		return l.messages[i-1]
	}
	return nil
}

// above returns the index of the first message after a seq.
func (l *log) above(seq uint64) int {
	return sort.Search(len(l.messages), func(i int) bool { return l.messages[i].Seq > seq })
}

func (l *log) has(m *saved) bool { return l.at(m.Seq) == m }

// ackedBefore returns the highest seq that had been acknowledged before a time.
func (l *log) ackedBefore(t record.Time) uint64 {
	if i := sort.Search(len(l.messages), func(i int) bool { return l.firstAck[i] >= t }); i > 0 {
		return l.messages[i-1].Seq
	}
	return 0
}

// knownBefore returns the highest seq that had been acknowledged or read before a time.
func (l *log) knownBefore(t record.Time) uint64 {
	for _, m := range slices.Backward(l.messages) {
		if m.known() < t {
			return m.Seq
		}
	}
	return 0
}

func (c *checker) channel(name string) *channel {
	if c.channels[name] == nil {
		c.channels[name] = &channel{name: name, byID: map[string]*saved{}, logs: []*log{{to: never}}}
	}
	return c.channels[name]
}

func (c *checker) see(m record.Message) *saved {
	ch := c.channel(m.Channel)
	known := ch.byID[m.ID]
	if known == nil {
		id, err := shardline.ParseID(m.ID)
		if err != nil {
			c.breach(Genuine, "%s #%d has the ID %q", m.Channel, m.Seq, m.ID)
		}
		known = &saved{Message: m, epoch: id.Epoch() + c.rollbacksBefore(m), acked: never, seen: never}
		ch.byID[m.ID] = known
	} else if known.Message != m {
		c.breach(OneMessage, "one ID stands for both %+v and %+v", known.Message, m)
	}
	return known
}

// gather collects every sighting of a message, and ties each to its post.
func (c *checker) gather() {
	type name struct{ channel, user, key, digest string }
	posts := map[name]*record.Post{}
	for _, query := range c.Queries {
		for _, m := range query.Messages {
			known := c.see(m)
			known.read, known.seen = max(known.read, query.Began), min(known.seen, query.Ended)
		}
	}
	for _, events := range c.Events {
		for _, event := range events {
			if event.Message != nil {
				known := c.see(*event.Message)
				known.seen = min(known.seen, event.At)
			}
		}
	}
	for _, post := range c.Posts {
		posts[name{post.Channel, post.User, post.Key, post.Digest}] = post
		for _, a := range post.Attempts {
			if a.Outcome == record.OK {
				id, _ := shardline.ParseID(a.ID)
				acked := record.Message{
					ID: a.ID, Channel: post.Channel, Seq: a.Seq, Time: record.TimeOf(id.Time()), User: post.User, Key: post.Key, Digest: post.Digest,
				}
				// An ack does not tell the first ID.
				if read := c.channel(post.Channel).byID[a.ID]; read != nil {
					acked.FirstID = read.FirstID
				}
				m := c.see(acked)
				m.acked = min(m.acked, a.Ended)
			}
		}
	}
	for _, ch := range c.channels {
		for _, m := range ch.byID {
			m.post = posts[name{m.Channel, m.User, m.Key, m.Digest}]
			c.seen[m.post] = true
		}
		c.buildLogs(ch)
	}
}

// buildLogs lays each epoch's messages over the log that it grew from.
func (c *checker) buildLogs(ch *channel) {
	all := slices.SortedFunc(maps.Values(ch.byID), func(a, b *saved) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.ID, b.ID))
	})
	forced := c.windows(record.Forced, ch.name)
	slices.SortFunc(forced, func(a, b *record.Window) int { return cmp.Compare(a.To, b.To) })
	for i, m := range all {
		l := ch.final()
		if i == 0 {
			l.epoch = m.epoch
		} else if m.epoch != l.epoch {
			next := &log{epoch: m.epoch, to: never, base: l}
			if len(ch.logs) > len(forced) {
				c.breach(Reset, "%s began epoch %d at #%d, and nobody had forced it", ch.name, m.epoch, m.Seq)
			} else {
				w := forced[len(ch.logs)-1]
				next.whole, next.from, next.begun, l.to = w.From, c.outageOf(w, ch.name), w.To, w.To
				next.repeat = w.Repeat
				if !w.Repeat {
					// A backup may be older than the epoch that it replaces.
					next.base = ch.during(next.whole, next.whole)[0]
				}
			}
			next.messages = slices.Clone(next.base.messages[:next.base.above(m.Seq-1)])
			l, ch.logs = next, append(ch.logs, next)
		}
		if m.known().Add(c.slack) < l.from {
			c.breach(Reset, "%s #%d was of epoch %d at %v, before the outage that began it", ch.name, m.Seq, m.epoch, m.known())
		}
		if twin := l.at(m.Seq); twin != nil {
			c.breach(OneMessage, "%s #%d is both %s (%s) and %s (%s)", ch.name, m.Seq, twin.ID, twin.Key, m.ID, m.Key)
			continue
		}
		l.messages = append(l.messages, m)
	}
	for _, l := range ch.logs {
		l.firstAck = make([]record.Time, len(l.messages))
		first := never
		for i, m := range slices.Backward(l.messages) {
			first = min(first, m.acked)
			l.firstAck[i] = first
		}
	}
}
