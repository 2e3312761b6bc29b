package watching

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Kind says what an Event tells.
type Kind int

// The kinds of event.
const (
	// Moved has the channel's first head, or a later one.
	Moved Kind = iota
	Stalled
	// Resumed ends a stall, and a head follows it.
	Resumed
	// Ended says that the channel has left the watch.
	Ended
	// Reset has the last place that is left of what the reader had, and a head follows it.
	Reset
)

// Head is a channel's summary, and the ends of its shard's earlier epochs, as a cursor has them.
type Head struct {
	follow.Summary
	Ends string
}

// Event is news of one channel.
type Event struct {
	Kind    Kind
	Channel string
	Head    Head
	Problem *wire.Problem
}

// Watch is one reader's channels. It keeps no events, only which channels have news, so a slow reader gets the latest.
type Watch struct {
	// Resets is set by a reader that settles what TakeChecks returns. Any other gets no Reset.
	Resets bool

	list         *List
	previewBytes int
	wake         func()
	interests    ordered.Map[string, *interest]
	// news are the interests to look at, oldest first.
	news   []*interest
	checks []Check
}

// stage is how far an interest has come. Its first head must answer a Watch that left after it began.
type stage int

const (
	unasked stage = iota
	asked
	answered
)

// interest is one watch's part in one channel.
type interest struct {
	watch   *Watch
	channel *channel
	stage   stage
	listed  bool
	ended   *wire.Problem
	// told is the head that the reader has, if hasHead, and toldStall whether it knows of a stall.
	told               follow.Summary
	hasHead, toldStall bool
	trail              trail
}

// Open returns a watch without channels. With previewBytes of 0 it gets no previews. It calls wake when Next may have more.
func (l *List) Open(previewBytes int, wake func()) *Watch {
	return &Watch{list: l, previewBytes: previewBytes, wake: wake}
}

// Add skips the channels that the watch has. It adds none if the peer would then have too many.
func (w *Watch) Add(names []string) error {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	total := w.list.channels.Len()
	for _, name := range names {
		if w.list.channels.Get(name) == nil {
			total++
		}
	}
	if total > wire.MaxChannels {
		return fmt.Errorf("a peer can watch %d channels, not %d", wire.MaxChannels, total)
	}
	var due []*channel
	for _, name := range names {
		if in := w.interests.Get(name); in != nil && in.ended == nil {
			continue
		}
		c := w.list.channels.Get(name)
		if c == nil {
			c = w.list.open(name)
		}
		in := &interest{watch: w, channel: c}
		w.interests.Put(name, in)
		c.interests = append(c.interests, in)
		// Only the answer to the last Watch gives first heads, so a stream of newcomers would starve the earlier ones.
		if in.notify(); !c.asking {
			due = append(due, c)
		}
	}
	w.list.ask(due)
	w.dropOldNews()
	return nil
}

// Has reports whether the watch has a channel that has not ended.
func (w *Watch) Has(name string) bool {
	in := w.interests.Get(name)
	return in != nil && in.ended == nil
}

// Remove skips the channels that the watch does not have.
func (w *Watch) Remove(names []string) {
	var unwanted []*channel
	for _, name := range names {
		in := w.interests.Get(name)
		if w.interests.Delete(name); in == nil || in.ended != nil {
			continue
		}
		c := in.channel
		c.interests = slices.DeleteFunc(c.interests, func(other *interest) bool { return other == in })
		if len(c.interests) == 0 {
			unwanted = append(unwanted, c)
		}
	}
	w.list.drop(unwanted)
	w.dropOldNews()
}

func (w *Watch) dropOldNews() {
	w.news = slices.DeleteFunc(w.news, func(in *interest) bool { return w.interests.Get(in.channel.name) != in })
}

// Close removes every channel.
func (w *Watch) Close() {
	var names []string
	for in := range w.interests.All {
		names = append(names, in.channel.name)
	}
	w.Remove(names)
}

// Pending reports whether Next has an event.
func (w *Watch) Pending() bool {
	for len(w.news) > 0 {
		w.news[0].checkIfDue()
		if _, has := w.news[0].next(); has {
			return true
		}
		w.news[0].listed, w.news = false, w.news[1:]
	}
	return false
}

// Next returns an event, if there is one.
func (w *Watch) Next() (Event, bool) {
	if !w.Pending() {
		return Event{}, false
	}
	in := w.news[0]
	event, _ := in.next()
	// It may have more to tell, after the other channels.
	if w.news = w.news[1:]; event.Kind != Ended {
		w.news = append(w.news, in)
	}
	switch event.Kind {
	case Moved:
		in.told, in.hasHead = event.Head.Summary, true
		in.trail.advance(event.Head)
	case Reset:
		in.trail.endReset()
		in.hasHead = false
	case Stalled:
		in.toldStall = true
	case Resumed:
		in.toldStall, in.hasHead = false, false
	case Ended:
		w.interests.Delete(event.Channel)
	}
	return event, true
}

func (in *interest) next() (event Event, has bool) {
	c := in.channel
	head, stall := c.head, cmp.Or(c.stall, in.trail.checkStall)
	head.Summary = head.WithPreviewOf(in.watch.previewBytes)
	switch {
	case in.ended != nil:
		return Event{Kind: Ended, Channel: c.name, Problem: in.ended}, true
	case in.stage != answered || in.trail.holdsBack(head.ID):
	case in.toldStall && stall == nil:
		return Event{Kind: Resumed, Channel: c.name}, true
	case in.trail.reset != nil:
		return Event{Kind: Reset, Channel: c.name, Head: *in.trail.reset}, true
	case !in.hasHead || !head.Same(in.told):
		return Event{Kind: Moved, Channel: c.name, Head: head}, true
	}
	return Event{Kind: Stalled, Channel: c.name, Problem: stall}, stall != nil && !in.toldStall
}

func (in *interest) notify() {
	if !in.listed {
		in.listed, in.watch.news = true, append(in.watch.news, in)
	}
	in.watch.wake()
}

func (c *channel) take(summary follow.Summary, news *wire.Watched) {
	if _, past := slices.BinarySearch(news.PastGap, c.number); past {
		_, lost := slices.BinarySearch(news.Lost, c.number)
		c.passGap(summary.ID, lost)
	}
	// Only an epoch's first head comes with its ends.
	if ends, given := news.Ends[summary.ID.Shard()]; given || summary.ID.Epoch() != c.head.ID.Epoch() {
		c.head.Ends = strings.Clone(ends)
	}
	if end, given := news.GapEnds[summary.ID.Shard()]; given && summary.ID.Seq() > 0 {
		c.gapEnd = end
	}
	c.head.Summary = summary
	c.setStall(nil)
}

// noteAnswer follows a head that answers the channel's last Watch.
func (c *channel) noteAnswer() {
	c.asking = false
	c.denials.Served()
	for _, in := range c.interests {
		if in.stage == asked {
			in.stage = answered
		}
	}
}

func (c *channel) hasAt(stage stage) bool {
	return slices.ContainsFunc(c.interests, func(in *interest) bool { return in.stage == stage })
}

func (c *channel) setStall(cause *wire.Problem) {
	c.stall = cause
	for _, in := range c.interests {
		in.notify()
	}
}

func (c *channel) end(problem *wire.Problem) {
	for _, in := range c.interests {
		in.ended = problem
		in.notify()
	}
}
