package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/peercore"
	"github.com/shardline/shardline/internal/uplink"
	"github.com/shardline/shardline/internal/wire"
)

// Position is where a subscription starts in a channel. The zero value is [Now].
type Position struct {
	cursor *Cursor
	after  *ID
	last   uint64
}

// Now starts after the channel's newest message.
func Now() Position { return Position{} }

// Start starts with the channel's first message.
func Start() Position { return At(Cursor{}) }

// At starts just after a cursor.
func At(cursor Cursor) Position { return Position{cursor: &cursor} }

// AfterID starts just after the channel's newest message whose ID is not greater. If a force or a
// restore has undone the ID's own message, it begins with a reset. The ID may be another
// channel's, but then a reset can go unreported. Only [At] reports a rollback of hosts
// within one epoch.
func AfterID(id ID) Position { return Position{after: &id} }

// Last starts with the newest n messages.
func Last(n int) Position { return Position{last: uint64(max(n, 0))} }

func (p Position) query(channel string) *wire.Query {
	switch {
	case p.cursor != nil:
		return &wire.Query{Channel: channel, After: p.cursor.frame()}
	case p.after != nil:
		return &wire.Query{Channel: channel, AfterId: p.after[:]}
	}
	return &wire.Query{Channel: channel, Newest: true, Limit: &p.last}
}

// findResets turns each AfterID whose message has been undone into that message's cursor, and
// replaces its span. An ID alone only marks a time, which says nothing of what was lost before it.
func (p *Peer) findResets(ctx context.Context, channels []string, from map[string]Position, spans []*wire.Span) error {
	var doubted []string
	cursors := map[string]Position{}
	for i, channel := range channels {
		if id := from[channel].after; id != nil && id.Epoch() < spans[i].Epoch && id.Shard() == p.home(channel) {
			// With its time, every ID of another channel would be off the chain.
			doubted, cursors[channel] = append(doubted, channel), At(Cursor{Seq: id.Seq(), Epoch: id.Epoch()})
		}
	}
	if len(doubted) == 0 {
		return nil
	}
	checked, err := p.locate(ctx, doubted, cursors, nil)
	if err != nil {
		return err
	}
	for i, channel := range channels {
		if position, ok := cursors[channel]; ok {
			// A fork after the ID's time shows that the ID is another channel's.
			if span := checked[0]; span.ResetTo != nil && span.ResetTo.Seq <= spans[i].After.GetSeq() {
				from[channel], spans[i] = position, span
			}
			checked = checked[1:]
		}
	}
	return nil
}

// home needs the map, which a peer has once a bridge has answered it.
func (p *Peer) home(channel string) (shard uint32) {
	p.node.Inspect(func(core *peercore.Core, _ uplink.State, _ int) { shard = core.Map.Home(channel) })
	return shard
}
