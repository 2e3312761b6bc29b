package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A force takes two steps. Its map stops the shards' old epochs, so that their copies stand still, and loses nothing.
// Its order then has each survivor begin the new epoch, and lasts only while this command keeps a link to it.

// orderGap is the time between a force's visits to its seats.
const orderGap = 50 * time.Millisecond

// Force carries out an edit that raises epochs, however few other bridges answer, and returns once they have begun.
// The operator has accepted the loss that the given survey shows.
func (n *Network) Force(ctx context.Context, accepted Survey, edit Edit, say func(string)) error {
	previewed := n.Map
	reserved, release, err := n.reserve(ctx)
	if err != nil {
		return err
	}
	defer release()
	if n.Map != previewed {
		return errors.New("nothing was changed: another command has just changed the map: see `shardline status`, and decide again")
	}
	draft, err := n.Preview(accepted, edit)
	if err = errors.Join(err, reserved.checkNoLostMap(n.Map)); err != nil {
		return err
	}
	return n.stopAndOrder(ctx, accepted, draft, say)
}

// checkNoLostMap refuses a map that may have a retention or an issuer which has been given up since.
func (s Survey) checkNoLostMap(m *netmap.Map) error {
	for _, report := range s {
		if report.Status != nil && report.awaitedMap > 0 && !m.Follows(report.awaitedMap) {
			return fmt.Errorf("nothing was changed: this folder's map may be out of date, since %s says that %s", report.Name, report.Status.LostMap)
		}
	}
	return nil
}

// forcedBy lists the shards whose epochs a map itself raises.
func forcedBy(m *netmap.Map) (shards []uint32) {
	for number, shard := range m.Shards {
		if shard.Forced == m.Version {
			shards = append(shards, uint32(number))
		}
	}
	return shards
}

// stopAndOrder does not store the map. The folder learns it from the bridges, and so never has a force that none has taken.
func (n *Network) stopAndOrder(ctx context.Context, accepted Survey, draft *netmap.Map, say func(string)) error {
	signed, err := n.signed(draft)
	if err != nil {
		return err
	}
	f := forcing{Network: &Network{Dir: n.Dir, Map: signed}, shards: forcedBy(signed), accepted: accepted, say: say, waits: map[uint32]wait{}}
	f.SkipsSearch = n.SkipsSearch
	if f.stopped, err = f.visitAll(ctx, signed.Bridges, visit{publish: true}); err != nil {
		return err
	}
	if holders := f.stopped.tellHolders(signed, say); holders == 0 {
		return errors.New("no bridge has taken the force: see `shardline status`, and force again")
	}
	if err := n.Learn(signed); err != nil {
		return err
	}
	outgrown, err := f.setOutgrownAside(ctx)
	if err == nil {
		err = f.run(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w\n%s: %s", err, f.describeUnfinished(), listShards(slices.Concat(f.shards, outgrown)))
	}
	if len(outgrown) > 0 {
		return outgrownError{outgrown}
	}
	return nil
}

func listShards(shards []uint32) string { return strings.Trim(fmt.Sprint(shards), "[]") }

// forcing is the second step.
type forcing struct {
	*Network
	// shards are those whose epochs have yet to begin.
	shards []uint32
	// accepted is from before the map, and stopped from after it.
	accepted, stopped Survey
	waits             map[uint32]wait
	say               func(string)
	// inDoubt is set while a survivor may have obeyed the order without having said so.
	inDoubt bool
}

const stoppedWhole = "these shards have lost nothing, and are stopped until you force them again"

func (f *forcing) describeUnfinished() string {
	if f.inDoubt {
		return "these shards may have begun their new epochs at the last moment, so see `shardline status`, " +
			"and repeat the force for those that wait for an operator"
	}
	return stoppedWhole
}

// wait is what keeps an epoch from beginning, and since when.
type wait struct {
	reason string
	since  time.Time
	told   bool
}

// setOutgrownAside waits for the shards to stop, and takes out those that would lose more than the operator has accepted.
func (f *forcing) setOutgrownAside(ctx context.Context) (outgrown []uint32, err error) {
	for deadline := time.Now().Add(reserveWait); f.stillRunning() != ""; time.Sleep(orderGap) {
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%s has not stopped the old epoch", f.stillRunning())
		}
		if f.stopped, err = f.visitAll(ctx, f.Map.Bridges, visit{publish: true}); err != nil {
			return nil, err
		}
	}
	if err := f.stopped.unanswered(f.Map, f.shards); err != nil {
		return nil, err
	}
	for _, number := range f.shards {
		survivor := f.Map.Shards[number].Survivor
		if f.stopped.losesMore(f.accepted, number, survivor) || f.stopped.fellBehind(f.accepted, f.Map, number) {
			outgrown = append(outgrown, number)
		} else if final := f.stopped.DescribeLoss(number, survivor); !slices.Equal(final, f.accepted.DescribeLoss(number, survivor)) {
			f.say(fmt.Sprintf("shard %d has stopped. %s", number, strings.Join(final, " ")))
		}
	}
	f.shards = slices.DeleteFunc(f.shards, func(number uint32) bool { return slices.Contains(outgrown, number) })
	return outgrown, nil
}

