package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxLatest is some seconds of a busy shard. A tail that is further behind looks through all the channels.
	maxLatest = 1 << 14
	// parkedBytes bounds the walks that wait for their tails.
	parkedBytes = 4 * walkBytes
	// walkLife is how long a walk waits for its tail's next request.
	walkLife   = 30 * time.Second
	slowSurvey = time.Second
)

// tails is what a shard keeps in memory for those who tail it.
type tails struct {
	// surveying is held while all the channels are looked through.
	surveying sync.Mutex
	indexed   wholeIndex

	mu sync.Mutex
	// latest are all the messages and writes of the epoch that were stamped later than after, and no later than through.
	latest         []Post
	epoch          uint32
	after, through chain.Stamp
	walks          []parked
	// floor is the cutoff at the last restart. A force or a refill may have brought back deleted text before it.
	floor expiry.Cutoff
}

type parked struct {
	*walk
	expiry *time.Timer
}

// note takes what an Apply has added once that shows.
func (t *tails) note(changes *apply.Changes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.latest) >= maxLatest {
		// A channel's messages are in order, but those of one Apply are not.
		t.after = max(t.after, slices.MaxFunc(t.latest[:maxLatest/2], func(a, b Post) int { return a.ID.Compare(b.ID) }).ID.Stamp())
		t.latest = slices.Delete(t.latest, 0, maxLatest/2)
	}
	for _, added := range changes.Runs {
		for seq := added.Run.After() + 1; seq <= added.Run.Through(); seq++ {
			t.latest = append(t.latest, Post{added.Channel, added.Run.Record(seq).ID()})
		}
	}
	t.through = chain.Stamp(changes.Progress.Stamp)
}

// recent returns a walk over what follows a place, if latest reaches back to it.
func (t *tails) recent(epoch uint32, after chain.Stamp, withState bool) *walk {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.epoch != epoch || after < t.after || after > t.through {
		return nil
	}
	byName := map[string]*strand{}
	for _, post := range t.latest {
		if post.ID.Stamp() <= after || !withState && wire.IsStateLog(post.Channel) {
			continue
		}
		if byName[post.Channel] == nil {
			byName[post.Channel] = &strand{name: post.Channel, next: post.ID}
		}
		byName[post.Channel].through = post.ID.Seq()
	}
	w := &walk{epoch: epoch, at: after, horizon: t.through, withState: withState}
	for _, st := range byName {
		w.add(st)
	}
	return w
}

// restart is for a state that did not come from Apply.
func (t *tails) restart(epoch uint32, from *savepb.Progress) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := chain.Stamp(from.Stamp)
	t.latest, t.epoch, t.after, t.through, t.floor = nil, epoch, at, at, apply.CutoffOf(from)
}

// park makes room first by what the older walks have read ahead, which costs far less to redo than a survey.
func (t *tails) park(w *walk) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w.rivals = len(t.walks)
	over := w.bytes() - parkedBytes
	for _, p := range t.walks {
		over += p.bytes()
	}
	for i := 0; over > 0 && i < len(t.walks); i++ {
		over -= t.walks[i].shed()
	}
	for ; over > 0 && len(t.walks) > 0; t.walks = slices.Delete(t.walks, 0, 1) {
		t.walks[0].expiry.Stop()
		over -= t.walks[0].bytes()
	}
	epoch, at, withState := w.epoch, &wire.TailPlace{Stamp: uint64(w.at), Begun: true, Spared: w.spared.Bytes(), SparedAll: uint64(w.spared.All)}, w.withState
	t.walks = append(t.walks, parked{w, time.AfterFunc(walkLife, func() { t.resume(epoch, at, withState) })})
}

// resume takes out the walk that stands at a place, if there is one.
func (t *tails) resume(epoch uint32, at *wire.TailPlace, withState bool) *walk {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.walks, func(p parked) bool {
		return p.epoch == epoch && uint64(p.at) == at.GetStamp() && p.withState == withState && (isStart(at) || p.spared == expiry.Of(at.GetSparedAll(), at.GetSpared()))
	})
	if i < 0 {
		return nil
	}
	found := t.walks[i]
	found.expiry.Stop()
	t.walks = slices.Delete(t.walks, i, i+1)
	return found.walk
}

