//go:build linux

package play

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
)

func watchedBy(scripts []node.Script) []string {
	channels := map[string]bool{}
	for _, script := range scripts {
		for _, channel := range script.Watch {
			channels[channel] = true
		}
	}
	return slices.Collect(maps.Keys(channels))
}

// clocksOf returns, in order for each channel, the earliest times at which its posts' 5 s can start.
// That is the return of a sender that is offline.
func clocksOf(t *trace.Trace) map[string][]int64 {
	clocks, queued := map[string][]int64{}, map[int][]string{}
	start := func(peer int, at int64) {
		for _, channel := range queued[peer] {
			clocks[channel] = append(clocks[channel], at)
		}
		delete(queued, peer)
	}
	offline := make([]bool, len(t.Peers))
	for number, peer := range t.Peers {
		offline[number] = peer.Offline
	}
	for _, event := range t.Events {
		switch event.Op {
		case trace.OpSend:
			if queued[event.Peer] = append(queued[event.Peer], event.Channel); !offline[event.Peer] {
				start(event.Peer, event.AtMS)
			}
		case trace.OpOffline, trace.OpOnline:
			for _, peer := range event.Peers {
				if offline[peer] = event.Op == trace.OpOffline; !offline[peer] {
					start(peer, event.AtMS)
				}
			}
		default:
		}
	}
	for peer := range queued {
		start(peer, record.Never)
	}
	return clocks
}
