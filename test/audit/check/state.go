package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// State is the check of channels' entries and counts.
const State Promise = "state"

// entryStory is all that one entry's writer did, in order.
type entryStory struct{ writes, repeats []*record.StateWrite }

func ackOf(w *record.StateWrite) record.Time {
	if last := w.Attempts[len(w.Attempts)-1]; last.Outcome == record.OK {
		return last.Ended
	}
	return never
}

func (c *checker) checkState() {
	stories := map[string]map[string]entryStory{}
	byN := func(a, b *record.StateWrite) int { return cmp.Compare(a.N, b.N) }
	for _, w := range slices.SortedStableFunc(slices.Values(c.StateWrites), byN) {
		if stories[w.Channel] == nil {
			stories[w.Channel] = map[string]entryStory{}
		}
		story := stories[w.Channel][w.Entry()]
		if w.Repeat {
			story.repeats = append(story.repeats, w)
		} else {
			story.writes = append(story.writes, w)
		}
		stories[w.Channel][w.Entry()] = story
		for _, attempt := range w.Attempts {
			if record.LacksMessage(attempt) {
				if c.mayGoFrom(w.Channel, w.About) > attempt.Ended {
					c.breach(State, "%s could not write about %s in %s at %v, which nothing had taken away", attempt.Peer, w.About, w.Channel, attempt.Began)
				}
			} else if !c.touches(attempt, slices.Concat(c.windows(record.Overload, w.Channel), c.windows(record.Doubt, w.Channel))) {
				c.checkRead("a write to the state of "+w.Channel, attempt, record.OK, w.Channel)
			}
		}
	}
	for _, read := range c.StateReads {
		c.report.StateViews += len(read.Views)
		if read.Forbidden && len(read.Views) > 0 || len(read.Views) > 0 && c.lapsed(read.Peer, read.Began, read.Ended) {
			c.breach(Access, "%s had no grant at %v, and read the state of %s", read.Peer, read.Began, read.Channel)
		} else if !read.Forbidden {
			c.checkStateRead(read, stories[read.Channel])
		}
	}
}

func (c *checker) checkStateRead(read *record.StateRead, stories map[string]entryStory) {
	c.checkRead("a read of the state of "+read.Channel, read.Call, record.OK, read.Channel)
	if follow := read.Follow; read.Reset && !c.mayReset(read.Channel, follow.Ended) {
		c.breach(State, "%s had to read the state of %s again at %v, and no force had come", read.Peer, read.Channel, follow.Ended)
	} else if follow != nil && !read.Reset {
		c.checkCall("a follower of the state of "+read.Channel, *follow, record.Dropped, read.Channel)
	}
	for _, view := range read.Views {
		counts := map[string]int{}
		for entry := range view.Values {
			name, _, _ := strings.Cut(entry, " ")
			if counts[name]++; stories[entry].writes == nil {
				c.breach(State, "%s had the entry %q in %s, which nobody wrote", read.Peer, entry, read.Channel)
			} else if stories[entry].writes[0].About != read.About {
				c.breach(State, "%s asked for the entries about %q in %s, and got %q", read.Peer, read.About, read.Channel, entry)
			}
		}
		if !maps.Equal(counts, view.Counts) {
			c.breach(State, "%s had the counts %v in %s at %v, beside the entries %v", read.Peer, view.Counts, read.Channel, view.At, view.Values)
		}
	}
	for entry, story := range stories {
		if len(story.writes) > 0 && story.writes[0].About == read.About {
			c.checkViews(read, entry, story)
		}
	}
}

// mayGoFrom returns the earliest that retention or a force can have taken a message, and its entries with it.
func (c *checker) mayGoFrom(channel, message string) record.Time {
	id, err := shardline.ParseID(message)
	if err != nil {
		return never
	}
	from, savedAt := never, record.TimeOf(id.Time())
	for _, w := range c.windows(record.Retention) {
		if expiry := savedAt.Add(w.Keep - clockError - c.slack); expiry <= w.To {
			from = min(from, max(w.From, expiry))
		}
	}
	for _, w := range c.windows(record.Forced, channel) {
		if savedAt.Add(clockError+c.slack) >= w.From {
			from = min(from, c.outageOf(w, channel))
		}
	}
	return from
}

// checkViews finds, for each view, the earliest write that explains it and is no older than the last view's.
func (c *checker) checkViews(read *record.StateRead, entry string, story entryStory) {
	excuses := slices.Concat(c.excuses(read.Peer, read.Channel), c.windows(record.Overload, read.Channel))
	had, goneFrom := 0, c.mayGoFrom(read.Channel, read.About)
	for i, view := range read.Views {
		heldUntil := read.Began
		if i+1 < len(read.Views) {
			heldUntil = read.Views[i+1].At
		} else if read.Follow != nil {
			heldUntil = read.Follow.Ended
		}
		if heldUntil = min(heldUntil, goneFrom); view.At >= goneFrom {
			return
		}
		// A count of writes stands for the last of them.
		owed := sort.Search(len(story.writes), func(n int) bool {
			acked := ackOf(story.writes[n])
			return acked == never || acked.Add(c.slack) >= read.Began && dueAfter(acked, deliveryTime+c.slack, excuses) >= heldUntil
		})
		begun := sort.Search(len(story.writes), func(n int) bool { return story.writes[n].Attempts[0].Began > view.At.Add(c.slack) })
		value, least := view.Values[entry], max(owed, had)
		if n := story.firstWith(value, least, begun); n >= 0 {
			had = n
		} else if !c.forceExplains(read.Channel, story, view, value, least, begun) {
			c.breach(State, "%s had %q as %q in %s from %v to %v, when it was owed %d of the entry's writes", read.Peer, entry, value, read.Channel, view.At, max(heldUntil, view.At), least)
			return
		}
	}
}

func valueOf(w *record.StateWrite) string {
	if w.Clears {
		return ""
	}
	return strconv.Itoa(w.N)
}

// firstWith returns the least count of writes, within some bounds, after which the entry has a value, or -1.
func (s entryStory) firstWith(value string, least, most int) int {
	for n := least; n <= most; n++ {
		if n == 0 && value == "" || n > 0 && valueOf(s.writes[n-1]) == value {
			return n
		}
	}
	return -1
}

// forceExplains reports whether a force can have lost the writes that a view lacks. The entry then has an earlier
// value or none, and a repeat of a lost write is saved anew.
func (c *checker) forceExplains(channel string, story entryStory, view record.StateView, value string, least, begun int) bool {
	mayBeLost := func(w *record.StateWrite) bool {
		return slices.ContainsFunc(c.windows(record.Forced, channel), func(forced *record.Window) bool {
			return c.outageOf(forced, channel) <= view.At && ackOf(w) >= forced.From && w.Attempts[0].Began <= forced.To
		})
	}
	savedAnew := func(repeat *record.StateWrite) bool {
		first := slices.IndexFunc(story.writes, func(w *record.StateWrite) bool { return w.N == repeat.N })
		return valueOf(repeat) == value && repeat.Attempts[0].Began <= view.At && first >= 0 && mayBeLost(story.writes[first])
	}
	for least > 0 && mayBeLost(story.writes[least-1]) {
		least--
	}
	purged := value == "" && least < begun && slices.ContainsFunc(story.writes[least:begun], mayBeLost)
	return purged || story.firstWith(value, least, begun) >= 0 || slices.ContainsFunc(story.repeats, savedAnew)
}
