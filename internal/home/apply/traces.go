package apply

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// TraceIndex finds the posts that some traces cover.
type TraceIndex struct {
	stamps  map[chain.Stamp]bool
	byPrint map[string][]Tombstone
	byClue  map[Clue][]Tombstone
	// anyLacksClue means that every post must be hashed.
	anyLacksClue bool
}

// NewTraceIndex returns an empty one.
func NewTraceIndex() *TraceIndex {
	return &TraceIndex{stamps: map[chain.Stamp]bool{}, byPrint: map[string][]Tombstone{}, byClue: map[Clue][]Tombstone{}}
}

// Add passes over any tombstone that is no message's trace.
func (x *TraceIndex) Add(t Tombstone) {
	if !t.TracesAMessage() {
		return
	}
	key := string(t.Message.Key())
	x.stamps[t.Stamp()], x.byPrint[key], x.anyLacksClue = true, append(x.byPrint[key], t), x.anyLacksClue || t.LacksClue()
	if clue := t.Clue(); clue != (Clue{}) {
		x.byClue[clue] = append(x.byClue[clue], t)
	}
}

// Covers reports whether a post with its text has been deleted, here or in a later epoch. A force may have moved it from
// the stamp at which it was logged. Only an OldTraces finds a retry with a fresh salt whose trace LacksClue.
func (x *TraceIndex) Covers(channel string, post chain.Record, logged chain.Stamp) bool {
	first := post.FirstID()
	isPost := func(t Tombstone) bool {
		return t.Stamp() == first.Stamp() || t.Stamp() == logged || t.LacksClue() && first.Epoch() < t.Message.ID().Epoch()
	}
	if (x.stamps[first.Stamp()] || x.stamps[logged] || x.anyLacksClue) && slices.ContainsFunc(x.byPrint[fingerprint(post)], isPost) {
		return true
	}
	return len(x.byClue) > 0 && slices.ContainsFunc(x.byClue[ClueTo(channel, post)], func(t Tombstone) bool { return t.TracesRetryOf(post) })
}

// CoversSend is Covers for a post in a log, which has no ID.
func (x *TraceIndex) CoversSend(send *wire.Content) bool {
	if len(x.byPrint) == 0 || !wellFormed(send) {
		return false
	}
	earliest, _ := chain.StampsIn(send.ExpiresMs - MaxLifetime.Milliseconds())
	post := chain.Record(chain.AppendRecord(nil, fieldsOf(send, chain.NewID(earliest, 0, 0, 1))))
	isLater := func(t Tombstone) bool { return t.Stamp() >= post.FirstID().Stamp() }
	return slices.ContainsFunc(x.byPrint[fingerprint(post)], isLater) ||
		slices.ContainsFunc(x.byClue[ClueTo(send.Channel, post)], func(t Tombstone) bool { return isLater(t) && t.TracesRetryOf(post) })
}

// TracesAMessage tells a trace from an alias, a clearing or a held send key, which have the same form.
func (t Tombstone) TracesAMessage() bool {
	return t.IsTrace() && !t.IsAlias() && !t.IsClearing() && !t.HoldsAKey()
}

// TracesAMessageFrom is TracesAMessage for one that a cutoff keeps. A recovered post expires by its last ID, whose stamp
// begins the trace's sender.
func (t Tombstone) TracesAMessageFrom(cutoff chain.Stamp) bool {
	return t.TracesAMessage() && max(t.Stamp(), t.stampInSender()) >= cutoff
}

// LacksClue reports whether this is a trace from a forced shard that a release up to 0.8.3 has made.
func (t Tombstone) LacksClue() bool {
	return t.TracesAMessage() && t.Message.ID().Epoch() > 0 && t.Message.Sender() == identity.Key{}
}

// OldTraces are some that lack a clue. Nothing narrows the search for their retries' first copies, so each post is hashed
// with every date that the salt of any of those retries can have had.
type OldTraces struct {
	byPrint map[string][]Tombstone
	// dates are salts without a stem.
	dates     [][chain.SaltBytes]byte
	lastEpoch uint32
}

// NewOldTraces takes traces that lack a clue.
func NewOldTraces(traces []Tombstone) OldTraces {
	old, dates := OldTraces{byPrint: map[string][]Tombstone{}, lastEpoch: LastEpochOf(traces)}, map[[chain.SaltBytes]byte]bool{}
	for _, t := range traces {
		key := string(t.Message.Key())
		old.byPrint[key] = append(old.byPrint[key], t)
		for date := range chain.Redated([chain.SaltBytes]byte{}, t.Stamp()) {
			dates[date] = true
		}
	}
	old.dates = slices.Collect(maps.Keys(dates))
	return old
}

// LastEpochOf returns the latest epoch of some traces' messages, or 0.
func LastEpochOf(traces []Tombstone) (last uint32) {
	for _, t := range traces {
		last = max(last, t.Message.ID().Epoch())
	}
	return last
}

// CoverRetryOf reports whether a later epoch's copy of a post with its text has been deleted. It gives up once stopped fails.
func (o OldTraces) CoverRetryOf(post chain.Record, stopped func() error) (bool, error) {
	epoch := post.FirstID().Epoch()
	if epoch >= o.lastEpoch {
		return false, nil
	}
	retry := slices.Clone(post.AsFirst())
	salt, _ := retry.SaltAndPayload()
	for _, date := range o.dates {
		chain.Redate(salt, date)
		if slices.ContainsFunc(o.byPrint[fingerprint(retry)], func(t Tombstone) bool { return epoch < t.Message.ID().Epoch() }) {
			return true, nil
		} else if err := stopped(); err != nil {
			return false, err
		}
	}
	return false, nil
}
