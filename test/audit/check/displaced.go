package check

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// A message is marked if it shows a first ID other than its own. Only a force can cause that: it postpones the last posts
// of its survivor's log, and strands others, which a recovery saves again.

func (m *saved) marked() bool { return m.FirstID != "" }

func (m *saved) firstID() string { return cmp.Or(m.FirstID, m.ID) }

func (m *saved) firstTime() record.Time {
	id, _ := shardline.ParseID(m.firstID())
	return record.TimeOf(id.Time())
}

// recoveryOf returns the run of the command that has saved a marked message, or nil.
func (c *checker) recoveryOf(m *saved) *record.Window {
	if !m.marked() {
		return nil
	}
	for _, w := range c.windows(record.Recovery, m.Channel) {
		if w.From <= m.Time.Add(clockError+c.slack) && m.Time.Add(-clockError-c.slack) <= w.To && w.From <= m.known().Add(c.slack) {
			return w
		}
	}
	return nil
}

// recoveredBehind reports whether a recovery has saved a message after a later one that it did not save itself.
func (c *checker) recoveredBehind(m, later *saved) bool {
	return c.recoveryOf(m) != nil && c.recoveryOf(m) != c.recoveryOf(later)
}

// checkFirstIDs wants each first ID once in a log, and each sender's posts in order when they are sorted by it.
func (c *checker) checkFirstIDs(l *log) {
	sorted := slices.SortedStableFunc(slices.Values(l.messages), func(a, b *saved) int { return cmp.Compare(a.firstID(), b.firstID()) })
	lanes := map[string][]*saved{}
	for i, m := range sorted {
		if i > 0 && sorted[i-1].firstID() == m.firstID() {
			c.breach(OneMessage, "%s has the first ID %s twice, as #%d and #%d", m.Channel, m.firstID(), sorted[i-1].Seq, m.Seq)
		}
		if m.post == nil {
			continue
		}
		var later []*saved
		lanes[m.post.Lane], later = placeInLane(lanes[m.post.Lane], m)
		for _, other := range later {
			// Two that are unmarked sort as they do by seq.
			if (m.marked() || other.marked()) && !c.sentAgainElsewhere(m, other) {
				c.breach(SenderOrder, "%s (%s #%d) sorts by its first ID after the later %s (#%d)", m.Key, m.Channel, m.Seq, other.Key, other.Seq)
				break
			}
		}
	}
}

// checkMarks wants a force to have displaced every marked message, from the very ID that it shows, and no other to have come back.
func (c *checker) checkMarks(ch *channel) {
	sightings := map[*record.Post][]*saved{}
	for _, m := range ch.byID {
		sightings[m.post] = append(sightings[m.post], m)
	}
	for _, m := range ch.byID {
		if m.post != nil && !m.marked() && c.cameBack(ch, m) {
			c.breach(Displaced, "%s #%d (%s) was saved again after a force, by no send, and has no first ID", m.Channel, m.Seq, m.Key)
		}
		if !m.marked() || m.post == nil {
			continue
		}
		switch fault := c.falseMark(ch, m, sightings[m.post]); {
		case fault != "":
			c.breach(Displaced, "%s #%d (%s) has the first ID %s, %s", m.Channel, m.Seq, m.Key, m.FirstID, fault)
		case c.recoveryOf(m) != nil:
			c.report.Recovered++
		default:
			c.report.Postponed++
		}
	}
}

// cameBack reports whether a message is later than its epoch's force, though every send of its post had been saved in an earlier epoch.
func (c *checker) cameBack(ch *channel, m *saved) bool {
	mayBeItsSend := func(a record.Attempt) bool {
		return a.MayHaveSaved() && (a.Outcome != record.OK || ch.byID[a.ID].epoch >= m.epoch)
	}
	return m.post.Acked() && !slices.ContainsFunc(m.post.Attempts, mayBeItsSend) && ch.logOf(m).begun < m.Time.Add(-clockError-c.slack)
}

// falseMark takes all the messages that anyone saw of the post.
func (c *checker) falseMark(ch *channel, m *saved, sightings []*saved) string {
	first, err := shardline.ParseID(m.FirstID)
	earlier := slices.DeleteFunc(slices.Clone(sightings), func(other *saved) bool { return other.epoch >= m.epoch })
	// A force may also move a post to its own epoch without a mark. That changes its ID, and not its time.
	hadIt := func(other *saved) bool {
		theirs, _ := shardline.ParseID(other.firstID())
		return theirs == first || theirs.Epoch() != first.Epoch() && other.firstTime() == m.firstTime()
	}
	forcedSince := func(a record.Attempt) bool {
		return (a.MayHaveSaved() || c.tookRivalsPlace(m, a)) && a.Began <= m.firstTime().Add(clockError+c.slack) &&
			slices.ContainsFunc(c.windows(record.Forced, m.Channel), func(w *record.Window) bool {
				return a.Began <= w.To && c.outageOf(w, m.Channel) <= m.known().Add(c.slack)
			})
	}
	switch original := ch.byID[m.FirstID]; {
	case err != nil || first.Shard() != m.shard() || m.firstTime() > m.Time.Add(clockError):
		return "which cannot have come before its own"
	case first.Epoch()+c.rollbacksBefore(record.Message{Channel: m.Channel, Time: m.firstTime()}) >= m.epoch:
		return "and no force has ended that epoch"
	case original != nil && original.post != m.post:
		return "which was another post's"
	case len(earlier) > 0 && !slices.ContainsFunc(earlier, hadIt):
		return "and was first saved as " + earlier[0].firstID()
	case len(earlier) == 0 && !slices.ContainsFunc(m.post.Attempts, forcedSince):
		return "and was not sent before any force"
	case c.recoveryOf(m) == nil && !c.postponed(m):
		return "and was saved neither by a force nor by a recovery"
	case c.recoveryOf(m) == nil && c.epochKnown(m).Add(c.slack) < m.post.Attempts[0].Began:
		return "and was first sent when its epoch had begun"
	}
	return ""
}

// postponed reports whether a message was saved by the end of a force, and not known before it. Such a one must keep its place by seq.
func (c *checker) postponed(m *saved) bool {
	return slices.ContainsFunc(c.windows(record.Forced, m.Channel), func(w *record.Window) bool {
		return m.Time.Add(-clockError-c.slack) <= w.To && m.firstTime() <= m.Time && c.outageOf(w, m.Channel) <= m.known().Add(c.slack)
	})
}

// epochKnown returns when anyone first knew a message of this one's shard and epoch.
func (c *checker) epochKnown(m *saved) record.Time {
	first := m.known()
	for _, ch := range c.channels {
		for _, other := range ch.byID {
			if other.epoch == m.epoch && other.known() < first && other.shard() == m.shard() {
				first = other.known()
			}
		}
	}
	return first
}
