package group

import (
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

// HandedIn is empty, since no bridge hands anything in.
func (h *Host) HandedIn() map[uint32]uint32 { return nil }

func sendStranded(l *link.Link, shard uint32, page *savepb.StrandedPosts) {
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Stranded{Stranded: page}})))
}
