package shardline

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/peercore"
	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Head is a channel's newest message. Seq and ID are zero if it has none.
type Head struct {
	Channel string
	Seq     uint64
	ID      ID
	// Posts counts all that the channel has ever had, deleted and expired ones too. A deletion takes a Seq, and adds nothing here.
	Posts uint64
	// Ends is as in a [Cursor]. Store it with the head.
	Ends string
}

// Cursor returns the place just after the head.
func (h Head) Cursor() Cursor { return cursorAt(h.ID, h.Ends) }

// Heads returns the channels' heads in one request. Less those of the last head that was read, a head's Posts are the unread count.
// If only some channels fail, it returns all the heads and a [*PartialError], which names those that are blank.
func (p *Peer) Heads(ctx context.Context, channels []string) ([]Head, error) {
	if err := checkChannels(channels); err != nil {
		return nil, err
	}
	found := reading.NewSearch(channels, nil)
	if err := p.locate(ctx, found, nil); err != nil {
		return nil, err
	}
	heads, failed := make([]Head, len(channels)), map[string]error{}
	for i, span := range found.Spans {
		id := chain.IDFromBytes(span.GetHeadId())
		heads[i] = Head{Channel: channels[i], Seq: id.Seq(), ID: id, Posts: span.GetPosts(), Ends: cursorAt(id, span.GetEnds()).Ends}
		if span == nil {
			failed[channels[i]] = publicError(found.Failed[i])
		}
	}
	if len(failed) > 0 {
		return heads, &PartialError{Failed: failed}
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

// locate runs a search. It fails if all its channels do.
func (p *Peer) locate(ctx context.Context, search *reading.Search, early *peer.Early) error {
	err := p.node.Fetch(ctx, peer.Download{Request: search.Request(), Patience: readPatience, Stragglers: reading.StragglerTime, Early: early})
	if err == nil || ctx.Err() == nil && !errors.Is(err, ErrClosed) {
		err = search.End(err)
	}
	return publicError(err)
}
