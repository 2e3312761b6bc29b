package feed

import (
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A channel stays watched for so many renewals after its last watcher has gone, unless there are over manyWatched.
const (
	lingerRenewals = int(2 * time.Minute / renewEvery)
	manyWatched    = 100_000
)

// Watched is a channel's summary, which the reader keeps current until all who have asked for it release it.
// Unless it is later than the last, a summary counts only once its seat's word has followed it. So a seat that lags sets none back.
type Watched struct {
	// Version rises with each change of the summary, from 1.
	Version uint32
	known   bool
	home    *home
	follow.Summary
	Channel string

	wantsPreview bool
	holders      int
	// idle counts the renewals that have found no holder.
	idle      int
	unvouched *wire.Summary
	// askedAfter is the last probe before a source was first asked for it. What comes before the echo of a later
	// one may be left from an earlier watch.
	askedAfter time.Duration
	// first is that summary if it was recent, until any has counted.
	first follow.Summary
}

// watchlist is the channels that the bridge watches at one home.
type watchlist struct {
	watched ordered.Map[string, *Watched]
	// newlyWatched and unwatched are what the source has yet to be told.
	newlyWatched ordered.Map[*Watched, *Watched]
	unwatched    []string
	// unvouched have a summary that waits for the source's word.
	unvouched ordered.Map[*Watched, *Watched]
	// wantsWord is set while a watcher waits for a quorum check that has not been asked for.
	wantsWord bool
	breaks    follow.Breaks
}

// Has reports whether the summary has come, with its preview if that is needed.
func (w *Watched) Has(preview bool) bool { return w.known && (w.Previewed || !preview) }

// Latest returns the newest summary that has come, with or without its seat's word. It may be old, but its post has been saved.
func (w *Watched) Latest() follow.Summary {
	if w.known {
		return w.Summary
	}
	return w.first
}

// ConfirmedAt returns the last time at which a summary that has come provably had all that the home had saved.
func (w *Watched) ConfirmedAt() time.Duration { return w.home.freshAt }

// Covers reports whether a summary that has come has all that was saved before a call of Confirm at a time.
// Unlike ConfirmedAt, it rests on no seat's estimate of this bridge's clock.
func (w *Watched) Covers(askedAt time.Duration) bool { return w.home.coveredAt >= askedAt }

// Breaks returns the home's, up to the latest summary.
func (w *Watched) Breaks() follow.Breaks { return w.home.breaks }

// Home returns the channel's shard.
func (w *Watched) Home() uint32 { return w.home.shard }

// Release undoes one Watch.
func (w *Watched) Release() { w.holders-- }

// Watch returns a channel's summary, which may have yet to come.
func (r *Reader) Watch(channel string, preview bool) *Watched {
	w := r.watched[channel]
	asked := w != nil && (w.wantsPreview || !preview)
	if w == nil {
		w = &Watched{Channel: strings.Clone(channel), home: &r.homes[r.netmap.Home(channel)], askedAfter: wire.Never}
		r.watched[w.Channel] = w
		w.home.watched.Put(w.Channel, w)
	}
	if !asked {
		w.wantsPreview = preview
		w.home.newlyWatched.Put(w, w)
		r.Confirm(w)
	}
	w.holders, w.idle = w.holders+1, 0
	return w
}

// Watches reports whether the bridge watches a channel already.
func (r *Reader) Watches(channel string) bool { return r.watched[channel] != nil }

// WatchedChannels returns how many it watches.
func (r *Reader) WatchedChannels() int { return len(r.watched) }

// LimitLingering gives up channels without a watcher early, while it watches more than so many.
func (r *Reader) LimitLingering(channels int) { r.lingerLimit = min(channels, manyWatched) }

// Confirm asks for a quorum check at a channel's home, whose outcome Covers shows.
func (r *Reader) Confirm(w *Watched) { r.wantWord(w.home) }

func (r *Reader) wantWord(h *home) {
	if !h.wantsWord && h.source != "" {
		h.wantsWord = true
		r.wantTurn(h)
	}
}

// Summaries takes those that a bridge has sent.
func (r *Reader) Summaries(now time.Duration, from string, frame *wire.Summaries) {
	if !r.netmap.HasSeat(from, frame.Shard) || frame.Epoch != r.netmap.Shards[frame.Shard].Epoch {
		return
	}
	h := &r.homes[frame.Shard]
	if h.gaps.hear(frame); from != h.source {
		return
	}
	// A seat that lags has only some of the same. Those of another history may end earlier.
	if gaps := follow.Gaps(frame.Gaps); len(gaps) > 0 && !h.breaks.Gaps.Include(gaps.End()) {
		h.breaks.Gaps = gaps
	}
	if frame.Ends != "" {
		h.breaks.Ends = strings.Clone(frame.Ends)
	}
	for _, summary := range frame.Summaries {
		switch w := h.watched.Get(summary.Channel); {
		case w == nil:
		case r.withhold(now, h, chain.IDFromBytes(summary.Id).Stamp().UnixMilli()):
			return
		case w.Version > 0 && chain.IDFromBytes(summary.Id).Compare(w.ID) > 0:
			r.takeSummary(now, w, summary)
		default:
			w.unvouched = summary
			if h.unvouched.Put(w, w); w.Version == 0 && r.isRecent(now, summary) {
				w.first = r.parseSummary(now, summary)
			}
		}
	}
}

// isRecent reports whether a summary's head shows that its seat is not far behind, and so lacks no deletion that is overdue.
func (r *Reader) isRecent(now time.Duration, summary *wire.Summary) bool {
	const recentTime = 5 * time.Second
	return r.NetworkMs(now)-chain.IDFromBytes(summary.Id).Stamp().UnixMilli() <= recentTime.Milliseconds()
}

// takeVouched follows the source's word.
func (r *Reader) takeVouched(now time.Duration, h *home, echo time.Duration) {
	for w := range h.unvouched.All {
		if echo > w.askedAfter {
			r.takeSummary(now, w, w.unvouched)
		}
	}
}

func (r *Reader) parseSummary(now time.Duration, frame *wire.Summary) follow.Summary {
	summary := follow.ParseSummary(frame)
	if r.hasExpired(now, frame.Channel, summary.Preview) {
		summary.Preview = nil
	}
	return summary
}

func (r *Reader) takeSummary(now time.Duration, w *Watched, frame *wire.Summary) {
	summary := r.parseSummary(now, frame)
	if !w.known || !summary.Same(w.Summary) {
		w.Version++
	}
	w.Summary, w.known, w.unvouched, w.first = summary, true, nil, follow.Summary{}
	w.home.unvouched.Delete(w)
}

func (r *Reader) hasExpired(now time.Duration, channel string, preview *wire.Preview) bool {
	kept := r.netmap.RetentionOf(channel)
	return preview != nil && kept > 0 && (r.NetworkMs(now)-chain.IDFromBytes(preview.Id).Stamp().UnixMilli())/1000 >= kept
}

// askForHiddenPreviews follows a change of the retention, which may have come in time to save their posts.
func (r *Reader) askForHiddenPreviews(h *home) {
	for w := range h.watched.All {
		if w.wantsPreview && w.Preview == nil {
			h.newlyWatched.Put(w, w)
			r.Confirm(w)
		}
	}
}

// askAfresh prepares for another source.
func (l *watchlist) askAfresh() {
	for w := range l.watched.All {
		l.unvouched.Delete(w)
		l.newlyWatched.Put(w, w)
	}
	l.unwatched = nil
}

func (l *watchlist) forgetSummaries() {
	l.breaks = follow.Breaks{}
	for w := range l.watched.All {
		w.known, w.first = false, follow.Summary{}
	}
}

func (r *Reader) tellWatchlist(now time.Duration, h *home) {
	epoch := r.netmap.Shards[h.shard].Epoch
	for channels := range slices.Chunk(h.unwatched, wire.MaxChannels) {
		r.effects.Tell(h.source, &wire.Follow{Shard: h.shard, Epoch: epoch, Unwatch: channels})
	}
	for some := range slices.Chunk(h.newlyWatched.Values(), followPiece) {
		request := &wire.Follow{Shard: h.shard, Epoch: epoch}
		for _, w := range some {
			w.askedAfter = min(w.askedAfter, h.lastProbe)
			request.Watch = append(request.Watch, &wire.Interest{Channel: w.Channel, Preview: w.wantsPreview})
		}
		r.tellPiece(now, h, request)
	}
	h.newlyWatched, h.unwatched = ordered.Map[*Watched, *Watched]{}, nil
}

// reviewWatchlist gives up the channels that have long had no watcher, and the previews that retention has reached.
func (r *Reader) reviewWatchlist(now time.Duration, h *home) {
	for w := range h.watched.All {
		if r.hasExpired(now, w.Channel, w.Preview) {
			w.Preview = nil
			w.Version++
		}
		if w.holders > 0 {
			continue
		}
		if w.idle++; w.idle > lingerRenewals || len(r.watched) > r.lingerLimit {
			delete(r.watched, w.Channel)
			h.watched.Delete(w.Channel)
			h.newlyWatched.Delete(w)
			h.unwatched = append(h.unwatched, w.Channel)
		}
	}
	if h.source == "" {
		h.unwatched = nil
	} else {
		r.tellWatchlist(now, h)
	}
}
