package feed

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A follower gets no runs of a channel that its peers only watch. It gets the channel's summary, at most
// once a tick, with the seat's word, so watching adds no write to a feed.

// summarized is a channel that some follower watches.
type summarized struct {
	name    string
	summary follow.Summary
	// known is whether the summary has all that the seat has applied in the epoch.
	known     bool
	epoch     uint32
	interests ordered.Map[*interest, *interest]
}

// interest is one follower's watch of one channel.
type interest struct {
	follower *follower
	channel  *summarized
	preview  bool
}

// Watch has a channel's summary go to a follower ahead of the seat's next word, and again whenever it has changed.
func (s *Source) Watch(to Follower, epoch uint32, want *wire.Interest) {
	f, c := s.follower(to), s.summarized[want.Channel]
	if c == nil {
		c = &summarized{name: strings.Clone(want.Channel)}
		s.summarized[c.name] = c
	}
	in := f.interests.Get(c.name)
	if in == nil {
		in = &interest{follower: f, channel: c}
		c.interests.Put(in, in)
		f.interests.Put(c.name, in)
	}
	f.epoch, in.preview = epoch, want.Preview
	f.untold.Put(in, in)
	// The caller can pause between these reads of the disk, and a word cannot. That tries again if this one fails.
	_, _ = s.summaryFor(in)
}

// Unwatch ends some of a follower's watches.
func (s *Source) Unwatch(to Follower, channels []string) {
	if f := s.followers.Get(to); f != nil {
		for _, channel := range channels {
			s.endInterest(f.interests.Get(channel))
		}
	}
}

func (s *Source) endInterest(in *interest) {
	if in == nil {
		return
	}
	in.follower.interests.Delete(in.channel.name)
	in.follower.untold.Delete(in)
	if in.channel.interests.Delete(in); in.channel.interests.Len() == 0 {
		delete(s.summarized, in.channel.name)
	}
}

func (s *Source) summarize(channel string, epoch uint32, run chain.Run) {
	c := s.summarized[channel]
	if c == nil {
		return
	}
	c.known = c.known && c.epoch == epoch && run.After() <= c.summary.ID.Seq()
	if c.known {
		c.summary = c.summary.After(run)
	}
	c.markUntold()
}

func (c *summarized) markUntold() {
	for in := range c.interests.All {
		in.follower.untold.Put(in, in)
	}
}

// forgetPreviews has them read again before their next use. Followers hide those that have expired by the present
// retention, but only the disk knows what an earlier one has taken.
func (s *Source) forgetPreviews() {
	for f := range s.followers.All {
		for in := range f.interests.All {
			if c := in.channel; c.known && c.summary.Preview != nil {
				c.known = false
				c.markUntold()
			}
		}
	}
}

func (f *follower) forgetSummaries() {
	for in := range f.interests.All {
		in.channel.known = false
		f.untold.Put(in, in)
	}
}

// sendSummaries stops at one that the seat cannot read.
func (s *Source) sendSummaries(f *follower) {
	var frames []*wire.Summary
	for in := range f.untold.All {
		summary, problem := s.summaryFor(in)
		if problem != nil {
			break
		}
		frames = append(frames, summary.Frame(in.channel.name))
		f.untold.Delete(in)
	}
	for some := range slices.Chunk(frames, wire.MaxChannels) {
		f.Send(&wire.Summaries{Shard: f.shard, Epoch: f.epoch, Summaries: some})
	}
}

func (s *Source) summaryFor(in *interest) (follow.Summary, *wire.Problem) {
	c, epoch := in.channel, in.follower.epoch
	if !c.known || c.epoch != epoch || in.preview && !c.summary.Previewed {
		read, problem := s.seat.Summary(c.name, epoch, in.preview || c.summary.Previewed)
		if problem != nil {
			return follow.Summary{}, problem
		}
		c.summary, c.known, c.epoch = read, true, epoch
	}
	if !in.preview {
		return follow.Summary{ID: c.summary.ID, Posts: c.summary.Posts}, nil
	}
	return c.summary, nil
}
