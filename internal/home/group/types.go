// Package group drives a bridge's seats: it wires the replica, apply and admit cores to the store
// and to links.
package group

import (
	"crypto/ed25519"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Config is what a Host needs. Only WitnessFile, FS, Clock, Lag, Logger, Registry and Served may be unset.
type Config struct {
	Key ed25519.PrivateKey
	Map *netmap.Map
	Dir string
	// WitnessFile lies outside Dir. See store.Witness.
	WitnessFile string
	// FormerWitnessFile, if set, is only read.
	FormerWitnessFile string
	Memory            memory.Budget
	// FS is the disk when nil.
	FS vfs.FS
	// Clock is the wall clock, time.Now when nil.
	Clock func() time.Time
	// Lag is how long work that is ready waits for a processor. It is measured when nil.
	Lag      func() time.Duration
	Endpoint *link.Endpoint
	Logger   *slog.Logger
	Registry prometheus.Registerer

	// Applied is called in log order, from one goroutine a shard, once the records are committed
	// and Page can read them. It must return quickly.
	Applied func(shard, epoch uint32, runs []ChannelRun)
	// Committed follows Applied on a leader, ahead of the acks. It may be nil.
	Committed func(shard uint32, mark marks.Mark, reached chain.Stamp)
	// Rebuilt takes the place of Applied after a snapshot or a change of epoch.
	Rebuilt func(shard uint32)
	// Audience is asked for every send, in the seat's loop. It may be nil.
	Audience func(shard uint32, channel string) (peers int, known bool)
	// MayWait is asked likewise whether a channel's messages may wait for a round.
	MayWait func(shard uint32, channel string) bool
	// Pressure is asked at every turn of that loop. See surge.Gauge. It may be nil.
	Pressure func() float64
	// Paths may be nil.
	Paths Paths
	// Served reports whether a quorum of a shard's seats has just answered this bridge.
	Served func(shard uint32) bool
	// Whole reports whether three holders of a shard have lately said that they are cleared. It may be nil.
	Whole func(shard uint32) bool
	// Order returns the order that is in effect for a shard. It must return quickly, and may be nil.
	Order func(shard uint32) replica.Order
	// Mark returns how far the bridge knows any shard to have committed. It may be nil.
	Mark func(shard uint32) marks.Mark
	// Terms returns a mark of each of a shard's latest terms. It may be nil.
	Terms func(shard uint32) []marks.Mark
	// RolledBack reports whether the bridge has proof that a shard was rolled back in its present epoch. It may be nil.
	RolledBack func(shard uint32) bool
	// Undone reports a committed entry that a shard has gone on without. It must return quickly, and may be nil.
	Undone func(shard uint32, lost marks.Mark)
	// Stopped is to store a seat's stop, and StopOf returns the last. They must return quickly, and may be nil.
	Stopped func(shard uint32, stop replica.Stop)
	StopOf  func(shard uint32) replica.Stop
	// Fatal reports an error for which the Host has closed itself.
	Fatal func(error)
	// Halt is that of store.Folder.
	Halt func(cause error)
	// Ahead may be nil.
	Ahead Ahead
	// CheckKeptMap, if set, is shown the map that the store has kept and its SeenVersion, before any seat starts. Its error stops the host.
	CheckKeptMap func(signed []byte, seen uint64) error
}

// Ahead is news of the bridge's own, which a fellow must have before anything that the seats send later. See Host.Announce.
type Ahead interface {
	// Opening is the first frame on a link. It covers all that has been announced, and must not block.
	Opening() wire.Message
	// Hear takes a fellow's frame, and holds up its link meanwhile. An error ends the link.
	Hear(from identity.Key, frame *wire.Frame) error
}

// ChannelRun is the new records of one channel.
type ChannelRun = apply.ChannelRun

// Confirmation says that this seat holds all that its group had saved when Confirm was called.
type Confirmation struct {
	Epoch uint32
	// TimeMs is the wall time that the group trusts, by which grants are judged.
	TimeMs int64
	Leader string
	// Mark is how far the seat had applied the log.
	Mark marks.Mark
	// Cutoff is the stamp before which that much of the log keeps no message.
	Cutoff expiry.Cutoff
	// Level is the feature level of that much of the log.
	Level uint32
	// Verdict is nil while the seats find each other sound.
	Verdict *wire.Verdict
	// Gaps are those of at least that much of the log.
	Gaps apply.Gaps

	// groupMs is an estimate of group time, which differs only after a step of the clocks.
	groupMs int64
}

// Status describes one seat.
type Status struct {
	Shard   uint32 `json:"shard"`
	Epoch   uint32 `json:"epoch"`
	Leader  string `json:"leader"`
	Cleared bool   `json:"cleared"`
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`
	// Waiting says what keeps the seat from being cleared.
	Waiting string `json:"waiting,omitempty"`
	// OutOfTouch is set on a cleared seat that has not kept up with a quorum in the last few seconds.
	OutOfTouch bool `json:"out_of_touch,omitempty"`
	// Holders are the bridges in the shard's seats, with "" for a vacant one, as of the entry at HoldersSince.
	Holders      [netmap.Seats]string `json:"holders"`
	HoldersSince uint64               `json:"holders_since"`
	// Vacating names a holder that this seat has logged a Vacate of, and no longer works with.
	Vacating string `json:"vacating,omitempty"`
	// Copying is set while a snapshot is arriving.
	Copying bool `json:"copying,omitempty"`
	// Away names the bridge that may return to the vacant seat, and Newcomer the one to which healing is giving a seat.
	Away     string `json:"away,omitempty"`
	Newcomer string `json:"newcomer,omitempty"`
	// Done is the serial of the map's last request once the shard has carried it out, or has healed itself since.
	Done uint64 `json:"done,omitempty"`
	// Leaving is set if this seat is to go to another bridge.
	Leaving bool `json:"leaving,omitempty"`
	// DiskLow is set while free disk is below its first mark.
	DiskLow bool `json:"disk_low,omitempty"`
	// Slow names the bridge that is slower than the other two, or has lately been, and Finding says which.
	Slow    string `json:"slow,omitempty"`
	Finding string `json:"finding,omitempty"`
	// Uncounted is what the map's netmap.Shard should have under that name.
	Uncounted netmap.Cutoff `json:"uncounted,omitzero"`
	Values    ValuesStatus  `json:"values,omitzero"`

	leads bool
	// unsettled is set on a leader whose term has no commit, and which so cannot renew the committed time.
	unsettled bool
}

// ValuesStatus says whether a seat has every current value of its shard's state.
type ValuesStatus struct {
	// Unchecked is set until the seat has looked, since its start or its shard's last force.
	Unchecked bool `json:"unchecked,omitempty"`
	// Lost counts those that it lacks and has found in no other copy, and FirstIn names the channel of one.
	Lost    int    `json:"lost,omitempty"`
	FirstIn string `json:"first_in,omitempty"`
	// Trimmed is set on a leader that has yet to save some values again which a seat has wrongly trimmed.
	Trimmed bool `json:"trimmed,omitempty"`
}
