package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// outgrownError names the shards that a force has stopped and not begun, since their survivors turned out to lack more than was accepted.
type outgrownError struct{ shards []uint32 }

func (e outgrownError) Error() string {
	return fmt.Sprintf("shard %d would lose more than this command has said, since it has gone on or another bridge has answered\n%s: %s",
		e.shards[0], stoppedWhole, listShards(e.shards))
}

// Choice is a force that may take any of several survivors.
type Choice struct {
	// Accepted is what the operator was shown, and Edit the force that was chosen by it.
	Accepted  Survey
	Edit      Edit
	Survivors []string
}

// ForceBest is Force, and chooses again where another survivor has the best copy once the shard has stopped.
func (n *Network) ForceBest(ctx context.Context, c Choice, say func(string)) error {
	force := func(edit Edit) error {
		draft, err := n.Preview(c.Accepted, edit)
		if err != nil {
			return err
		}
		if err := n.reinstateBefore(ctx, draft); err != nil {
			return err
		}
		return n.Force(ctx, c.Accepted, edit, say)
	}
	err := force(c.Edit)
	outgrown, is := errors.AsType[outgrownError](err)
	if !is {
		return err
	}
	stopped, err := n.Survey(ctx, "")
	if err != nil {
		return errors.Join(err, outgrown)
	}
	var edits []Edit
	var left outgrownError
	for _, number := range outgrown.shards {
		first := n.Map.Shards[number]
		best, err := stopped.bestOf(n.Map, number, slices.Concat([]string{first.Survivor}, c.Survivors, c.Accepted.InStepWith(number, first.Survivor)))
		if err != nil || stopped.losesMore(c.Accepted, number, best) {
			left.shards = append(left.shards, number)
			continue
		}
		say(fmt.Sprintf("shard %d has stopped, and %s now has its best copy, so it starts from that disk", number, best))
		edits = append(edits, func(m *netmap.Map) error {
			err := stopped.ForceFromBest([]uint32{number}, []string{best})(m)
			m.Shards[number].Empty = first.Empty
			return err
		})
	}
	if len(edits) > 0 {
		if err = force(together(edits)); err != nil {
			err = fmt.Errorf("the command has stopped shards %s, and could not force them from their best copies: %w", listShards(outgrown.shards), err)
		}
	}
	if len(left.shards) > 0 {
		return errors.Join(err, left)
	}
	return err
}

func together(edits []Edit) Edit {
	return func(m *netmap.Map) (err error) {
		for _, edit := range edits {
			err = errors.Join(err, edit(m))
		}
		return err
	}
}

// keepingUp names the bridges that say that they take part in a running shard.
func (s Survey) keepingUp(shard uint32) (names []string) {
	for _, report := range s {
		if seat := report.Seat(shard); seat != nil && seat.Cleared && !seat.OutOfTouch {
			names = append(names, report.Name)
		}
	}
	return names
}

// InStepWith names the other bridges that run a shard together with one. Their copies differ from its own only by the last moments.
func (s Survey) InStepWith(shard uint32, name string) []string {
	names := s.keepingUp(shard)
	if !slices.Contains(names, name) {
		return nil
	}
	return slices.DeleteFunc(names, func(other string) bool {
		return other == name || s.Of(other).Seat(shard).Epoch != s.Of(name).Seat(shard).Epoch
	})
}

// fellBehind reports whether a seat that ran a shard together with its survivor has stopped with a later copy.
func (s Survey) fellBehind(accepted Survey, m *netmap.Map, shard uint32) bool {
	survivor := m.Shards[shard].Survivor
	return slices.ContainsFunc(accepted.InStepWith(shard, survivor), func(name string) bool {
		return m.HasSeat(name, shard) && !s.InDoubt(name, shard) && slices.Contains(s.LaterCopies(shard, survivor), name)
	})
}
