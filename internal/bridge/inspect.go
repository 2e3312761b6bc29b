package bridge

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

const probePoll = 5 * time.Millisecond

// Inspection is the answer to an operator's Inspect.
type Inspection struct {
	Status
	// Taken is set if the bridge could not be reserved, since another command has.
	Taken bool        `json:"taken,omitempty"`
	User  *UserStatus `json:"user,omitempty"`
	// Refusal says why the order that came with the question is not in effect.
	Refusal string `json:"refusal,omitempty"`
	// PastTerms has a mark of each of the latest terms, for each shard whose epoch is about to end.
	PastTerms map[uint32][]marks.Mark `json:"past_terms,omitempty"`
	// Rivals are signed maps.
	Rivals []string `json:"rivals,omitempty"`
}

// inspect reserves first, so that the status is of a map that no other command is replacing.
func (b *Bridge) inspect(l *link.Link, request *wire.Inspect) Inspection {
	taken := request.Reserve && !b.reserver.CompareAndSwap(nil, l)
	if request.Order != "" {
		return b.obey(l, request.Order)
	}
	unreached := b.probeBridges()
	answer := Inspection{Status: b.Status(request.Channel), Taken: taken}
	answer.Unlinked = slices.Compact(slices.Sorted(slices.Values(append(answer.Unlinked, unreached...))))
	answer.Copies, answer.Purging = b.host.Copies()
	if request.User != "" {
		answer.User = b.userStatus(request.User)
	}
	ctx, cancel := context.WithTimeout(b.hub.Context(), startingWait)
	defer cancel()
	answer.Busiest = b.host.Busiest(ctx)
	answer.Rivals, answer.PastTerms = b.signedRivals(), b.pastTerms.all()
	shards := b.netmap.Load().Shards
	maps.DeleteFunc(answer.PastTerms, func(shard uint32, _ []marks.Mark) bool {
		return int(shard) >= len(shards) || b.marks.Of(shard).Epoch >= shards[shard].Epoch
	})
	return answer
}

// obey answers at once, with only what a force needs to know.
func (b *Bridge) obey(l *link.Link, order string) (answer Inspection) {
	if err := b.takeOrder(l, order); err != nil {
		answer.Refusal = err.Error()
	}
	answer.Status = b.Status("")
	answer.Copies, answer.Purging = b.host.Copies()
	return answer
}

// probeBridges names the other bridges that do not answer this one. Any of them may have to feed it.
func (b *Bridge) probeBridges() (unreached []string) {
	var awaited []string
	now := b.hub.Lock()
	for _, other := range b.netmap.Load().Bridges {
		if other.Name != b.name {
			b.trunks.Probe(now, other.Name)
			awaited = append(awaited, other.Name)
		}
	}
	b.hub.Unlock()
	for len(awaited) > 0 && b.failed.Err() == nil {
		time.Sleep(probePoll)
		now := b.hub.Lock()
		awaited = slices.DeleteFunc(awaited, func(name string) bool {
			answered, settled := b.trunks.Reaches(now, name)
			if settled && !answered {
				unreached = append(unreached, name)
			}
			return settled
		})
		b.hub.Unlock()
	}
	return unreached
}
