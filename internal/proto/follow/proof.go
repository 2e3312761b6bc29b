package follow

import (
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Proof is what a home has said of a channel's end. For a while after a rollback, a window can
// hold lost messages under numbers that the home has given to others, or has yet to give.
type Proof struct {
	// Head is zero for an empty channel.
	Head chain.ID
	// completeMs is the earliest time that a message after Head can have.
	completeMs int64
	// unstamped is whether that time may be from before a rollback, and so refute nothing.
	unstamped bool
}

// ProofOf takes a span's word.
func ProofOf(span *wire.Span) Proof {
	return Proof{Head: chain.IDFromBytes(span.HeadId), completeMs: span.CompleteUntilMs, unstamped: span.Unstamped}
}

// Verdict says whether a reader may go on from a window.
type Verdict int

// The verdicts.
const (
	Sound Verdict = iota
	// Unproved is a window that lacks the head, by which its earlier records would be known, or
	// that goes on past it with records that may be new or lost.
	Unproved
	Refuted
)

// Judge checks what follows a seq in a window. A reader that is past the head has got there through
// a sound window, whose chain hashes vouch for the rest.
func (p Proof) Judge(w *Window, after uint64) Verdict {
	head := p.Head.Seq()
	if after > head {
		return Sound
	}
	switch next, held := w.idAt(head + 1); {
	case held && next.Stamp().UnixMilli() < p.completeMs:
		return Refuted
	case held && p.unstamped:
		return Unproved
	case after == head:
		return Sound
	}
	switch id, held := w.idAt(head); {
	case !held:
		return Unproved
	case id != p.Head:
		return Refuted
	}
	return Sound
}

func (w *Window) idAt(seq uint64) (chain.ID, bool) {
	if run, ok := w.Next(seq - 1); ok {
		return run.Record(seq).ID(), true
	}
	return chain.ID{}, false
}
