package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// callAgain is the first wait after a call back that failed. It doubles each time.
const callAgain = 20 * time.Second

func (tp *topology) callBack(now time.Duration, peer *member) {
	address := peer.Address
	if address.Port() != 0 && !peer.reachable && !peer.calling && !peer.held && now >= peer.callAt && tp.netmap.MayDial(address.String()) {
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
		tp.enlist(m)
		tp.introduce(now, m)
	}
}
