package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// callAgain is the first wait after a call back that failed. It doubles each time.
	callAgain = 20 * time.Second
	// passTrust is how long a pass stands in for a call back. A firewall may have changed since it was made out.
	passTrust = 10 * time.Minute
	// backlogTime is for a member that dials in again to fetch and send what it missed. One that has failed over has missed little.
	backlogTime = 4 * time.Second
)

// awaitsTurn reports whether callAt is still to come, and is not just the time of another call back.
func (peer *member) awaitsTurn(now time.Duration) bool { return peer.calls == 0 && now < peer.callAt }

// reachedBefore reports whether the peer's pass shows that a bridge has reached it at its present address.
func (tp *topology) reachedBefore(peer *member) bool {
	return peer.Returning && peer.ReachedAt != 0 && peer.ReachedAt == access.AddressHash(peer.Address) && tp.netmap.MayDial(peer.Address.String())
}

func (tp *topology) callBack(now time.Duration, peer *member) {
	address, unknown := peer.Address, !peer.reachable || peer.calls == 0 && now >= peer.callAt+passTrust
	if address.Port() != 0 && unknown && !peer.calling && !peer.held && now >= peer.callAt && tp.netmap.MayDial(address.String()) {
		peer.calling = true
		tp.Effects.CallBack(peer.link, address.String(), peer.Key)
	}
}

func (tp *topology) calledBack(now time.Duration, link wire.LinkID, reachable bool) {
	peer := tp.directory.byLink[link]
	if peer == nil {
		return
	}
	peer.calls++
	peer.calling, peer.reachable, peer.callAt = false, reachable, now+callAgain<<min(peer.calls-1, 8)
	for m := range peer.joined.All {
		if tp.enlist(m); !reachable {
			m.circle.relays.Delete(m)
			m.circle.setRoot(m, false)
		}
		tp.introduce(now, m)
	}
}

// newsOfReach returns nil unless the peer has yet to be told whether it can relay.
func (tp *topology) newsOfReach(peer *member) *wire.Reach {
	finding := peer.toldReach
	switch {
	case peer.Address.Port() == 0:
	case peer.reachable:
		finding = wire.Reach_FINDING_REACHED
	case !tp.netmap.MayDial(peer.Address.String()):
		finding = wire.Reach_FINDING_FORBIDDEN
	case peer.calls > 0:
		finding = wire.Reach_FINDING_UNREACHED
	}
	if finding == peer.toldReach {
		return nil
	}
	peer.toldReach = finding
	return &wire.Reach{Address: peer.Address.String(), Finding: finding}
}
