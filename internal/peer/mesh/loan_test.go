package mesh

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAChannelThatItsLenderHasEndedIsAskedForAgain(t *testing.T) {
	for code, afresh := range map[wire.Code]bool{wire.Code_CODE_DENIED: false, wire.Code_CODE_UNAVAILABLE: true} {
		r, homes := newRig(), []uint32{0}
		var loan Loan
		loan.Cover(r.Node, nextBridge, homes)
		loan.FromStandby(r.Node, 0, nextBridge, wire.Wrap(&wire.Joined{Channel: "club", Problem: &wire.Problem{Code: code}}))
		r.join = nil
		loan.Cover(r.Node, nextBridge, homes)
		if wants := r.join.GetWants(); len(wants) != 1 || (wants[0].After == nil) != afresh {
			t.Errorf("after %v the lender was asked for %v", code, wants)
		}
	}
}
