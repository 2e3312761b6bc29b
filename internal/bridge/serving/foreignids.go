package serving

// A home takes another's ID for a mere time, since any election makes a gap in which that may lie. But once the ID's
// own home has lost it, the others may have gone back with the same hosts, even if a force explains that loss too.
// They are then asked about the ID as one of their own.

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const probePause = 100 * time.Millisecond

// lostIDs says, of the IDs that lie in another home's gap, whether their own has lost them. It leaves out those whose home is silent.
func (h homes) lostIDs(ctx context.Context, queries []*wire.Query, spans []history.Located) map[chain.ID]bool {
	m, lost := h.server.Maps.Current(), map[chain.ID]bool{}
	note := func(queries []*wire.Query, spans []history.Located, areProbes bool) {
		for i, query := range queries {
			id := chain.IDFromBytes(query.AfterId)
			// A channel knows its own message by the ID from before an import, which says nothing for the other channels.
			tells := areProbes || !spans[i].AfterIdMayBeOld || spans[i].ResetTo != nil
			if tells && spans[i].Problem == nil && id.Seq() > 0 && query.After == nil && m.Home(query.Channel) == id.Shard() {
				lost[id] = lost[id] || spans[i].ResetTo != nil
			}
		}
	}
	note(queries, spans, false)
	var probes []*wire.Query
	asked := map[chain.ID]bool{}
	names := probeNames{m: m, byHome: map[uint32]string{}}
	for i, query := range queries {
		id := chain.IDFromBytes(query.AfterId)
		if int(id.Shard()) >= len(m.Shards) {
			lost[id] = lost[id] || spans[i].AfterIdMayBeOld
		}
		if _, known := lost[id]; spans[i].AfterIdInGap && !known && !asked[id] {
			asked[id], probes = true, append(probes, &wire.Query{Channel: names.in(id.Shard()), AfterId: query.AfterId})
		}
	}
	for len(probes) > 0 && ctx.Err() == nil {
		answers := h.locate(ctx, probes)
		note(probes, answers, true)
		if probes = h.worthRepeating(m, probes, answers); len(probes) > 0 {
			select {
			case <-time.After(probePause):
			case <-ctx.Done():
			}
		}
	}
	return lost
}

// worthRepeating returns the probes that were refused by a home which is not stalled, such as one that is changing its epoch.
func (h homes) worthRepeating(m *netmap.Map, probes []*wire.Query, answers []history.Located) (again []*wire.Query) {
	for i, probe := range probes {
		if h.server.withElection(m.Home(probe.Channel), answers[i].Problem).GetElectingMs() > 0 {
			again = append(again, probe)
		}
	}
	return again
}

// askAsOwn replaces the spans that have such an ID in a gap. One whose ID may yet be lost is unavailable, since it could hide a reset.
func (h homes) askAsOwn(ctx context.Context, queries []*wire.Query, spans []history.Located, lost map[chain.ID]bool) {
	m := h.server.Maps.Current()
	var again []*wire.Query
	var indices []int
	for i, query := range queries {
		id := chain.IDFromBytes(query.AfterId)
		switch isLost, known := lost[id]; {
		case !spans[i].AfterIdInGap:
		case !known:
			problem := wire.Problemf(wire.Code_CODE_UNAVAILABLE, "shard %d has yet to say whether it still has the message to resume after", id.Shard())
			spans[i] = history.Located{Span: &wire.Span{Problem: problem.WithRetry(time.Second)}}
		case isLost:
			own, rehomed := proto.CloneOf(query), chain.NewID(id.Stamp(), m.Home(query.Channel), spans[i].Epoch, id.Seq())
			// The first answer has judged the ends, which may be of an earlier epoch than this ID now claims.
			own.AfterId, own.AfterIdEnds = rehomed[:], ""
			again, indices = append(again, own), append(indices, i)
		}
	}
	if len(again) == 0 {
		return
	}
	for n, span := range h.locate(ctx, again) {
		spans[indices[n]] = span
	}
}

// probeNames finds a channel's name for each home. Any will do, since a home judges an ID by its time.
type probeNames struct {
	m      *netmap.Map
	byHome map[uint32]string
	tried  int
}

func (p *probeNames) in(home uint32) string {
	for ; p.byHome[home] == ""; p.tried++ {
		name := "probe-" + strconv.Itoa(p.tried)
		p.byHome[p.m.Home(name)] = name
	}
	return p.byHome[home]
}