// isStart reports whether a tail asks for the oldest that is kept.
func isStart(place *wire.TailPlace) bool { return place.GetStamp() == 0 && !place.GetBegun() }

// tailView is a View with the channels' revisions from just before it, so that what it reads is no older than they say.
type tailView struct {
	*View
	tailing
	counts *[revisionSlots]uint64
	gaps   apply.Gaps
}

func (v tailView) revision(channel string) uint64 { return v.counts[revisionSlot(channel)] }

func (s *Shard) tailView() (v tailView, err error) {
	v.counts = new([revisionSlots]uint64)
	for i := range v.counts {
		v.counts[i] = s.revisions.counts[i].Load()
	}
	if v.View, err = s.View(); err != nil {
		return v, err
	}
	if v.gaps, err = s.readGaps(v.moment); err != nil {
		v.Close()
	}
	return v, err
}

// Tail answers a request with what has been applied. The request's place must be of this epoch or an earlier one.
func (s *Shard) Tail(ctx context.Context, epoch uint32, request *wire.Tail) (*wire.Tailed, error) {
	after, withState := chain.Stamp(request.After.GetStamp()), request.State != nil
	w := s.tails.resume(epoch, request.After, withState)
	resumed := w != nil
	if !resumed {
		// Before the view, which must hold all that the walk names.
		w = s.tails.recent(epoch, after, withState)
	}
	v, err := s.tailView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	v.tailing = tailing{ctx, request.State}
	answer, err := v.tail(request, w, resumed)
	if err == nil {
		answer.Committed, answer.WithState = v.Progress.Stamp, withState
		if withState {
			answer.Next.Merged = &wire.TailPlace{Stamp: v.Progress.Stamp, Term: v.gaps.TermAt(chain.Stamp(v.Progress.Stamp))}
		}
	}
	if len(answer.GetMessages()) > 0 {
		answer.TermStarts = v.gaps.TermsAcross(after, chain.Stamp(answer.Next.Stamp))
	}
	return answer, err
}

// tail goes on with a walk from the request's place, or else begins one.
func (v tailView) tail(request *wire.Tail, w *walk, resumed bool) (*wire.Tailed, error) {
	if request.After == nil {
		return &wire.Tailed{Next: v.place(chain.Stamp(v.Progress.Stamp))}, nil
	}
	if shared := v.sharedWith(request.After); shared < chain.Stamp(request.After.Stamp) || v.lostMerged(request.After) {
		return &wire.Tailed{Next: v.place(shared), More: true, Undone: true}, nil
	}
	if w != nil && !resumed && v.beginsWithOwnExpired(w) {
		w = nil
	} else if w != nil && !resumed {
		w.spared = v.sparedAt(request.After)
	}
	size := int(min(request.Bytes, wire.MaxTailBytes))
	// Under retention only a survey finds where the start is.
	if w != nil && (resumed || request.After.Stamp > 0 || apply.CutoffOf(v.Progress).IsZero()) {
		if answer, err := v.answer(w, size, resumed); !errors.Is(err, errExpired) {
			return answer, err
		}
	}
	return v.survey(request.After, size)
}

// answer takes some of a walk, and parks the rest. An old walk ends short of what has been saved since it began.
func (v tailView) answer(w *walk, size int, old bool) (*wire.Tailed, error) {
	answer := &wire.Tailed{TrimmedThrough: uint64(w.trimmed)}
	for w.atForfeit() {
		own := w.forfeits[0] == w.ownExpiry
		givenUp := !own && w.forfeits[0] != w.expiry
		if answer.Expired && givenUp != answer.GivenUp {
			// An export goes on past damage, which must not hide that retention has overtaken it.
			break
		}
		answer.Expired, answer.GivenUp, answer.OwnRetention = true, givenUp, own && (answer.OwnRetention || !answer.Expired)
		w.at, w.forfeits = w.forfeits[0], w.forfeits[1:]
	}
	if !answer.Expired {
		var err error
		var missed missedEntries
		if answer.Messages, missed, err = w.take(v, size); err != nil {
			return nil, err
		}
		answer.Expired, answer.OwnRetention = missed != missedNone, missed == missedByOwnRetention
	}
	unfinished := w.left > 0 || len(w.forfeits) > 0 || answer.Expired
	answer.Next, answer.More, answer.Left = v.placeOf(w), old || unfinished, w.left
	if unfinished {
		v.shard.tails.park(w)
	}
	return answer, nil
}

