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
	// GraceTime is what a bridge that has just started gets to hear from the others. Until then it looks unsound.
	GraceTime = 3 * time.Second
	// stuckTime is how long a command waits for a move that is getting nowhere.
	stuckTime = time.Minute
)

var errUnsound = errors.New("nothing was changed: a seat moves only to a running bridge with room, and while its shard's other two are sound")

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

// requestsIn returns the moves that a draft asks the shards for.
func requestsIn(held, draft *netmap.Map) []Move {
	return slices.DeleteFunc(movesBetween(held, draft), func(move Move) bool { return draft.Shards[move.Shard].Asked() != draft.Version })
}

// staying returns the shard's two other bridges, before or after the move.
func (move Move) staying(m *netmap.Map) []string {
	return slices.DeleteFunc(slices.Clone(m.Shards[move.Shard].Seats[:]), func(name string) bool { return name == move.From || name == move.To })
}

// checkMoves refuses a move that the shard's leader could not carry out now. No move can lose a message, but one that
// waits leaves the shard's peers with one bridge fewer that has it.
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
		if survey.takesBack(m, move) {
			continue
		}
		note(survey.shortOfDisk(move.To))
		staying := move.staying(m)
		for i, name := range staying {
			note(survey.unfitToStay(m, name, move))
			note(survey.unlinked(name, staying[1-i]))
			note(cmp.Or(survey.unlinked(name, move.To), survey.unlinked(move.To, name)))
		}
	}
	if len(reasons) > 0 {
		return fmt.Errorf("%w:\n%w", errUnsound, errors.Join(reasons...))
	}
	return nil
}

// unfitToStay overlooks a short disk where the seat that moves is unsound itself, since the move may be the cure.
func (s Survey) unfitToStay(m *netmap.Map, name string, move Move) string {
	if s.Unsound(m, move.From, move.Shard) == "" {
		return s.Unsound(m, name, move.Shard)
	}
	reason := s.Unready(m, name, move.Shard)
	if stall := s.stall(m, move.Shard); reason != "" && stall != "" {
		return reason + "\n" + stall
	}
	return reason
}

// takesBack reports whether a move only withdraws one that has not been carried out. That takes nothing from the shard,
// however its seats are.
func (s Survey) takesBack(m *netmap.Map, move Move) bool {
	holders := s.Holders(m, move.Shard)
	return slices.Contains(holders[:], move.To) && !slices.Contains(holders[:], move.From)
}

// checkRetirements keeps a bridge in the map while it holds a seat that is moving, and its shard cannot do without it.
func checkRetirements(m, draft *netmap.Map, survey Survey) error {
	for shard := range uint32(len(m.Shards)) {
		holders := survey.Holders(m, shard)
		for _, name := range holders {
			needed := slices.ContainsFunc(holders[:], func(other string) bool { return other != name && survey.Unready(m, other, shard) != "" })
			if needed && m.Named(name) != nil && draft.Named(name) == nil && !m.HasSeat(name, shard) {
				return fmt.Errorf("nothing was changed: %s still holds a seat of shard %d, which would stall without it: see `shardline status`", name, shard)
			}
		}
	}
	return nil
}

// awaitMoves takes the survey from before the moves.
func (n *Network) awaitMoves(ctx context.Context, before Survey, moves []Move, say func(string)) error {
	for _, move := range moves {
		staying := move.staying(n.Map)
		if i := slices.IndexFunc(staying, func(name string) bool { return before.Of(name).Status == nil }); i >= 0 {
			say(fmt.Sprintf("shard %d: %s keeps its seat; now start or replace %s", move.Shard, move.To, staying[i]))
			continue
		}
		if err := n.awaitMove(ctx, move, say); err != nil {
			return err
		}
		say(fmt.Sprintf("shard %d: %s has taken over from %s", move.Shard, move.To, move.From))
	}
	return nil
}

// FinishMoves waits for the seats that an interrupted command has left moving.
func (n *Network) FinishMoves(ctx context.Context, say func(string)) error {
	survey, err := n.Survey(ctx, "")
	if err != nil {
		return err
	}
	held := survey.InForce(n.Map)
	for number, shard := range n.Map.Shards {
		for seat, name := range shard.Seats {
			if err == nil && shard.Since[seat] > shard.Seen && held.Shards[number] == shard {
				err = n.awaitMove(ctx, Move{Shard: uint32(number), To: name}, say)
			}
		}
	}
	return err
}

func (n *Network) awaitMove(ctx context.Context, move Move, say func(string)) error {
	unfinished := func(cause error) error {
		return fmt.Errorf("the seats go on moving, and `shardline status` shows how far they are: %w", cause)
	}
	for said, hopeful := "", time.Now(); ; time.Sleep(pollTime) {
		seated := n.Map.Seated(move.Shard)
		survey, err := n.visitAll(ctx, []netmap.Bridge{*seated[0], *seated[1], *seated[2]}, visit{publish: true})
		// A `network check` may sign a newer map meanwhile, which moves nothing.
		if err = cmp.Or(err, n.learnFrom(survey)); err != nil {
			return unfinished(err)
		}
		if !n.Map.HasSeat(move.To, move.Shard) {
			return unfinished(errors.New("another command has changed the map"))
		}
		if held := survey.InForce(n.Map); !held.HasSeat(move.To, move.Shard) {
			return fmt.Errorf("shard %d has dropped the request for %s, since healing had to mend it first: its bridges are %q, and `shardline network move` asks again",
				move.Shard, move.To, held.Shards[move.Shard].Seats)
		}
		var reason string
		for _, bridge := range seated {
			reason = cmp.Or(reason, survey.Unready(n.Map, bridge.Name, move.Shard))
		}
		switch {
		case reason == "":
			return nil
		case survey.refills(n.Map, move):
			hopeful = time.Now()
		case time.Since(hopeful) > stuckTime:
			return unfinished(errors.New(cmp.Or(survey.shortOfDisk(move.To), reason)))
		}
		if reason != said {
			said = reason
			say("waiting: " + reason)
		}
	}
}

// refills reports whether a seat's new holder is catching up, which may take hours.
func (s Survey) refills(m *netmap.Map, move Move) bool {
	seat := s.Of(move.To).Seat(move.Shard)
	return seat != nil && (seat.Copying || seat.Waiting == replica.WaitingForLog || seat.OutOfTouch) && s.shortOfDisk(move.To) == "" && s.runs(m, move.Shard)
}
