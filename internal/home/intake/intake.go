// Package intake has the checks that a send passes on its way to its shard, at any bridge. It does no IO.
package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// intakeBytes is more than a peer has in flight to all its homes.
	intakeBytes = 4 * wire.MaxWindow
	// A link's turn is a millisecond or so.
	turnSends = 64
	turnBytes = 256 << 10
)

// Queue holds one link's attempts at the bridge that has read them. Links take turns at being checked
// and passed on, so one that floods waits behind itself. It is refused only if it ignores its windows.
type Queue struct {
	waiting []Arrival
	// bytes includes the turn that is being dealt with.
	bytes int
}

// Arrival is an attempt as its link brought it.
type Arrival struct {
	*wire.Send
	// Hedge is set if the link is a standby.
	Hedge bool
	// FrameBytes stay in memory with the attempt, whatever they are filled with.
	FrameBytes int
}

func (a Arrival) bytes() int { return max(a.HeldBytes(), a.FrameBytes) }

// Put queues or refuses an attempt. If the link was idle, the caller sees to it that it gets a turn.
func (in *Queue) Put(arrival Arrival) (wasIdle bool, refusal *wire.Problem) {
	if in.bytes > intakeBytes {
		return false, wire.Problemf(wire.Code_CODE_OVERLOADED, "the link has more sends unanswered than its windows allow").WithRetry(time.Second)
	}
	wasIdle = in.bytes == 0
	in.waiting, in.bytes = append(in.waiting, arrival), in.bytes+arrival.bytes()
	return wasIdle, nil
}

// Turn takes the attempts that are dealt with together.
func (in *Queue) Turn() []Arrival {
	sends := 0
	for bytes := 0; sends < min(len(in.waiting), turnSends) && bytes < turnBytes; sends++ {
		bytes += in.waiting[sends].bytes()
	}
	turn := slices.Clone(in.waiting[:sends])
	clear(in.waiting[:sends])
	in.waiting = in.waiting[sends:]
	return turn
}

// Done ends a turn, and reports whether the link needs another.
func (in *Queue) Done(turn []Arrival) (more bool) {
	for _, arrival := range turn {
		in.bytes -= arrival.bytes()
	}
	return in.bytes > 0
}

// CheckSend turns away an attempt whose names or sizes are out of bounds, or that this release cannot save.
func CheckSend(send *wire.Content) *wire.Problem {
	err := cmp.Or(chain.CheckChannel(send.Channel), chain.CheckName("send key", send.Key))
	if behind := send.Behind; err == nil && behind != nil {
		err = chain.CheckName("send key", behind.Key)
	}
	if err == nil && send.Kind == wire.Kind_KIND_STATE {
		_, err = keyed.Parse(send.Key, send.Payload)
	}
	switch {
	case err != nil:
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	case feature.Of(send.Kind).Right == feature.Nobody:
		return wire.Problemf(wire.Code_CODE_INVALID, "a record of kind %d cannot be sent", send.Kind)
	case len(send.FirstId) > 0:
		return wire.Problemf(wire.Code_CODE_INVALID, "only a recovery gives a post a first ID")
	case len(send.Payload) > chain.MaxPayloadBytes:
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", chain.ErrPayloadTooLarge)
	case len(send.Salt) != chain.SaltBytes || send.Behind != nil && len(send.Behind.Salt) != chain.SaltBytes:
		return wire.Problemf(wire.Code_CODE_INVALID, "a salt must have %d bytes", chain.SaltBytes)
	}
	return CheckLevel(feature.Level, send)
}

// CheckLater turns away an attempt whose later writes are out of bounds.
func CheckLater(send *wire.Send) *wire.Problem {
	if err := keyed.CheckLater(send); err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	return nil
}

// CheckLevel turns away an attempt that needs a higher feature level. That is not for good, and says
// nothing of the send's other attempts, since bridges are upgraded one at a time.
func CheckLevel(level uint32, send *wire.Content) *wire.Problem {
	if feature.Allows(level, send) {
		return nil
	}
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s above %d: upgrade all the bridges", wire.LevelRefusal, level).WithRetry(time.Second)
}