// stillRunning names a seat that may yet confirm a write of an old epoch which its reported copy lacks, or returns "".
func (f *forcing) stillRunning() string {
	for _, number := range f.shards {
		for _, name := range f.Map.Shards[number].Seats {
			report := f.stopped.Of(name)
			if seat := report.Seat(number); seat != nil && (seat.Epoch < f.Map.Shards[number].Epoch || report.Status.Copies == nil) {
				return name
			}
		}
	}
	return ""
}

// run keeps the order in effect until every epoch has begun. Each visit's links stay open until the next has brought it again.
func (f *forcing) run(ctx context.Context) error {
	ctx, endOrder := context.WithCancel(ctx)
	defer endOrder()
	for seats, endLast := f.stopped, func() {}; len(f.shards) > 0; time.Sleep(orderGap) {
		order, err := f.order(seats)
		if err != nil {
			return err
		}
		f.inDoubt = true
		linked, end := context.WithCancel(ctx)
		seats, err = f.visitAll(linked, f.seats(), visit{publish: true, order: order})
		endLast()
		endLast = end
		if err != nil {
			return err
		}
		if err := f.review(seats); err != nil {
			return err
		}
	}
	return nil
}

func (f *forcing) seats() []netmap.Bridge {
	return slices.DeleteFunc(slices.Clone(f.Map.Bridges), func(b netmap.Bridge) bool {
		return !slices.ContainsFunc(f.shards, func(shard uint32) bool { return f.Map.HasSeat(b.Name, shard) })
	})
}

// order names the processes that the operator saw. Their logs may since have taken the last writes of the old epoch.
func (f *forcing) order(seats Survey) (signed string, err error) {
	order := bridge.Order{Processes: map[string]string{}, Forced: f.Map.Version, Shards: map[uint32]replica.Order{}}
	for _, seat := range f.seats() {
		if status := f.accepted.Of(seat.Name).Status; status != nil {
			order.Processes[seat.Name] = status.Process
		}
	}
	for _, number := range f.shards {
		shard := f.Map.Shards[number]
		end, _ := seats.copyAt(shard.Survivor, number)
		order.Shards[number] = replica.Order{Epoch: shard.Epoch, LogEnd: end, Marks: f.stopped.termsOf(number, end), SkipsSearch: f.SkipsSearch}
	}
	key, err := f.networkKey()
	if err != nil {
		return "", err
	}
	return order.Sign(key)
}

// review drops the shards whose epochs have begun, and fails once nothing but an operator can help any of the rest.
func (f *forcing) review(seats Survey) error {
	var waiting []uint32
	var stuck []error
	for _, number := range f.shards {
		shard := f.Map.Shards[number]
		if end, _ := seats.copyAt(shard.Survivor, number); end.Epoch == shard.Epoch {
			f.say(fmt.Sprintf("shard %d has begun epoch %d", number, shard.Epoch))
			continue
		}
		waiting = append(waiting, number)
		reason, needsOperator := seats.whyUnbegun(f.Map, number)
		w := f.waits[number]
		switch {
		case reason != w.reason:
			w = wait{reason: reason, since: time.Now()}
		case time.Since(w.since) < GraceTime:
		case needsOperator:
			stuck = append(stuck, errors.New(reason))
		case !w.told:
			f.say(reason)
			w.told = true
		}
		f.waits[number] = w
	}
	f.shards = waiting
	if len(stuck) < len(waiting) {
		return nil
	}
	f.inDoubt = slices.ContainsFunc(waiting, func(number uint32) bool {
		seat := seats.Of(f.Map.Shards[number].Survivor).Seat(number)
		return seat == nil || !strings.HasPrefix(seat.Waiting, replica.WaitingForOperator)
	})
	return errors.Join(stuck...)
}

func (s Survey) whyUnbegun(m *netmap.Map, number uint32) (reason string, needsOperator bool) {
	shard := m.Shards[number]
	for _, name := range shard.Seats {
		if report := s.Of(name); report.refusal != "" {
			return fmt.Sprintf("%s refuses the order: %s", name, report.refusal), true
		} else if report.Status == nil {
			return name + " no longer answers", true
		}
	}
	awaited := "its seat to start"
	if seat := s.Of(shard.Survivor).Seat(number); seat != nil {
		awaited = seat.Waiting
	}
	return fmt.Sprintf("in shard %d, %s waits for %s", number, shard.Survivor, awaited), strings.HasPrefix(awaited, replica.WaitingForOperator)
}
