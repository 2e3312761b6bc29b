package roster

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/tags"
	"github.com/shardline/shardline/internal/proto/wire"
)

// tagsFound counts the members of a subtree that get their own tag, if each relay passes its children's parts on.
func tagsFound(m *membership, list tags.List) (found int) {
	if !list.Vouches(&m.tagged.key, tags.Digest{}) {
		return 0
	}
	for child := range m.children.All {
		found += tagsFound(child, list.For(child.tagged.name))
	}
	return found + 1
}

func TestTagsReachAWholeTreeUpToTheirLimit(t *testing.T) {
	for size, want := range map[int]int{2: 2, 300: 300, 2000: 512} {
		members := make([]*membership, size)
		for i := range members {
			members[i] = &membership{eager: i == 0}
			members[i].tagged = tagged{tags.Name{byte(i), byte(i >> 8)}, tags.Key{byte(i), byte(i >> 8)}}
			if i > 0 {
				members[(i-1)/5].children.Put(members[i], members[i])
			}
		}
		// The root was once offered a parent that has since come to stand below it.
		members[1].children.Put(members[0], members[0])
		if found := tagsFound(members[0], members[0].appendTags(nil, &tags.Digest{})); found != want {
			t.Errorf("%d of %d members got their tags, not %d", found, size, want)
		}
	}
}

// Whoever has had a copy of a device's key could otherwise fetch its tag key, and forge messages to it as its parent.
func TestEachLinkOfADeviceHasATagKeyOfItsOwn(t *testing.T) {
	r, keys := newCircle(1), map[tags.Key]bool{{}: true}
	rights, _ := access.Rights{}.With(grant("club", 1000), 0)
	for link := wire.LinkID(2); link <= 3; link++ {
		r.Admit(r.now, link, Arrival{Key: identity.Key{2}, Rights: rights}, true)
		r.join(link, "club")
		r.wait(3 * wire.BeatEvery)
		key := r.directory.byLink[link].joined.Get("club").tagged.key
		if keys[key] {
			t.Fatalf("link %d got no key, or an earlier link's", link)
		}
		keys[key] = true
	}
}