func (v tailView) placeOf(w *walk) *wire.TailPlace {
	// A write can come long after the message that it is about.
	if w.at >= w.spared.Latest() && (!w.withState || w.at >= w.horizon) {
		w.spared = expiry.Cutoff{}
	}
	place := v.place(w.at)
	place.Spared, place.SparedAll = w.spared.Bytes(), uint64(w.spared.All)
	return place
}

// sparedAt returns the cutoffs of whose work a tail is not told. It is told of all if they are too long to be the shard's.
func (v tailView) sparedAt(place *wire.TailPlace) expiry.Cutoff {
	const slack = 4 << 10
	switch {
	case isStart(place) && v.filter != nil:
		return apply.CutoffOf(v.Progress)
	case isStart(place):
		return expiry.Of(0, v.Progress.OwnCutoffs)
	case len(place.Spared) > len(v.Progress.OwnCutoffs)+slack:
		return expiry.Cutoff{}
	}
	return expiry.Of(min(place.SparedAll, v.Progress.Cutoff), place.Spared)
}

func (v tailView) place(stamp chain.Stamp) *wire.TailPlace {
	place := &wire.TailPlace{Stamp: uint64(stamp), Epoch: v.Epoch, Term: v.gaps.TermAt(stamp), Begun: true}
	for _, end := range v.Progress.Ends[max(len(v.Progress.Ends)-chain.MaxEnds, 0):] {
		place.Ends = append(place.Ends, &wire.TailPlace{Stamp: end.Stamp, Epoch: end.Epoch})
	}
	return place
}

// sharedWith returns how far the shard is proved to have what a tail has seen. That is less than the tail's
// stamp after a force, or after its hosts were rolled back.
func (v tailView) sharedWith(place *wire.TailPlace) chain.Stamp {
	var theirs []chain.End
	for _, end := range place.Ends {
		theirs = append(theirs, chain.End{Epoch: end.GetEpoch(), Stamp: chain.Stamp(end.GetStamp())})
	}
	stamp := chain.Stamp(place.Stamp)
	shared := v.parting(theirs).Stamp
	if end, had := v.endOf(place.Epoch); had && !v.mayBeRival(place.Epoch, theirs) {
		end = min(end, chain.Stamp(v.Progress.Stamp))
		termEnd, hadTerm := v.gaps.EndOfTerm(place.Term)
		switch cut := v.cutOf(place.Epoch); {
		case hadTerm:
			// One term has one history.
			return min(stamp, termEnd, end)
		case stamp > end || insideGap(v.gaps, stamp) || cut.GetReplaced() != 0 && place.Stamp >= cut.Replaced:
		case place.Term == 0 || v.gaps.TermAt(stamp) == 0:
			return stamp
		}
		for _, earlier := range place.Earlier[:min(len(place.Earlier), wire.MaxEarlierTerms)] {
			if termEnd, hadTerm := v.gaps.EndOfTerm(earlier.GetTerm()); hadTerm {
				shared = max(shared, min(chain.Stamp(earlier.Stamp), termEnd, end))
			}
		}
	}
	return min(shared, stamp)
}

// survey begins a walk from every channel's state. If that is slow it may outlast the request, so the walk then
// stays at the request's place, where a repeat finds it.
func (v tailView) survey(place *wire.TailPlace, size int) (*wire.Tailed, error) {
	t, after, began := &v.shard.tails, chain.Stamp(place.Stamp), time.Now()
	t.surveying.Lock()
	defer t.surveying.Unlock()
	if w := t.resume(v.Epoch, place, v.filter != nil); w != nil {
		return v.answer(w, 0, true)
	}
	w, err := v.walkFrom(after, v.filter != nil, v.sparedAt(place))
	if err != nil {
		return nil, v.shard.store.events.check(err)
	}
	if w.expiry > 0 && w.expiry >= w.spared.All && v.wasOwed(place, w.expiry) {
		w.forfeits = slices.Insert(w.forfeits, 0, w.expiry)
	}
	if expired := w.at > after && v.wasOwed(place, w.at); expired || time.Since(began) > slowSurvey && w.left > 0 {
		answer := &wire.Tailed{Next: v.placeOf(w), More: true, Left: w.left, Expired: expired}
		t.park(w)
		return answer, nil
	}
	return v.answer(w, size, false)
}

