package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

const pollTime = 200 * time.Millisecond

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
	return n.awaitMoves(ctx, moves, say)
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

func movesBetween(old, next *netmap.Map) (moves []Move) {
	for shard := range uint32(len(old.Shards)) {
		for seat, from := range old.Shards[shard].Seats {
			if to := next.Shards[shard].Seats[seat]; to != from {
				moves = append(moves, Move{Shard: shard, From: from, To: to})
			}
		}
	}
	return moves
}

// checkMoves needs both of the seats that stay, since the newcomer recovers from them and they are
// the quorum until it has. One that only waits for the dead seat's answer gets the newcomer's.
func checkMoves(m *netmap.Map, survey Survey, moves []Move) error {
	var reasons []error
	note := func(reason string) {
		if reason != "" && !slices.ContainsFunc(reasons, func(err error) bool { return err.Error() == reason }) {
			reasons = append(reasons, errors.New(reason))
		}
	}
	for i, move := range moves {
		if i > 0 && moves[i-1].Shard == move.Shard {
			note(fmt.Sprintf("two seats of shard %d would move at once", move.Shard))
		}
		note(survey.Absent(m, move.To))
		for _, name := range m.Shards[move.Shard].Seats {
			if name != move.From && !survey.heldUpBy(m, name, move.Shard, move.From) {
				note(survey.Uncleared(m, name, move.Shard))
			}
		}
	}
	if len(reasons) > 0 {
		return fmt.Errorf("nothing was changed: a seat moves only to a running bridge, and while its shard's other two are cleared:\n%w",
			errors.Join(reasons...))
	}
	return nil
}

func (n *Network) awaitMoves(ctx context.Context, moves []Move, say func(string)) error {
	for _, move := range moves {
		for said := ""; ; time.Sleep(pollTime) {
			seated := n.Map.Seated(move.Shard)
			survey, err := n.visitAll(ctx, []netmap.Bridge{*seated[0], *seated[1], *seated[2]}, visit{publish: true})
			// A `network check` may sign a newer map meanwhile, which moves nothing.
			if err = cmp.Or(err, n.learnFrom(survey)); err == nil && !n.Map.HasSeat(move.To, move.Shard) {
				err = errors.New("another command has changed the map")
			}
			if err != nil {
				return fmt.Errorf("the seats go on moving, and `shardline status` shows how far they are: %w", err)
			}
			var reason string
			for _, bridge := range seated {
				reason = cmp.Or(reason, survey.Uncleared(n.Map, bridge.Name, move.Shard))
			}
			if reason == "" {
				break
			}
			if reason != said {
				said = reason
				say("waiting: " + reason)
			}
		}
		say(fmt.Sprintf("shard %d: %s has taken over from %s", move.Shard, move.To, move.From))
	}
	return nil
}
