package operate

import (
	"fmt"
	"slices"
)

// keeps reports whether a bridge without a seat in a shard has a copy of it that may hold what the holders lack.
func (s Survey) keeps(name string, shard uint32) bool {
	status := s.Of(name).Status
	return status != nil && slices.Contains(status.Kept, shard)
}

// checkKept refuses a move that would overwrite such a copy, unless the operator gives that up.
func (n *Network) checkKept(survey Survey, moves []Move) error {
	for _, move := range moves {
		if !survey.keeps(move.To, move.Shard) {
			continue
		}
		remedy := "give the copy up with `shardline network move --discard-copy`"
		if survey.Of(move.To).Status.Copies[move.Shard].Epoch >= n.Map.Shards[move.Shard].Epoch {
			// Within an epoch no seat overwrites another history.
			remedy = "stop that bridge and move its data folder away"
		} else if n.DiscardsCopies {
			continue
		}
		return fmt.Errorf("nothing was changed: %s keeps a copy of shard %d that may have messages which a force or a rollback has lost, so choose another bridge, or %s",
			move.To, move.Shard, remedy)
	}
	return nil
}
