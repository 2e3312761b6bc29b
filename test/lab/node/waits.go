package node

import (
	"math/rand/v2"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/mesh"
	"github.com/shardline/shardline/test/lab/record"
)

// One delivery in splitShare is split into its stages, which takes a turn at the peer's lock.
const splitShare = 32

type split struct {
	record.Wait
	sample sample
}

func (a *actor) splitSome(channel string, message *shardline.Message, delivery sample) {
	if a.session == nil || rand.N(splitShare) != 0 {
		return
	}
	clock := int64(delivery.clock)
	route, live := a.session.client.Route(channel, message.Seq)
	stages := stagesOf(a.clock().Of(message.Time)-clock, delivery.arrivedUS/1000-clock, route, live)
	a.splits = append(a.splits, split{sample: delivery, Wait: record.Wait{Phase: record.PhaseAt(a.cast.Faults, clock),
		Class: record.SizeClass(a.cast.Members[channel]), Bytes: int64(len(message.Payload)), Stages: stages}})
}

// stagesOf takes the time of a message's ID and of its delivery, from the start of its clock.
// Relays tell ages in steps, and by their own clocks, so only the mean of many splits is right.
func stagesOf(saved, delivered int64, route shardline.Route, live bool) (stages record.Stages) {
	stages[record.ToHome] = saved
	if !live {
		stages[record.Untraced] = delivered - saved
		return stages
	}
	stages[record.AtReader] = route.Arrived.Milliseconds()
	if len(route.Relays) > 0 {
		stages[record.AmongRelays] = (route.Age - route.Relays[0]).Milliseconds()
	}
	rest := record.AtBridges
	if route.Source == mesh.Repair {
		rest = record.InRepair
	}
	stages[rest] = delivered - stages.Sum()
	return stages
}

// reportSplits leaves out the deliveries that are not timed.
func (a *actor) reportSplits() {
	for _, one := range a.splits {
		if excused, _ := a.excuse(one.sample); !excused && one.Stages.Sum()*1000 >= -clockErrorUS {
			record.AddWait(&a.figures.DeliveryWaits, one.Wait)
		}
	}
}
