package check

import (
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// banTime is the promised limit from a revocation to its effect.
const banTime = 2 * time.Second

// The checks of moderation and backends.
const (
	Deletion Promise = "deletion"
	Ban      Promise = "ban"
	Tail     Promise = "tail"
)

func (c *checker) checkModeration() {
	if len(c.Acts) == 0 {
		return
	}
	deletions, bans := map[string]*record.Act{}, map[string]*record.Act{}
	for _, act := range c.Acts {
		switch act.Kind {
		case record.Deleted:
			deletions[act.Target] = act
		case record.Revoked:
			bans[act.User] = act
		}
	}
	for _, act := range c.Acts {
		c.checkAct(act, bans[act.User])
	}
	for _, s := range c.Sights {
		switch deletion, ban := deletions[s.ID], bans[s.Reader]; {
		case s.Erased && (deletion == nil || s.At.Add(c.slack) < deletion.Began):
			c.breach(Deletion, "%s got %s #%d without its payload at %v, and nobody had deleted it", s.Reader, s.Channel, s.Seq, s.At)
		case !s.Erased && deletion != nil && deletion.Outcome == record.OK && deletion.Ended.Add(c.slack) < s.Asked:
			c.breach(Deletion, "%s asked at %v and got %s #%d by %s, which was deleted at %v", s.Reader, s.Asked, s.Channel, s.Seq, s.Way, deletion.Ended)
		case c.banned(ban, s.Channel, s.Time):
			c.breach(Ban, "%s got %s #%d by %s, saved at %v, after its revocation at %v", s.Reader, s.Channel, s.Seq, s.Way, s.Time, ban.Ended)
		}
	}
	for _, ban := range bans {
		if !slices.ContainsFunc(c.Sights, func(s *record.Sight) bool { return s.Reader == ban.User && s.Way == record.BySubscription }) {
			c.breach(Evidence, "%s got nothing before its revocation", ban.User)
		}
	}
	if c.report.Deletions, c.report.Bans = len(deletions), len(bans); len(deletions) == 0 {
		c.breach(Evidence, "nothing was deleted")
	}
}

func (c *checker) banned(ban *record.Act, channel string, at record.Time) bool {
	return ban != nil && (ban.Channel == "" || ban.Channel == channel) && ban.Ended.Add(banTime+c.slack) < at
}

func (c *checker) checkAct(act, ban *record.Act) {
	mayBeDenied := ban != nil && (ban.Channel == "" || ban.Channel == act.Channel) && ban.Began <= act.Ended.Add(c.slack)
	switch {
	case act.Kind == record.Revoked:
	case act.Kind == record.Followed:
		c.checkFollower(act)
	case act.Outcome == record.OK && c.banned(ban, act.Channel, act.Began):
		c.breach(Ban, "%s %s in %s at %v, after its revocation at %v", act.User, act.Kind, act.Channel, act.Began, ban.Ended)
	case act.Outcome == record.OK && act.Kind == record.Repeated && act.ID != act.Target:
		c.breach(Deletion, "a repeat of the deleted %s in %s was saved as %s", act.Target, act.Channel, act.ID)
	case !mayBeDenied:
		c.checkCall("what "+act.User+" "+string(act.Kind)+" in "+act.Channel, act.Call, record.OK, act.Channel)
	}
}

// checkFollower wants each acknowledged record once, in order, and for a steady reader within 5 s of its send.
func (c *checker) checkFollower(reader *record.Act) {
	promise := map[record.Way]Promise{record.BySubscription: Deletion, record.ByTail: Tail}[reader.Way]
	got := c.gatherSights(reader, promise)
	owed := func(channel, id, deletes string, sent, acked record.Time) {
		switch s := got[id]; {
		case acked > reader.Ended:
		case s == nil || s.Channel != channel || s.Deletes != deletes:
			c.breach(promise, "%s lacks %s of %s, which was acknowledged at %v", reader.Peer, id, channel, acked)
		case reader.Steady:
			began := max(sent, reader.Began)
			if s.At > dueAfter(began, deliveryTime, c.excuses(reader.Peer, channel)).Add(c.slack) {
				c.breach(promise, "%s got %s #%d %v after its send at %v", reader.Peer, channel, s.Seq, s.At.Sub(sent), sent)
			}
			if reader.Way == record.ByTail {
				c.report.slowestTail = max(c.report.slowestTail, s.At.Sub(began))
			} else if deletes != "" {
				c.report.slowestDeletion = max(c.report.slowestDeletion, s.At.Sub(began))
			}
		}
	}
	for _, act := range c.Acts {
		if act.Outcome == record.OK && (act.Kind == record.Said || act.Kind == record.Deleted) {
			owed(act.Channel, act.ID, act.Target, act.Began, act.Ended)
		}
		if s := got[act.ID]; s != nil && act.Kind == record.Said && s.User != act.User {
			c.breach(promise, "%s got %s as %s's, and it is %s's", reader.Peer, act.ID, s.User, act.User)
		}
	}
	for _, ch := range c.channels {
		for _, m := range ch.final().messages {
			if s := got[m.ID]; s != nil && s.Message != m.Message {
				c.breach(promise, "%s got %+v for %+v", reader.Peer, s.Message, m.Message)
			} else if reader.Way == record.ByTail && m.post != nil {
				sent, _ := c.sentAt(m, false)
				owed(m.Channel, m.ID, "", sent, m.known())
			}
		}
	}
}

func (c *checker) gatherSights(reader *record.Act, promise Promise) map[string]*record.Sight {
	got, seqs, lastOfShard := map[string]*record.Sight{}, map[string]uint64{}, map[uint32]string{}
	for _, s := range c.Sights {
		if s.Reader != reader.Peer || s.Way != reader.Way {
			continue
		}
		id, _ := shardline.ParseID(s.ID)
		if s.Seq != seqs[s.Channel]+1 {
			c.breach(promise, "%s got %s #%d after #%d at %v", s.Reader, s.Channel, s.Seq, seqs[s.Channel], s.At)
		} else if s.Way == record.ByTail && s.ID <= lastOfShard[id.Shard()] {
			c.breach(promise, "%s got %s after %s of the same shard", s.Reader, s.ID, lastOfShard[id.Shard()])
		}
		got[s.ID], seqs[s.Channel], lastOfShard[id.Shard()] = s, s.Seq, s.ID
	}
	return got
}
