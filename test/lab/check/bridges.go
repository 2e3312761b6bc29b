package check

import (
	"strings"

	"github.com/shardline/shardline/test/lab/record"
)

// BridgeSecond is what a bridge did in a second.
type BridgeSecond struct {
	// WritesByKind divides the mean of WritesToPeers by the first frame of each write.
	WritesToPeers Level              `json:"writes_to_peers"`
	WritesByKind  map[string]float64 `json:"writes_by_kind"`
	Handshakes    Level              `json:"handshakes"`
	// Segments and Resent are to anyone.
	Segments Level `json:"segments"`
	Resent   Level `json:"resent"`
}

func bridgeSecondBetween(records []*record.Record, from, to int) BridgeSecond {
	byKind := map[string]float64{}
	var writes, handshakes, segments, resent []float64
	for _, machine := range records {
		before, after := machine.Totals[from], machine.Totals[to]
		if after.AtUS <= before.AtUS {
			continue
		}
		perS := func(amount int64) float64 { return float64(amount) * 1e6 / float64(after.AtUS-before.AtUS) }
		for bridge, counters := range after.BridgeCounters {
			earlier, toPeers := before.BridgeCounters[bridge], 0.0
			for name, count := range counters {
				if kind, isWrite := strings.CutPrefix(name, record.WritesPrefix); isWrite && count > earlier[name] {
					byKind[kind] += perS(count - earlier[name])
					toPeers += perS(count - earlier[name])
				}
			}
			writes = append(writes, toPeers)
			handshakes = append(handshakes, perS(counters[record.Handshakes]-earlier[record.Handshakes]))
			segments = append(segments, perS(after.BridgeTraffic[bridge].Segments-before.BridgeTraffic[bridge].Segments))
			resent = append(resent, perS(after.BridgeTraffic[bridge].Resent-before.BridgeTraffic[bridge].Resent))
		}
	}
	if len(writes) == 0 {
		return BridgeSecond{}
	}
	for kind, sum := range byKind {
		byKind[kind] = rounded(sum / float64(len(writes)))
	}
	return BridgeSecond{levelOf(writes), byKind, levelOf(handshakes), levelOf(segments), levelOf(resent)}
}
