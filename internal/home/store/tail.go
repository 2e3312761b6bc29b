package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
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

	mu sync.Mutex
	// latest are all the messages of the epoch that were stamped later than after, and no later than through.
	latest         []Post
	epoch          uint32
	after, through chain.Stamp
	walks          []parked
	// floor is the cutoff at the last restart. A force or a refill may have brought back deleted text before it.
	floor chain.Stamp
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
		if wire.IsStateLog(added.Channel) {
			continue
		}
		for seq := added.Run.After() + 1; seq <= added.Run.Through(); seq++ {
			t.latest = append(t.latest, Post{added.Channel, added.Run.Record(seq).ID()})
		}
	}
	t.through = chain.Stamp(changes.Progress.Stamp)
}

// recent returns a walk over what follows a place, if latest reaches back to it.
func (t *tails) recent(epoch uint32, after chain.Stamp) *walk {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.epoch != epoch || after < t.after || after > t.through {
		return nil
	}
	byName := map[string]*strand{}
	for _, post := range t.latest {
		if post.ID.Stamp() <= after {
			continue
		}
		if byName[post.Channel] == nil {
			byName[post.Channel] = &strand{name: post.Channel, next: post.ID}
		}
		byName[post.Channel].through = post.ID.Seq()
	}
	w := &walk{epoch: epoch, at: after, horizon: t.through}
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
	t.latest, t.epoch, t.after, t.through, t.floor = nil, epoch, at, at, chain.Stamp(from.Cutoff)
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
	epoch, at := w.epoch, w.at
	t.walks = append(t.walks, parked{w, time.AfterFunc(walkLife, func() { t.resume(epoch, at) })})
}

// resume takes out the walk that stands at a place, if there is one.
func (t *tails) resume(epoch uint32, at chain.Stamp) *walk {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.walks, func(p parked) bool { return p.epoch == epoch && p.at == at })
	if i < 0 {
		return nil
	}
	found := t.walks[i]
	found.expiry.Stop()
	t.walks = slices.Delete(t.walks, i, i+1)
	return found.walk
}

// tailView is a View with the channels' revisions from just before it, so that what it reads is no older than they say.
type tailView struct {
	*View
	counts *[revisionSlots]uint64
}

func (v tailView) revision(channel string) uint64 { return v.counts[revisionSlot(channel)] }

func (s *Shard) tailView() (v tailView, err error) {
	v.counts = new([revisionSlots]uint64)
	for i := range v.counts {
		v.counts[i] = s.revisions.counts[i].Load()
	}
	v.View, err = s.View()
	return v, err
}

// Tail answers a request with what has been applied. The request's place must be of this epoch or an earlier one.
func (s *Shard) Tail(epoch uint32, request *wire.Tail) (*wire.Tailed, error) {
	after := chain.Stamp(request.After.GetStamp())
	w := s.tails.resume(epoch, after)
	resumed := w != nil
	if !resumed {
		// Before the view, which must hold all that the walk names.
		w = s.tails.recent(epoch, after)
	}
	v, err := s.tailView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	answer, err := v.tail(request, w, resumed)
	if err == nil {
		answer.Committed = v.Progress.Stamp
	}
	return answer, err
}

// tail goes on with a walk from the request's place, or else begins one.
func (v tailView) tail(request *wire.Tail, w *walk, resumed bool) (*wire.Tailed, error) {
	if request.After == nil {
		return &wire.Tailed{Next: v.place(chain.Stamp(v.Progress.Stamp))}, nil
	}
	if shared, err := v.sharedWith(request.After); err != nil || shared < chain.Stamp(request.After.Stamp) {
		return &wire.Tailed{Next: v.place(shared), More: true, Undone: true}, err
	}
	size := int(min(request.Bytes, wire.MaxTailBytes))
	// Under retention only a survey finds where the start is.
	if w != nil && (resumed || request.After.Stamp > 0 || v.Progress.Cutoff == 0) {
		if answer, err := v.answer(w, size, resumed); !errors.Is(err, errExpired) {
			return answer, err
		}
	}
	return v.survey(request.After, size)
}

// answer takes some of a walk, and parks the rest. An old walk ends short of what has been saved since it began.
func (v tailView) answer(w *walk, size int, old bool) (*wire.Tailed, error) {
	answer := &wire.Tailed{Expired: w.atForfeit(), GivenUp: w.atForfeit()}
	for w.atForfeit() {
		w.at, w.forfeits = w.forfeits[0], w.forfeits[1:]
	}
	if !answer.Expired {
		var err error
		if answer.Messages, err = w.take(v, size); err != nil {
			return nil, err
		}
	}
	unfinished := w.left > 0 || len(w.forfeits) > 0 || answer.Expired
	answer.Next, answer.More, answer.Left = v.place(w.at), old || unfinished, w.left
	if unfinished {
		v.shard.tails.park(w)
	}
	return answer, nil
}

