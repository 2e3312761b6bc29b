package bridge

import (
	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// erase answers a guest's order. A force's survivor must take the erasures before its shard runs, when it cannot
// tell which grants are revoked, so the network's key vouches for those.
func (b *Bridge) erase(l *link.Link, mandated bool, rights access.Rights, order *wire.Erase) error {
	network := b.server.Maps.Current().Network
	vouched := len(order.Known) > 0 && len(order.Signature) > 0 && network.Verify(chain.ErasuresStatement(network, order.Known), order.Signature)
	if mandated {
		vouched, rights.User = true, access.OperatorUser
	}
	switch now, known := b.server.NetworkTime(); {
	case !vouched && (!known || !b.server.Bans.InStep()):
		l.Send(&wire.Erased{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has not reached a quorum yet", b.name).WithRetry(serving.StartingWait)})
	case !vouched && !b.server.InForce(rights).MayErase(now.Earliest.UnixMilli()):
		return wire.Problemf(wire.Code_CODE_DENIED, "erasing a user needs an operator's grant that moderates every channel")
	case !vouched && !b.server.InForce(rights).MayErase(now.UnixMilli()):
		l.Send(&wire.Erased{Problem: roster.TimeInDispute(b.name)})
	case len(order.Known) > 0:
		l.Send(&wire.Erased{Problem: b.host.AddErasures(order.Known...)})
	default:
		l.Send(b.host.Erase(b.server.Hub.Context(), rights.User, order))
	}
	return nil
}
