package bridge

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// sources run the feeds of all the bridge's seats on one timer, so that a follower of two gets one write.
type sources struct {
	start   time.Time
	byShard []source

	mu      sync.Mutex
	timer   *time.Timer
	armedAt time.Duration
	// unflushed are the links that have been sent something.
	unflushed []*link.Link
}

// source is one shard's feeds. It has a lock of its own, since it reads the disk.
type source struct {
	sync.Mutex
	*feed.Source
}

func newSources(b *Bridge, shards int) *sources {
	s := &sources{start: time.Now(), byShard: make([]source, shards), armedAt: wire.Never}
	for shard := range s.byShard {
		s.byShard[shard].Source = feed.NewSource(seat{b, uint32(shard)})
	}
	s.timer = time.AfterFunc(wire.Never, func() {
		if b.failed.Err() == nil {
			s.tick()
		}
	})
	return s
}

func (s *sources) setLimits(limits netmap.Limits) {
	for shard := range s.byShard {
		s.use(&s.byShard[shard], func(_ time.Duration, source *feed.Source) { source.SetLimits(limits) })
	}
}

// with uses a shard's source. It leaves the writes to another goroutine, which keeps system calls out of the seat's own.
func (s *sources) with(shard uint32, use func(now time.Duration, source *feed.Source)) {
	if int(shard) < len(s.byShard) {
		if links := s.settle(s.use(&s.byShard[shard], use)); len(links) > 0 {
			go flush(links)
		}
	}
}

func (s *sources) use(one *source, use func(time.Duration, *feed.Source)) (deadline time.Duration) {
	one.Lock()
	defer one.Unlock()
	use(time.Since(s.start), one.Source)
	return one.Deadline()
}

func (s *sources) tick() {
	s.mu.Lock()
	s.armedAt = wire.Never
	s.mu.Unlock()
	due, now := wire.Never, time.Since(s.start)
	for shard := range s.byShard {
		one := &s.byShard[shard]
		if one.Lock(); now >= one.Deadline() {
			one.Tick(time.Since(s.start))
		}
		due = min(due, one.Deadline())
		one.Unlock()
	}
	flush(s.settle(due))
}

// settle has the timer fire by a deadline, and returns the links to flush.
func (s *sources) settle(due time.Duration) (links []*link.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if due < s.armedAt {
		s.armedAt = due
		s.timer.Reset(due - time.Since(s.start))
	}
	links, s.unflushed = s.unflushed, nil
	return links
}

func flush(links []*link.Link) {
	for _, l := range links {
		l.Flush()
	}
}

// follower is a link as the sources see it.
type follower struct {
	sources *sources
	link    *link.Link
}

func (f follower) Send(message wire.Message) {
	if s := f.sources; f.link.Queue(message) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unflushed = append(s.unflushed, f.link)
	}
}

// seat reads through the bridge, because the sources must exist before the host opens.
type seat struct {
	bridge *Bridge
	shard  uint32
}

func (s seat) Head(channel string) (chain.Run, uint32, *wire.Problem) {
	return s.bridge.host.Head(channel)
}

func (s seat) Page(channel string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem) {
	return s.bridge.host.Page(channel, epoch, after, through)
}

func (s seat) Summary(channel string, epoch uint32, preview bool) (follow.Summary, *wire.Problem) {
	return s.bridge.host.Summary(channel, epoch, preview)
}

func (s seat) Breaks(epoch uint32) (follow.Breaks, *wire.Problem) {
	return s.bridge.host.Breaks(s.shard, epoch)
}

func (s seat) Confirm(check *feed.Check) {
	s.bridge.host.Confirm(s.shard, func(c group.Confirmation, problem *wire.Problem) {
		word := &wire.Fresh{Shard: s.shard, TimeMs: c.TimeMs, Leader: c.Leader, Epoch: c.Epoch, Committed: uint64(s.bridge.host.Committed(s.shard))}
		word.Term, word.Index, word.TermStart = c.Mark.Term, c.Mark.Index, c.Mark.TermStart
		word.Level, word.Verdict = c.Level, c.Verdict
		s.bridge.marks.lastApplied.addTo(word)
		end := func(now time.Duration, source *feed.Source) {
			source.Expire(c.Cutoff)
			check.Gaps = c.Gaps.Ended()
			source.Confirmed(now, check, word, problem)
		}
		if problem != nil {
			// It may have come at once, under the source's lock.
			go s.bridge.sources.with(s.shard, end)
		} else {
			s.bridge.sources.with(s.shard, end)
		}
	})
}

func (b *Bridge) applied(shard, epoch uint32, runs []group.ChannelRun) {
	b.marks.lastApplied.note(shard, runs)
	for _, saved := range runs {
		b.server.History.NoteRun(saved.Channel, saved.Run)
	}
	b.sources.with(shard, func(now time.Duration, s *feed.Source) {
		for _, saved := range runs {
			s.Applied(now, saved.Channel, epoch, saved.Run, saved.Waited)
		}
	})
}

func (b *Bridge) rebuilt(shard uint32) {
	b.sources.with(shard, func(_ time.Duration, s *feed.Source) { s.Rebuilt() })
}

// AssumeAudiences has channels wait for rounds as they would with so many members. It is for the lab, to measure one
// seat of a large network (journal/lab-phones.md). A real bridge counts its audiences.
func (b *Bridge) AssumeAudiences(members map[string]int) {
	for shard := range b.sources.byShard {
		one := &b.sources.byShard[shard]
		one.Lock()
		one.AssumedAudiences = members
		one.Unlock()
	}
}

// audience does not wait for the source, which may be reading the disk.
func (b *Bridge) audience(shard uint32, channel string) (peers int, known bool) {
	one := &b.sources.byShard[shard]
	if !one.TryLock() {
		return 0, false
	}
	defer one.Unlock()
	return one.Audience(channel), true
}

// mayWait is like audience.
func (b *Bridge) mayWait(shard uint32, channel string) bool {
	one := &b.sources.byShard[shard]
	if !one.TryLock() {
		return false
	}
	defer one.Unlock()
	return one.MayWait(channel)
}
