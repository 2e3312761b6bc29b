package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Change signs and publishes the next map, unless that could stall a shard, lose a message or
// undo another change, and waits until each bridge that gains a seat is cleared. It tells say how
// it is getting on.
func (n *Network) Change(ctx context.Context, edit Edit, say func(string)) error {
	var before Survey
	var moves []Move
	opened := n.Map
	plan := func(survey Survey) (uint64, Edit, error) {
		draft, err := n.Preview(edit)
		if err = cmp.Or(survey.refusePending(n.Map), err); err == nil {
			before, moves = survey, movesBetween(n.Map, draft)
			err = n.checkChange(ctx, survey, draft, moves)
		}
		if err != nil && n.Map != opened {
			err = fmt.Errorf("%w\nanother command has changed the map: see `shardline network show`, and decide again", err)
		}
		return survey.versionAfter(n.Map), seen(survey.newlyWhole(n.Map), n.Map.Version, edit), err
	}
	holders, err := n.amend(ctx, say, plan)
	for deadline := time.Now().Add(GraceTime); errors.Is(err, errUnsound) && n.Map == opened && time.Now().Before(deadline); {
		time.Sleep(pollTime)
		holders, err = n.amend(ctx, say, plan)
	}
	if err == nil && holders == 0 {
		err = errors.New("the change is signed and not yet in effect: run `shardline network publish` once a bridge answers")
	}
	if err != nil {
		return err
	}
	return n.awaitMoves(ctx, before, moves, say)
}

// amend makes the change that plan chooses while the bridges are reserved, and counts those that take it.
func (n *Network) amend(ctx context.Context, say func(string), plan func(Survey) (version uint64, _ Edit, _ error)) (holders int, err error) {
	survey, release, err := n.reserve(ctx)
	if err != nil {
		return 0, err
	}
	defer release()
	if err := survey.refuseForks(n.Map); err != nil {
		return 0, err
	}
	version, edit, err := plan(survey)
	if err != nil {
		return 0, err
	}
	if err := n.signAs(version, edit); err != nil {
		return 0, err
	}
	return n.announce(ctx, say)
}

// announce hands out a map that has just been signed.
func (n *Network) announce(ctx context.Context, say func(string)) (holders int, err error) {
	survey, err := n.handOut(ctx)
	if err != nil {
		return 0, err
	}
	return survey.tellHolders(n.Map, say), nil
}

// tellHolders says which bridges have taken a new map, and counts them.
func (s Survey) tellHolders(m *netmap.Map, say func(string)) (holders int) {
	for _, bridge := range m.Bridges {
		if absent := s.Absent(m, bridge.Name); absent != "" {
			say(absent)
		} else {
			holders++
		}
	}
	say(fmt.Sprintf("signed map version %d; %d of %d bridges hold it", m.Version, holders, len(s)))
	if holders < len(s) {
		say(fmt.Sprintf("the others get it from those that do, or start them with a copy of %s", MapFile))
	}
	return holders
}

// Publish hands the folder's map to every bridge in it, unless it has forked from one's, and reports
// on them once they hold it. A pending move is checked and awaited as in Change.
func (n *Network) Publish(ctx context.Context, say func(string)) (Survey, error) {
	before, release, err := n.reserve(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	moves, err := n.checkPending(before, n.Map)
	if err = cmp.Or(before.refuseForks(n.Map), err); err != nil {
		return nil, err
	}
	survey, err := n.handOut(ctx)
	if release(); err != nil {
		return nil, err
	}
	return survey, n.awaitMoves(ctx, before, moves, say)
}

func (n *Network) handOut(ctx context.Context) (Survey, error) {
	survey, err := n.visitAll(ctx, n.Map.Bridges, visit{publish: true})
	return survey, cmp.Or(err, n.learnFrom(survey))
}

func (n *Network) checkChange(ctx context.Context, survey Survey, draft *netmap.Map, moves []Move) error {
	if _, err := (&Network{Dir: n.Dir, Map: draft}).issuer(); err != nil {
		return fmt.Errorf("nothing was changed, since this folder could no longer inspect the bridges: %w", err)
	}
	if err := cmp.Or(checkMoves(n.Map, survey, moves), checkRetirements(n.Map, draft, survey)); err != nil {
		return err
	}
	if !survey.majority(n.Map) && !onlyListsHosts(*n.Map, *draft) {
		err := errors.New("nothing was changed: more than half of the seated bridges must answer, or this could undo another change")
		for _, report := range survey {
			if report.Status == nil {
				err = errors.Join(err, errors.New(survey.Absent(n.Map, report.Name)))
			}
		}
		return err
	}
	if !survey.twoHolders(n.Map) && !onlyListsHosts(*n.Map, *draft) {
		return errors.New("nothing was changed: two bridges that still hold a seat must answer, or one lost disk could undo this change: " +
			"see `shardline network check`")
	}
	return n.checkAddresses(ctx, survey, draft)
}

// onlyListsHosts reports whether a draft only adds bridges or says where they are. That must work
// with most bridges down, since it is how they are brought back.
func onlyListsHosts(old, draft netmap.Map) bool {
	grows := len(draft.Bridges) >= len(old.Bridges)
	draft.Version, draft.Lineage, draft.Bridges, draft.Retired = old.Version, old.Lineage, old.Bridges, old.Retired
	draft.NotedSince = old.NotedSince
	return grows && reflect.DeepEqual(old, draft)
}

// checkAddresses keeps a mistyped address from cutting a running bridge off.
func (n *Network) checkAddresses(ctx context.Context, survey Survey, draft *netmap.Map) error {
	readdressed := slices.DeleteFunc(slices.Clone(draft.Bridges), func(b netmap.Bridge) bool {
		return survey.Of(b.Name).Status == nil || n.Map.Named(b.Name).Address == b.Address
	})
	reports, err := n.visitAll(ctx, readdressed, visit{})
	for _, report := range reports {
		if err == nil && report.Status == nil {
			err = fmt.Errorf("nothing was changed: %s is running, and not at the new address (stop it first if it is to move): %s",
				report.Name, report.Error)
		}
	}
	return err
}
