package bridge

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

const probePoll = 5 * time.Millisecond

// Inspection is the answer to an operator's Inspect.
type Inspection struct {
	Status
	// Taken is set if the bridge could not be reserved, since another command has.
	Taken bool                `json:"taken,omitempty"`
	User  *serving.UserStatus `json:"user,omitempty"`
	// Refusal says why the order that came with the question is not in effect.
	Refusal string `json:"refusal,omitempty"`
	// PastTerms has, for each shard, what the bridge knows to be committed besides Status.Marks.
	PastTerms map[uint32][]marks.Mark `json:"past_terms,omitempty"`
	// InDoubt lists the shards in which its data may lack messages that another seat has.
	InDoubt []uint32 `json:"in_doubt,omitempty"`
	// Heard has the encoded seat record of each shard that has healed itself.
	Heard map[uint32][]byte `json:"heard,omitempty"`
	// Emptied is set once it has no seat, and no message in its data folder.
	Emptied bool `json:"emptied,omitempty"`
	// AwaitedMap is the version that Status.LostMap is about.
	AwaitedMap uint64 `json:"awaited_map,omitempty"`
	// MapDigest tells the bridge's map from another of its version. An answer to an order has none.
	MapDigest uint64 `json:"map_digest,omitempty"`
	// NotesBehind is set while its notes lack the map. Without its data folder it would vouch for their older one.
	NotesBehind bool `json:"notes_behind,omitempty"`
	// NotesFrozen is set if its notes are read-only and have a map. It would vouch for that one if they became writable as it lost its data folder.
	NotesFrozen bool `json:"notes_frozen,omitempty"`
	// ExpiredBefore has, for each copy in which messages have expired, the time before which it keeps none.
	ExpiredBefore map[uint32]time.Time `json:"expired_before,omitempty"`
	// ExpiredScopes has the same for the channels that have had a shorter retention.
	ExpiredScopes map[uint32][]group.ExpiredScope `json:"expired_scopes,omitempty"`
	// Expiring answers the question of that name, for each shard that the bridge leads.
	Expiring map[uint32]group.Expiring `json:"expiring,omitempty"`
}

// inspect reserves first, so that the status is of a map that no other command is replacing.
// Only a link with a mandate can reserve, or a leaked issuer could keep every command waiting.
func (b *Bridge) inspect(l *link.Link, mandated bool, request *wire.Inspect) Inspection {
	taken := request.Reserve && mandated && !b.maps.reserver.CompareAndSwap(nil, l)
	if request.Order != "" {
		return b.obey(l, request.Order)
	}
	var expiring map[uint32]group.Expiring
	if before := chain.Stamp(request.ExpiringBefore); before != 0 && chain.CheckChannel(request.Channel) == nil {
		expiring = b.host.CountExpiring(b.server.Hub.Context(), expiry.Scope{Name: request.Channel, Prefix: request.Prefix}, before)
	}
	unreached := b.probeBridges()
	answer := Inspection{Status: b.provenStatus(request.Channel, askedSyncTime, askedSyncTime), Taken: taken, AwaitedMap: b.maps.awaited.Load()}
	answer.Unlinked = slices.Compact(slices.Sorted(slices.Values(append(answer.Unlinked, unreached...))))
	answer.Copies, answer.Purging = b.host.Copies()
	answer.Stranded, answer.Expiring = recovery{b}.states(), expiring
	answer.Heard, answer.Emptied = b.heardRecords(), b.host.Emptied()
	answer.ExpiredBefore, answer.ExpiredScopes = b.host.ExpiredBefore()
	if request.User != "" {
		answer.User = b.server.UserStatus(request.User)
	}
	ctx, cancel := context.WithTimeout(b.server.Hub.Context(), serving.StartingWait)
	defer cancel()
	answer.Busiest, answer.InDoubt = b.host.Busiest(ctx), b.host.Doubts()
	answer.PastTerms, answer.MapDigest = b.marksBesides(answer.Marks), b.server.Maps.Signed().Digest
	answer.NotesBehind, answer.NotesFrozen = b.notes.staysBehind(mapsNote), b.notes.unwritable && b.maps.recalled.outside
	return answer
}

func (b *Bridge) heardRecords() map[uint32][]byte {
	m, records := b.server.Maps.Current(), map[uint32][]byte{}
	for number, shard := range m.Shards {
		if shard.Healed() {
			records[uint32(number)] = []byte(shard.Real.Record)
		}
	}
	return records
}

// marksBesides returns the past terms and the witness's entry. Until an epoch is about to end, only those past the told marks are news,
// unless the shard is known to have been rolled back.
func (b *Bridge) marksBesides(told []marks.Mark) map[uint32][]marks.Mark {
	past, byShard := b.marks.pastTerms.all(), map[uint32][]marks.Mark{}
	for number, shard := range b.server.Maps.Current().Shards {
		all := slices.Concat(past[uint32(number)], []marks.Mark{b.host.Witnessed(uint32(number))})
		// Only the bridges' marks together may show where the histories part.
		whole := told[number].Epoch < shard.Epoch || b.marks.rolledBack(uint32(number)) || b.marks.stops.holds(uint32(number), shard.Epoch)
		if all = worthTelling(all, told[number], whole); len(all) > 0 {
			byShard[uint32(number)] = all
		}
	}
	return byShard
}

// worthTelling also keeps all of the marks if they show two histories.
func worthTelling(all []marks.Mark, told marks.Mark, whole bool) []marks.Mark {
	whole = whole || slices.ContainsFunc(all, func(m marks.Mark) bool {
		return m.Term > 0 && (m.Contradicts(told) || slices.ContainsFunc(all, m.Contradicts))
	})
	return slices.DeleteFunc(all, func(m marks.Mark) bool { return m.Term == 0 || !whole && m.Compare(told) <= 0 })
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
	b.server.Hub.Do(hub.Live, func(now time.Duration) {
		for _, other := range b.server.Maps.Current().Bridges {
			if other.Name != b.name {
				b.server.Trunks.Probe(now, other.Name)
				awaited = append(awaited, other.Name)
			}
		}
	})
	for len(awaited) > 0 && b.failed.Err() == nil {
		time.Sleep(probePoll)
		b.server.Hub.Do(hub.Live, func(now time.Duration) {
			awaited = slices.DeleteFunc(awaited, func(name string) bool {
				answered, settled := b.server.Trunks.Reaches(now, name)
				if settled && !answered {
					unreached = append(unreached, name)
				}
				return settled
			})
		})
	}
	return unreached
}