func (v *View) place(stamp chain.Stamp) *wire.TailPlace {
	place := &wire.TailPlace{Stamp: uint64(stamp), Epoch: v.Epoch, Begun: true}
	for _, end := range v.Progress.Ends[max(len(v.Progress.Ends)-chain.MaxEnds, 0):] {
		place.Ends = append(place.Ends, &wire.TailPlace{Stamp: end.Stamp, Epoch: end.Epoch})
	}
	return place
}

// keptOf returns how far the shard has a tail's messages, by the latest epoch that both descend from.
func (v *View) keptOf(place *wire.TailPlace) chain.Stamp {
	var theirs []chain.End
	for _, end := range append(slices.Clip(place.Ends), place) {
		theirs = append(theirs, chain.End{Epoch: end.GetEpoch(), Stamp: chain.Stamp(end.GetStamp())})
	}
	return min(v.parting(theirs).Stamp, chain.Stamp(place.Stamp))
}

// sharedWith returns how far the shard is known to have what a tail has seen. That is less than the tail's
// stamp after a force, or after its hosts were rolled back.
func (v *View) sharedWith(place *wire.TailPlace) (chain.Stamp, error) {
	shared := v.keptOf(place)
	gaps, err := v.shard.readGaps(v.moment)
	if i := slices.IndexFunc(gaps, func(gap apply.Gap) bool { return gap.After < shared && shared < gap.Until }); i >= 0 {
		return gaps[i].After, err
	}
	if shared > chain.Stamp(v.Progress.Stamp) {
		// The clocks went back too, and nothing says how far.
		return 0, err
	}
	return shared, err
}

// survey begins a walk from every channel's state. If that is slow it may outlast the request, so the walk then
// stays at the request's place, where a repeat finds it.
func (v tailView) survey(place *wire.TailPlace, size int) (*wire.Tailed, error) {
	t, after, began := &v.shard.tails, chain.Stamp(place.Stamp), time.Now()
	t.surveying.Lock()
	defer t.surveying.Unlock()
	if w := t.resume(v.Epoch, after); w != nil {
		return v.answer(w, 0, true)
	}
	w, err := v.walkFrom(after)
	if err != nil {
		return nil, v.shard.store.events.check(err)
	}
	if expired := w.at > after && v.wasOwed(place, w.at); expired || time.Since(began) > slowSurvey && w.left > 0 {
		answer := &wire.Tailed{Next: v.place(w.at), More: true, Left: w.left, Expired: expired}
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
func (v *View) walkFrom(after chain.Stamp) (*walk, error) {
	var finders []finder
	w := &walk{epoch: v.Epoch, at: after, horizon: chain.Stamp(v.Progress.Stamp)}
	err := v.shard.eachChannel(v.moment, func(name string, c channel) error {
		if wire.IsStateLog(name) {
			return nil
		}
		if gone := c.gone.ID.Stamp(); gone < chain.Stamp(v.Progress.Cutoff) {
			w.at = max(w.at, gone)
		} else if gone > after {
			w.forfeits = append(w.forfeits, gone)
		}
		if c.head.ID.Stamp() > after && c.head != c.gone {
			finders = append(finders, finder{channel: c, name: name, view: v})
		}
		return nil
	})
	slices.Sort(w.forfeits)
	lower, upper := v.shard.bounds(kindRecord)
	iterator, opening := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if opening != nil {
		return nil, opening
	}
	defer iterator.Close()
	if cutoff := v.tailCutoff(after); cutoff > after {
		for _, f := range finders {
			f.iterator = iterator
			if last := f.lastBefore(cutoff).Stamp(); last < cutoff {
				w.at = max(w.at, last)
			}
			err = cmp.Or(err, f.err)
		}
	}
	for _, f := range finders {
		if err != nil || f.head.ID.Stamp() <= w.at {
			continue
		}
		f.iterator = iterator
		next := f.idAt(f.gone.ID.Seq() + 1)
		if next.Stamp() <= w.at {
			next = f.idAt(f.count(func(id chain.ID) bool { return id.Stamp() <= w.at }) + 1)
		}
		w.add(&strand{name: f.name, next: next, through: f.head.ID.Seq()})
		err = cmp.Or(err, f.err)
	}
	return w, err
}
