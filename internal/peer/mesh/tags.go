package mesh

import (
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/tags"
	"github.com/shardline/shardline/internal/proto/wire"
)

// genuine reports whether a bridge has sealed a neighbour's run. A tag is the primary's word for that,
// which counts as it does on the primary's own link. Without one, the signature decides.
func (n *Node) genuine(channel string, run chain.Run, frame *wire.Run) bool {
	tagged := n.tagKey != nil && len(frame.Tags) > 0 && tags.List(frame.Tags).Vouches(n.tagKey, tags.DigestOf(channel, run, frame.Seal))
	return tagged || n.Checker.Seal(n.netmap, channel, run, frame.Seal)
}

// takeTagKey takes one from the primary, if it has sent one.
func (n *Node) takeTagKey(key []byte) {
	if len(key) == len(tags.Key{}) {
		n.tagKey = new(tags.Key(key))
	}
}

// tagsFor returns a child's share of the tags, which only the newest run has.
func (ch *channel) tagsFor(child *neighbour, run chain.Run) tags.List {
	if run.Through() != ch.window.Head.Seq {
		return nil
	}
	return ch.tags.For(tags.NameOf(child.key))
}
