package access

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestARetiredBridgesPassesCountAndItsTicketsDoNot(t *testing.T) {
	retired, stranger, holder := Notary{Key: identity.Generate()}, Notary{Key: identity.Generate()}, identity.Key{1}
	m, checker := &netmap.Map{Retired: []identity.Key{identity.Of(retired.Key)}}, NewChecker()
	pass := retired.Ticket("", 3, holder, 0)
	if !checker.Pass(m, 3, holder, pass) {
		t.Error("its pass is void")
	}
	if checker.Pass(m, 4, holder, pass) || checker.Pass(m, 3, identity.Key{2}, pass) || checker.Pass(m, 3, holder, nil) ||
		checker.Pass(m, 3, holder, stranger.Ticket("", 3, holder, 0)) {
		t.Error("a pass counts for another shard or holder, or without a known signer")
	}
	if checker.Ticket(m, "club", 3, holder, retired.Ticket("club", 3, holder, 1)) {
		t.Error("its ticket counts")
	}
}