// wasOwed reports whether a tail at a place was to get a message that retention has removed.
func (v *View) wasOwed(place *wire.TailPlace, removed chain.Stamp) bool {
	keptMs := max(chain.Stamp(v.Progress.Cutoff).UnixMilli()-removed.UnixMilli(), 0)
	return place.Stamp > 0 || place.Begun && (place.WaitedMs == 0 || uint64(keptMs) <= place.WaitedMs)
}

// walkFrom begins after a stamp or, if that is later, after the last message that retention has removed.
func (v *View) walkFrom(after chain.Stamp, withState bool, spared expiry.Cutoff) (*walk, error) {
	cutoff := v.tailCutoff(after).Or(spared)
	w := &walk{epoch: v.Epoch, at: after, horizon: chain.Stamp(v.Progress.Stamp), withState: withState, spared: spared}
	finders, err := v.noteRemoved(w)
	lower, upper := v.shard.bounds(kindRecord)
	iterator, opening := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if opening != nil {
		return nil, opening
	}
	defer iterator.Close()
	if cutoff := cutoff.All; cutoff > after {
		for _, f := range finders {
			if wire.IsStateLog(f.name) {
				continue
			}
			f.iterator = iterator
			if last := f.lastBefore(cutoff).Stamp(); last < cutoff {
				w.at = max(w.at, last)
			}
			err = cmp.Or(err, f.err)
		}
	}
	for _, f := range finders {
		// Retention removes no write, so those from before the first message that is kept are still owed.
		from := w.at
		if wire.IsStateLog(f.name) {
			from = after
		} else if own := cutoff.In(f.name); own > max(from, cutoff.All) && err == nil {
			f.iterator = iterator
			if last := f.lastBefore(own).Stamp(); last > from && last < own {
				if from = last; last >= spared.In(f.name) {
					w.ownExpiry = max(w.ownExpiry, last)
				}
			}
			err = f.err
		}
		if err != nil || f.head.ID.Stamp() <= from {
			continue
		}
		f.iterator = iterator
		next := f.idAt(f.gone.ID.Seq() + 1)
		if next.Stamp() <= from {
			next = f.idAt(f.count(func(id chain.ID) bool { return id.Stamp() <= from }) + 1)
		}
		w.add(&strand{name: f.name, next: next, through: f.head.ID.Seq()})
		err = cmp.Or(err, f.err)
	}
	if w.ownExpiry > w.at {
		w.forfeits = append(w.forfeits, w.ownExpiry)
	}
	slices.Sort(w.forfeits)
	if withState && w.at > after {
		w.at, w.expiry = after, w.at
	}
	return w, err
}

// noteRemoved tells a new walk what has gone after its place, and returns the channels that have more for it.
func (v *View) noteRemoved(w *walk) (finders []finder, err error) {
	after, expired := w.at, apply.CutoffOf(v.Progress)
	err = v.shard.eachChannel(v.moment, func(name string, c channel) error {
		switch gone, isState := c.gone.ID.Stamp(), wire.IsStateLog(name); {
		case isState && !w.withState:
			return nil
		case gone <= after:
		case isState:
			w.trimmed = max(w.trimmed, gone)
		case gone < chain.Stamp(v.Progress.Cutoff):
			w.at = max(w.at, gone)
		case gone < w.spared.In(name):
		case gone < expired.In(name):
			w.ownExpiry = max(w.ownExpiry, gone)
		default:
			w.forfeits = append(w.forfeits, gone)
		}
		if c.head.ID.Stamp() > after && c.head != c.gone {
			finders = append(finders, finder{channel: c, name: name, view: v})
		}
		return nil
	})
	return finders, err
}
