package roster

import (
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/tags"
)

// tagged is what a member's tags are made from. It is kept with each membership, so that a round need not visit the peers.
type tagged struct {
	name tags.Name
	key  tags.Key
}

// tagKeyOf returns a key that lasts only as long as the link, so that another link with the same identity does not learn it.
func (tp *topology) tagKeyOf(peer *member) tags.Key {
	if peer.tagKey == nil {
		peer.tagKey = new(tp.Notary.NewTagKey())
	}
	return *peer.tagKey
}

// carFor returns the run with tags for the member's subtree, or the common car if it has none.
func (m *membership) carFor(run follow.Sealed, common *follow.Car) *follow.Car {
	if m.children.Len() == 0 {
		return common
	}
	frame, digest := run.Frame(m.topic.name, run.Seal), tags.DigestOf(m.topic.name, run.Run, run.Seal)
	frame.Tags = m.appendTags(nil, &digest)
	return follow.NewCar(frame)
}

// appendTags goes by the parents that were offered. It starts at a member that is pushed to and enters no
// other such, and each member has one parent, so it meets no cycle.
func (m *membership) appendTags(list tags.List, digest *tags.Digest) tags.List {
	start := len(list)
	list = list.Open(m.tagged.name, &m.tagged.key, digest)
	for _, child := range m.children.Values() {
		if !child.eager && !list.Full() {
			list = child.appendTags(list, digest)
		}
	}
	list[start:].Close()
	return list
}
