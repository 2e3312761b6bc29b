package feed

import (
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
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

// Expire withdraws the previews from before the seat's logged cutoff. Followers hide them sooner, by their maps'
// retention, but that may already be longer than the one by which the cutoff was logged.
func (s *Source) Expire(cutoff expiry.Cutoff) {
	if cutoff.Latest() <= s.oldestPreview || cutoff == s.expired {
		return
	}
	s.oldestPreview, s.expired = math.MaxUint64, cutoff
	for f := range s.followers.All {
		for in := range f.interests.All {
			c := in.channel
			if previewStamp(c.summary) < cutoff.In(c.name) {
				c.summary.Preview = nil
				c.markUntold()
			}
			s.oldestPreview = min(s.oldestPreview, previewStamp(c.summary))
		}
	}
}

func previewStamp(summary follow.Summary) chain.Stamp {
	if summary.Preview == nil {
		return math.MaxUint64
	}
	return chain.IDFromBytes(summary.Preview.Id).Stamp()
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
	}
	if len(frames) == 0 {
		return
	}
	// They are read last, so that no summary is newer.
	breaks, problem := s.seat.Breaks(f.epoch)
	if problem != nil {
		return
	}
	for _, frame := range frames {
		f.untold.Delete(f.interests.Get(frame.Channel))
	}
	for some := range slices.Chunk(frames, wire.MaxChannels) {
		news := &wire.Summaries{Shard: f.shard, Epoch: f.epoch, Summaries: some}
		if !slices.Equal(breaks.Gaps, f.breaks.Gaps) || breaks.Ends != f.breaks.Ends {
			news.Gaps, news.Ends, f.breaks = breaks.Gaps, breaks.Ends, breaks
		}
		f.Send(news)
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
	s.oldestPreview = min(s.oldestPreview, previewStamp(c.summary))
	return c.summary, nil
}
