package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAQueryForAuthorsGivesNobodyElsesEdit(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		ada, bob := n.Peer(t, holding(n, "ada", memberRights)), n.Peer(t, holding(n, "bob", memberRights))
		ids := []shardline.ID{post(t, ada, "club", 1, 1)[0].ID, post(t, bob, "club", 2, 2)[0].ID}
		screen := shardline.StateQuery{About: ids, Count: true, User: "bob", Expand: "edit", Author: true}
		follower := followState(t, bob, screen)
		time.Sleep(time.Second)
		for _, id := range ids {
			set(t, ada, shardline.StateKey{Name: "edit", About: id}, "hers")
			set(t, bob, shardline.StateKey{Name: "edit", About: id}, "his")
		}
		set(t, bob, shardline.StateKey{Name: "like", About: ids[0]}, "")
		const want = "1 edit #=2, 1 edit ada=hers, 1 like #=1, 1 like bob=, 2 edit #="
		wantState(t, bob, screen, want+"2, 2 edit bob=his")
		must(follower.want(t, 5*time.Second, want+"2, 2 edit bob=his"))(t)
		must(0, bob.ClearState(t.Context(), "club", shardline.StateKey{Name: "edit", About: ids[1]}))(t)
		must(follower.want(t, 5*time.Second, want+"1"))(t)
		set(t, ada, shardline.StateKey{Name: "edit"}, "of no message")
		wantState(t, bob, shardline.StateQuery{About: ids, Author: true}, "1 edit ada=hers")
		wantState(t, bob, shardline.StateQuery{Author: true}, "")
	})
}
