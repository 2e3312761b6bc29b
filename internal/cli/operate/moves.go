package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	pollTime = 200 * time.Millisecond
	// rollCallTime is what a seat that has just started gets to hear from the others. Until then it looks like a newcomer.
	rollCallTime = 3 * time.Second
)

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

// staying returns the shard's two other bridges, before or after the move.
func (move Move) staying(m *netmap.Map) []string {
	return slices.DeleteFunc(slices.Clone(m.Shards[move.Shard].Seats[:]), func(name string) bool { return name == move.From || name == move.To })
}

// checkMoves needs both of the seats that stay, since the newcomer recovers from them and they are
// the quorum until it has.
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
		if note(survey.Absent(m, move.To)); survey.givesBack(m, move) {
			continue
		}
		staying := move.staying(m)
		for i, name := range staying {
			note(survey.unfitToStay(m, name, move))
			note(survey.unlinked(name, staying[1-i]))
		}
	}
	if len(reasons) > 0 {
		return fmt.Errorf("nothing was changed: a seat moves only to a running bridge, and while its shard's other two are cleared:\n%w",
			errors.Join(reasons...))
	}
	return nil
}

// callsRoll reports whether a seat that stays through the moves still waits for answers.
func (s Survey) callsRoll(m *netmap.Map, moves []Move) bool {
	return slices.ContainsFunc(moves, func(move Move) bool {
		return slices.ContainsFunc(move.staying(m), func(name string) bool {
			seat := s.Of(name).Seat(move.Shard)
			return seat != nil && seat.Waiting == replica.WaitingForAnswers
		})
	})
}

// unfitToStay excuses a seat that has its data, and only waits for the answer of the dead bridge
// whose seat moves. It gets the new holder's.
func (s Survey) unfitToStay(m *netmap.Map, name string, move Move) string {
	reason, seat := s.Uncleared(m, name, move.Shard), s.Of(name).Seat(move.Shard)
	switch {
	case reason == "" || s.Absent(m, name) != "" || seat == nil:
		return reason
	case seat.Newcomer:
		for _, former := range m.Bridges {
			if s.givesBack(m, Move{Shard: move.Shard, From: name, To: former.Name}) {
				return fmt.Sprintf("%s has yet to recover shard %d: first give its seat back, with `shardline network move %[2]d %[1]s %[3]s`",
					name, move.Shard, former.Name)
			}
		}
		return fmt.Sprintf("%s has yet to recover shard %d: wait, or start the seat's last holder and give it back, or force the shard", name, move.Shard)
	case s.Of(move.From).Status == nil && seat.Waiting == replica.WaitingForAnswers:
		return ""
	}
	return reason
}

// givesBack reports whether a move returns a seat of a stalled shard, from a bridge that never
// recovered it to one that still has its data. That takes nothing from the shard, however the
// other two seats are.
func (s Survey) givesBack(m *netmap.Map, move Move) bool {
	shard, to := m.Shards[move.Shard], s.Of(move.To).Status
	unsettled := shard.Since[slices.Index(shard.Seats[:], move.From)] > shard.Seen
	return unsettled && s.Uncleared(m, move.From, move.Shard) != "" && s.Leader(m, move.Shard) == "" &&
		to != nil && slices.Contains(to.Kept, move.Shard)
}

// awaitMoves takes the survey from before the moves.
func (n *Network) awaitMoves(ctx context.Context, before Survey, moves []Move, say func(string)) error {
	for _, move := range moves {
		staying := move.staying(n.Map)
		if i := slices.IndexFunc(staying, func(name string) bool { return before.Of(name).Status == nil }); i >= 0 {
			say(fmt.Sprintf("shard %d: %s has its seat back; now start or replace %s", move.Shard, move.To, staying[i]))
			continue
		}
		if err := n.awaitMove(ctx, move, say); err != nil {
			return fmt.Errorf("the seats go on moving, and `shardline status` shows how far they are: %w", err)
		}
		say(fmt.Sprintf("shard %d: %s has taken over from %s", move.Shard, move.To, move.From))
	}
	return nil
}

func (n *Network) awaitMove(ctx context.Context, move Move, say func(string)) error {
	for said := ""; ; time.Sleep(pollTime) {
		seated := n.Map.Seated(move.Shard)
		survey, err := n.visitAll(ctx, []netmap.Bridge{*seated[0], *seated[1], *seated[2]}, visit{publish: true})
		// A `network check` may sign a newer map meanwhile, which moves nothing.
		if err = cmp.Or(err, n.learnFrom(survey)); err != nil {
			return err
		}
		if !n.Map.HasSeat(move.To, move.Shard) {
			return errors.New("another command has changed the map")
		}
		var reason string
		for _, bridge := range seated {
			reason = cmp.Or(reason, survey.Unready(n.Map, bridge.Name, move.Shard))
		}
		if reason == "" {
			return nil
		}
		if reason != said {
			said = reason
			say("waiting: " + reason)
		}
	}
}

// CheckSurvivors refuses a force that would stall, since a running survivor is seen to hold nothing.
func (s Survey) CheckSurvivors(forced *netmap.Map, shards []uint32) (err error) {
	for _, number := range shards {
		shard := forced.Shards[number]
		if seat := s.Of(shard.Survivor).Seat(number); seat != nil && seat.Applied == 0 && !shard.Empty {
			err = errors.Join(err, fmt.Errorf("%s holds nothing of shard %d", shard.Survivor, number))
		}
	}
	if err != nil {
		return fmt.Errorf("nothing was changed: name a survivor that has a copy, seating it with --move if need be, "+
			"or begin with no messages with --empty:\n%w", err)
	}
	return nil
}
