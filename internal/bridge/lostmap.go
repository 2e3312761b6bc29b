package bridge

import (
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// awaitedNote has the network's key and the version of a lost map. The store would forget it, once its seats ran under a higher one.
const awaitedNote = "awaited.1"

// noteLostMap is for a start, at which the data has run under version seen and still has the map of version kept.
func (k *mapKeeper) noteLostMap(seen, kept uint64) error {
	var noted uint64
	inside, outside := k.notes.read(awaitedNote)
	for line := range strings.Lines(string(inside) + "\n" + string(outside)) {
		var network string
		var version uint64
		if _, err := fmt.Sscan(line, &network, &version); err == nil && network == k.network.String() {
			noted = max(noted, version)
		}
	}
	if seen > max(kept, noted) && !k.recalled.own.Follows(seen) {
		if err := k.notes.write(awaitedNote, fmt.Appendln(nil, k.network, seen)); err != nil {
			return err
		}
		noted = seen
	}
	k.awaited.Store(noted)
	return k.endWaitFor(k.recalled.own)
}

// endWaitFor forgets a lost map that m makes up for, since a later change may replace the fact that shows it.
func (k *mapKeeper) endWaitFor(m *netmap.Map) error {
	if awaited := k.awaited.Load(); awaited == 0 || !m.Follows(awaited) {
		return nil
	}
	if err := k.notes.write(awaitedNote, nil); err != nil {
		return err
	}
	k.awaited.Store(0)
	return nil
}

// lostMap says that the bridge's data has run under a map which its own is not known to include, or returns "".
func (k *mapKeeper) lostMap() string {
	awaited := k.awaited.Load()
	if awaited == 0 {
		return ""
	}
	return fmt.Sprintf("its data has seen map version %d, and its own map (version %d) may lack that change: start one bridge with the current map, or run "+
		"`shardline network publish` in a folder that has it; if none has, state both again with `shardline network set --retention --issuer`",
		awaited, k.server.Maps.Signed().Version)
}

func (k *mapKeeper) AwaitsLostMap() bool { return k.awaited.Load() != 0 }
