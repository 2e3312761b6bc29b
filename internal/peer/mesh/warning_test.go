package mesh

import (
	"net/netip"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
)

func TestOnlyAParentOrACallerWithATicketMayWarn(t *testing.T) {
	r := newRelay()
	r.Accept(0, firstChild, identity.Key{byte(firstChild)}, netip.MustParseAddr("192.0.2.3"))
	if r.MayWarn(firstChild) {
		t.Error("a stranger may warn")
	}
	if !r.adopts(firstChild, "club") || !r.MayWarn(firstChild) || !r.MayWarn(parent) {
		t.Error("a child or a parent may not warn")
	}
}
