package shardline

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/peercore"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stragglerTime is how long a call waits for its other channels once one has answered. Together with
// the time that the bridge allows for an election, it outlasts any one bridge's fault.
const stragglerTime = 1500 * time.Millisecond

// Head is a channel's newest message. Seq and ID are zero if it has none.
type Head struct {
	Channel string
	Seq     uint64
	ID      ID

	ends string
}

// Cursor returns the place just after the head.
func (h Head) Cursor() Cursor { return cursorAt(h.ID, h.ends) }

// Heads returns the channels' heads in one request. Less a cursor's Seq, a head's is the unread count.
// If only some channels fail, it returns all the heads and a [*PartialError], which names those that are blank.
func (p *Peer) Heads(ctx context.Context, channels []string) ([]Head, error) {
	found, err := p.locate(ctx, channels, nil, nil)
	if err != nil {
		return nil, err
	}
	heads := make([]Head, len(channels))
	for i, span := range found.spans {
		id := chain.IDFromBytes(span.GetHeadId())
		heads[i] = Head{Channel: channels[i], Seq: id.Seq(), ID: id, ends: cursorAt(id, span.GetEnds()).Ends}
	}
	if len(found.failed) > 0 {
		return heads, &PartialError{Failed: found.failed}
	}
	return heads, nil
}

// Home returns the shard that orders and stores a channel, or -1 before the peer has a map.
func (p *Peer) Home(channel string) (shard int) {
	p.node.Inspect(func(core *peercore.Core, _ State, _ int) {
		if shard = -1; core.Map != nil {
			shard = int(core.Map.Home(channel))
		}
	})
	return shard
}

// located has a span for each channel, or else an error.
type located struct {
	spans  []*wire.Span
	failed map[string]error
	// committed has, for a channel whose home gave no answer, the latest time that a bridge knew that to have committed.
	committed map[string]chain.Stamp
}

// locate finds a position in each channel, and its head, as a quorum confirms them. It fails if all channels do.
func (p *Peer) locate(ctx context.Context, channels []string, from map[string]Position, early *peer.Early) (located, error) {
	if err := checkChannels(channels); err != nil {
		return located{}, err
	}
	spans, failed, committed := make([]*wire.Span, len(channels)), map[string]error{}, map[string]chain.Stamp{}
	var refusal error
	found := false
	request := peer.Download{Patience: readPatience, Stragglers: stragglerTime, Early: early, Span: func(i int, span *wire.Span) error {
		if span.Problem == nil {
			spans[i], found = span, true
		} else {
			failed[channels[i]] = publicError(span.Problem)
			refusal = cmp.Or(refusal, failed[channels[i]])
		}
		return nil
	}}
	request.Setback = func(i int, problem *wire.Problem) {
		committed[channels[i]] = max(committed[channels[i]], chain.Stamp(problem.Committed))
	}
	for _, channel := range channels {
		request.Queries = append(request.Queries, from[channel].query(channel))
	}
	err := publicError(p.node.Fetch(ctx, request))
	if err != nil && (ctx.Err() != nil || errors.Is(err, ErrClosed)) || !found {
		return located{}, cmp.Or(err, refusal)
	}
	for i, channel := range channels {
		if spans[i] == nil && failed[channel] == nil {
			failed[channel] = err
		}
	}
	return located{spans, failed, committed}, nil
}
