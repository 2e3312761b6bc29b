package bridge

import (
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/markbook"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A shard that went back with its clocks, while this bridge was out of touch, can since have passed every number in its mark.
// So each word also names the shard's last message. After a silence the bridge asks whether the shard still has the one that it kept.

// longSilence is by how much a word must be late for that.
const longSilence = 2 * time.Second

// lastApplied has, for each shard, the newest message that this bridge's seat has applied since it started.
type lastApplied []atomic.Pointer[markbook.Message]

func (l lastApplied) note(shard uint32, runs []group.ChannelRun) {
	var last markbook.Message
	for _, saved := range runs {
		if saved.Run.Len() == 0 || wire.IsStateLog(saved.Channel) {
			continue
		}
		if next := (markbook.Message{Channel: saved.Channel, ID: saved.Run.Record(saved.Run.Through()).ID()}); next.After(last) {
			last = next
		}
	}
	if !last.ID.IsZero() {
		l[shard].Store(&last)
	}
}

func (l lastApplied) addTo(word *wire.Fresh) {
	if last := l[word.Shard].Load(); last != nil && last.ID.Epoch() == word.Epoch {
		word.LastChannel, word.LastId = last.Channel, last.ID[:]
	}
}

// messageChecks holds the shards to the messages in the book. It needs the hub's lock.
type messageChecks struct {
	book    *markbook.Book
	locate  func(now time.Duration, shard uint32, queries []*wire.Query, answer func(feed.Answer))
	prove   func(shard uint32)
	byShard []messageCheck
}

type messageCheck struct {
	// heardAt and heardMs date the last word, by this bridge's clock and by the shard's, since either can stand still.
	heardAt time.Duration
	heardMs int64
	// passed is set once the kept message has been found, until the next silence. Only then may a later one replace it.
	passed, asking bool
}

// hearWord takes the word of the seat that feeds this bridge, which is due every tick.
func (c *messageChecks) hearWord(now, tick time.Duration, word *wire.Fresh) {
	check := &c.byShard[word.Shard]
	if max(now-check.heardAt, time.Duration(word.TimeMs-check.heardMs).Abs()*time.Millisecond) > tick+longSilence {
		check.passed = false
	}
	check.heardAt, check.heardMs = now, word.TimeMs
	if kept := c.book.MessageOf(word.Shard); kept.ID.IsZero() || kept.ID.Epoch() != word.Epoch {
		check.passed = true
	} else if !check.passed && !check.asking {
		c.ask(now, word.Shard, kept)
	}
	c.take(now, tick, word)
}

// take keeps the message that a word names, unless that would replace one which the shard has yet to be asked about.
func (c *messageChecks) take(now, tick time.Duration, word *wire.Fresh) {
	id := chain.IDFromBytes(word.LastId)
	if check := c.byShard[word.Shard]; check.passed && now-check.heardAt <= tick+longSilence && id.Epoch() == word.Epoch {
		c.book.NoteMessage(word.Shard, markbook.Message{Channel: word.LastChannel, ID: id})
	}
}

func (c *messageChecks) ask(now time.Duration, shard uint32, kept markbook.Message) {
	check := &c.byShard[shard]
	check.asking = true
	// A cursor has only the millisecond, in which a sender on a timer can post again.
	query := &wire.Query{Channel: kept.Channel, AfterId: kept.ID[:], BeforeSeq: kept.ID.Seq() + 1}
	c.locate(now, shard, []*wire.Query{query}, func(answer feed.Answer) {
		if check.asking = false; answer.Problem != nil {
			return
		}
		span := answer.Spans[0]
		// A name of another home is invalid for good, and shows nothing.
		check.passed = span.Problem == nil || span.Problem.Code == wire.Code_CODE_INVALID
		if span.Problem == nil && span.ResetTo != nil && span.Epoch == kept.ID.Epoch() {
			c.prove(shard)
		}
	})
}
