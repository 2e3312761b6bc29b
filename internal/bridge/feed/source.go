package feed

import (
	"math"
	"strings"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A follower further behind than this jumps to the head. Its peers then fetch the rest as
// history, which is cached, paced and queued behind live traffic.
const (
	catchUpMessages = 2048
	catchUpRuns     = 8
)

// Log is a seat's saved channels.
type Log interface {
	Head(channel string) (chain.Run, uint32, *wire.Problem)
	Page(channel string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem)
}

// Follower is a bridge's link to a source. Send must not block.
type Follower interface {
	Send(message wire.Message)
}

// Source is one seat's end of the feeds of its shard.
type Source struct {
	log       Log
	followers ordered.Map[Follower, *follower]
	channels  map[string]*ordered.Map[*tap, *tap]
	lately    lately
}

type follower struct {
	Follower
	taps ordered.Map[string, *tap]
	// behind are the taps that the log could not serve when they last needed it.
	behind ordered.Map[*tap, *tap]
}

// tap is one follower's cursor in one channel.
type tap struct {
	follower *follower
	channel  string
	epoch    uint32
	// placed is whether the follower holds all up to sent. Until then, sent is where it is to begin.
	placed bool
	sent   uint64
}

// NewSource returns a source without followers.
func NewSource(log Log) *Source {
	return &Source{log: log, channels: map[string]*ordered.Map[*tap, *tap]{}}
}

// Follow sends a follower what it lacks of a channel, and from then on each new run. One without
// a cursor begins at the head, or a few seconds back if it is eager. One that lacks nothing is told
// the head, by which it can see a rollback.
func (s *Source) Follow(to Follower, epoch uint32, want *wire.Want) {
	f := s.followers.Get(to)
	if f == nil {
		f = &follower{Follower: to}
		s.followers.Put(to, f)
	}
	s.remove(f.taps.Get(want.Channel))
	t := &tap{follower: f, channel: strings.Clone(want.Channel), epoch: epoch, sent: math.MaxUint64}
	if want.After != nil {
		t.sent = *want.After
	} else if after, ok := s.lately.began(t.channel); ok && want.Eager {
		t.sent = after
	}
	if s.channels[t.channel] == nil {
		s.channels[t.channel] = &ordered.Map[*tap, *tap]{}
	}
	s.channels[t.channel].Put(t, t)
	f.taps.Put(t.channel, t)
	s.catchUp(t)
}

// Unfollow ends some of a follower's channels, or all if none is named.
func (s *Source) Unfollow(to Follower, channels []string) {
	f := s.followers.Get(to)
	if f == nil {
		return
	}
	for _, channel := range channels {
		s.remove(f.taps.Get(channel))
	}
	if len(channels) == 0 {
		for t := range f.taps.All {
			s.remove(t)
		}
		s.followers.Delete(to)
	}
}

func (s *Source) remove(t *tap) {
	if t == nil {
		return
	}
	t.follower.taps.Delete(t.channel)
	t.follower.behind.Delete(t)
	if s.channels[t.channel].Delete(t); s.channels[t.channel].Len() == 0 {
		delete(s.channels, t.channel)
	}
}

// Applied sends newly saved records to the channel's followers.
func (s *Source) Applied(channel string, epoch uint32, run chain.Run) {
	s.lately.note(channel, run)
	taps := s.channels[channel]
	if taps == nil {
		return
	}
	for t := range taps.All {
		if t.placed && t.epoch == epoch && t.sent >= run.After() {
			t.send(run)
		} else {
			s.catchUp(t)
		}
	}
}

// Rebuilt says that the log has changed other than by Applied.
func (s *Source) Rebuilt() {
	s.lately = lately{}
	for f := range s.followers.All {
		for t := range f.taps.All {
			f.behind.Put(t, t)
		}
	}
}

// Confirmed answers a probe, now that the log holds all that was saved when it came. A follower
// that cannot be brought level gets no answer.
func (s *Source) Confirmed(to Follower, fresh *wire.Fresh) {
	if f := s.followers.Get(to); f != nil {
		for t := range f.behind.All {
			s.catchUp(t)
		}
		if f.behind.Len() > 0 {
			return
		}
	}
	to.Send(fresh)
}

func (s *Source) catchUp(t *tap) {
	t.follower.behind.Put(t, t)
	head, epoch, problem := s.log.Head(t.channel)
	if problem != nil || epoch != t.epoch {
		return
	}
	for runs := 0; t.sent < head.Through() && head.Through()-t.sent <= catchUpMessages && runs < catchUpRuns; runs++ {
		run, problem := s.log.Page(t.channel, epoch, t.sent, head.Through())
		if problem != nil {
			break
		}
		t.send(run)
	}
	if !t.placed || t.sent < head.Through() {
		t.follower.Send(head.Frame(t.channel, &wire.Seal{Epoch: epoch}))
		t.placed, t.sent = true, head.Through()
	}
	t.follower.behind.Delete(t)
}

// send passes on the part of a run that is new, in pieces that fit a frame.
func (t *tap) send(run chain.Run) {
	for t.sent < run.Through() {
		piece := run.Since(t.sent).Cut()
		t.follower.Send(piece.Frame(t.channel, &wire.Seal{Epoch: t.epoch}))
		t.placed, t.sent = true, piece.Through()
	}
}
