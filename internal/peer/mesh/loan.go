package mesh

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Loan is the channels that a standby pushes, since the primary has no news of their homes. They stay joined
// at the primary, and keep their edges. Its zero value has none.
type Loan struct {
	lender wire.LinkID
	// starts has the window of each, so that one which has begun afresh is asked for again. It has 0 for one that the lender has ended.
	starts map[string]uint64
}

// FromStandby passes a node what the loan brings.
func (l *Loan) FromStandby(n *Node, now time.Duration, link wire.LinkID, frame *wire.Frame) {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Banned:
		// One that crosses the loan's end would not be repeated after a promotion.
		n.FromBridge(now, frame)
	case *wire.Frame_Run:
		if link == l.lender && len(l.starts) > 0 {
			n.FromBridge(now, frame)
		}
	case *wire.Frame_Joined:
		if link != l.lender || l.starts[kind.Joined.Channel] == 0 {
			return
		}
		// The next Cover asks again. A rollback counts, but only the primary can deny a channel.
		l.starts[kind.Joined.Channel] = 0
		if kind.Joined.Problem.GetCode() == wire.Code_CODE_UNAVAILABLE {
			n.FromBridge(now, frame)
		}
	}
}

// Cover has a lender push a node's channels in some homes, and no others.
func (l *Loan) Cover(n *Node, lender wire.LinkID, homes []uint32) {
	if lender != l.lender {
		*l = Loan{lender: lender}
	}
	if len(homes)+len(l.starts) == 0 {
		return
	}
	ended, join := l.starts, &wire.Join{}
	l.starts = map[string]uint64{}
	for ch := range n.channels.All {
		if !slices.Contains(homes, ch.home) {
			continue
		}
		if ended[ch.name] != ch.window.Start {
			join.Wants = append(join.Wants, ch.window.Head.Want(ch.name, true))
		}
		l.starts[ch.name] = ch.window.Start
		delete(ended, ch.name)
	}
	if len(ended) > 0 {
		n.Effects.Send(lender, &wire.Leave{Channels: slices.Sorted(maps.Keys(ended))})
	}
	if len(join.Wants) > 0 {
		n.Effects.Send(lender, join)
	}
}
