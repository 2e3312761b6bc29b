// Package feature lists what a bridge of this release can save: the kinds of record, and their feature levels.
// docs/record-kinds.md says how to add one.
package feature

import (
	"github.com/shardline/shardline/internal/proto/wire"
)

// Right is what a sender's grant must allow in the channel.
type Right int

// The rights.
const (
	MayPost Right = iota
	// MayPostOrModerate also lets a moderator act on others' messages, within a rate limit of its own.
	MayPostOrModerate
	// MayPostUnlessShared needs the right to moderate instead, for an entry that is the channel's own.
	MayPostUnlessShared
	// Nobody is for records that only a shard itself makes.
	Nobody
)

// Cost is what a record is charged to.
type Cost int

// The costs.
const (
	// Rates are the limits on messages and bytes, of the user and of the channel.
	Rates Cost = iota
	RatesAndSlowMode
	// OwnRates are the same limits as Rates, counted apart from posts.
	OwnRates
)

// Retention is how long a record keeps its payload.
type Retention int

// The retentions.
const (
	UntilExpired Retention = iota
	// UntilExpiredOrDeleted lets a deletion name the record, as the erasure of its user does.
	UntilExpiredOrDeleted
	// UntilReplacedOrDeleted outlasts the retention. Only an erasure deletes such a record.
	UntilReplacedOrDeleted
)

// Rules say how bridges treat one kind of record.
type Rules struct {
	// Level is the feature level from which a shard saves it.
	Level     uint32
	Right     Right
	Cost      Cost
	Retention Retention
}

var kinds = map[wire.Kind]Rules{
	wire.Kind_KIND_POST:     {Level: 0, Right: MayPost, Cost: RatesAndSlowMode, Retention: UntilExpiredOrDeleted},
	wire.Kind_KIND_DELETION: {Level: 0, Right: MayPostOrModerate, Cost: Rates, Retention: UntilExpired},
	wire.Kind_KIND_LOST:     {Level: 0, Right: Nobody, Retention: UntilExpired},
	wire.Kind_KIND_STATE:    {Level: State, Right: MayPostUnlessShared, Cost: OwnRates, Retention: UntilReplacedOrDeleted},
}

// Level is the highest feature level that this release has.
const Level = 3

// FirstIDLevel is the feature level from which a shard saves posts with a first ID.
const FirstIDLevel = 1

// State is the level from which bridges have a channel's state, sends on behalf of a user, exceptions in grants and bans by prefix.
const State = 2

// SpanningCursors is the level from which every seat takes a cursor of state whose stamp is of a later write than its seq.
const SpanningCursors = 3

// Import is the level from which a shard can import a history.
const Import = 3

// OwnRetention is the level from which a shard keeps some channels' messages for a shorter time.
const OwnRetention = 3

// HorizonByAges is the level from which retention does not shorten the life of a write's send key.
const HorizonByAges = 3

// Doubts is the level of the first release whose leaders tell whether a repeated post may have expired.
const Doubts = 3

// Loans is the level of the first release whose bridges lend each other values of state.
const Loans = 3

// Of returns the rules of a kind that this release knows.
func Of(kind wire.Kind) Rules { return kinds[kind] }

// Allows reports whether this release can save a content in a shard that is at a level.
func Allows(level uint32, content *wire.Content) bool {
	rules, known := kinds[content.Kind]
	if len(content.FirstId) > 0 {
		rules.Level = max(rules.Level, FirstIDLevel)
	}
	return known && max(rules.Level, content.Level) <= min(level, Level)
}
