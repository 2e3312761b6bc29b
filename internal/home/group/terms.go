package group

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// termsTime is how long a silent bridge holds up a sifting.
const termsTime = 2 * time.Second

// termsElsewhere returns what the other bridges remember of a shard's commits.
func (h *Host) termsElsewhere(ctx context.Context, m *netmap.Map, shard uint32) []*savepb.ShardMark {
	ctx, cancel := context.WithTimeout(ctx, termsTime)
	defer cancel()
	terms := make([][]*savepb.ShardMark, len(m.Bridges))
	var all sync.WaitGroup
	for i, bridge := range m.Bridges {
		if bridge.Key != h.self {
			all.Go(func() {
				h.withRecollection(ctx, bridge, shard, func(_ *link.Link, theirs *savepb.Recollection) { terms[i] = theirs.GetTerms() })
			})
		}
	}
	all.Wait()
	return slices.Concat(terms...)
}

// termsWith adds what others remember to this bridge's own. A mark of an epoch that had a rival may be of either history.
func (h *Host) termsWith(others []*savepb.ShardMark, shard, rivalled uint32) []marks.Mark {
	terms := slices.Clone(h.termsOf(shard))
	for _, term := range others {
		terms = append(terms, marks.Decode(term))
	}
	return slices.DeleteFunc(terms, func(m marks.Mark) bool { return m.Epoch > 0 && m.Epoch <= rivalled })
}

// withRecollection makes an inquiry, and calls use if the bridge answers.
func (h *Host) withRecollection(ctx context.Context, of netmap.Bridge, shard uint32, use func(*link.Link, *savepb.Recollection)) {
	l, err := h.links.dial(ctx, of.Address, of.Key)
	if err != nil {
		return
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Inquiry{Inquiry: true}})))
	if answer, err := readPacket(l, deadTime); err == nil {
		use(l, answer.GetRecollection())
	}
}
