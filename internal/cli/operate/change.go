package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Change signs and publishes the next map, unless that could stall a shard or lose a message, and
// waits until each bridge that gains a seat is cleared. It tells say how it is getting on.
func (n *Network) Change(ctx context.Context, edit Edit, say func(string)) error {
	survey, err := n.Survey(ctx, "")
	if err != nil {
		return err
	}
	edit = seen(survey.newlyWhole(n.Map), n.Map.Version, edit)
	draft, err := n.Preview(edit)
	if err != nil {
		return err
	}
	if _, err := (&Network{Dir: n.Dir, Map: draft}).issuer(); err != nil {
		return fmt.Errorf("nothing was changed, since this folder could no longer inspect the bridges: %w", err)
	}
	moves := movesBetween(n.Map, draft)
	if err := checkMoves(n.Map, survey, moves); err != nil {
		return err
	}
	if err := n.checkAddresses(ctx, survey, draft); err != nil {
		return err
	}
	if err := n.enact(ctx, edit, say); err != nil {
		return err
	}
	return n.awaitMoves(ctx, survey, moves, say)
}

// enact is Impose, and fails if no bridge has taken the map.
func (n *Network) enact(ctx context.Context, edit Edit, say func(string)) error {
	holders, err := n.Impose(ctx, edit, say)
	if err == nil && holders == 0 {
		return errors.New("the change is signed and not yet in effect: run `shardline network publish` once a bridge answers")
	}
	return err
}

// Impose signs and publishes the next map, whatever state the bridges are in, and counts those
// that hold it.
func (n *Network) Impose(ctx context.Context, edit Edit, say func(string)) (holders int, err error) {
	if err := n.Sign(edit); err != nil {
		return 0, err
	}
	survey, err := n.Publish(ctx)
	if err != nil {
		return 0, err
	}
	for _, bridge := range n.Map.Bridges {
		if absent := survey.Absent(n.Map, bridge.Name); absent != "" {
			say(absent)
		} else {
			holders++
		}
	}
	say(fmt.Sprintf("signed map version %d; %d of %d bridges hold it", n.Map.Version, holders, len(survey)))
	if holders < len(survey) {
		say(fmt.Sprintf("the others get it from those that do, or start them with a copy of %s", MapFile))
	}
	return holders, nil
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
