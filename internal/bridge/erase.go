package bridge

import (
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// erase answers a guest's order. A force's survivor must take the erasures before its shard runs, when it cannot
// tell which grants are revoked, so the network's key vouches for those.
func (b *Bridge) erase(l *link.Link, mandated bool, rights access.Rights, order *wire.Erase) error {
	network := b.netmap.Load().Network
	vouched := len(order.Known) > 0 && len(order.Signature) > 0 && network.Verify(chain.ErasuresStatement(network, order.Known), order.Signature)
	if mandated {
		vouched, rights.User = true, access.OperatorUser
	}
	switch now, known := b.networkTime(); {
	case !vouched && (!known || !b.bans.inStep.Load()):
		l.Send(&wire.Erased{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has not reached a quorum yet", b.name).WithRetry(startingWait)})
	case !vouched && !b.inForce(rights).MayErase(now.UnixMilli()):
		return wire.Problemf(wire.Code_CODE_DENIED, "erasing a user needs an operator's grant that moderates every channel")
	case len(order.Known) > 0:
		l.Send(&wire.Erased{Problem: b.host.AddErasures(order.Known...)})
	default:
		l.Send(b.host.Erase(b.hub.Context(), rights.User, order))
	}
	return nil
}
