package roster

import (
	"time"

	"github.com/shardline/shardline/internal/netmap"
	"github.com/shardline/shardline/internal/wire"
)

const (
	censusEvery = 200 * time.Millisecond
	// censusLag is how far behind the other seats' counts may be, and censusLife when one is void.
	censusLag  = 3 * censusEvery
	censusLife = 3 * time.Second
)

// headcount is a shard's size as this seat knows it.
type headcount struct {
	own    int
	others [netmap.Seats]report
	// recent counts the newcomers since recentFrom, of whom the other seats may not have heard.
	recent     int
	recentFrom time.Duration
	told       report
	booked     turns
}

type report struct {
	members int
	at      time.Duration
}

func (r *Roster) count(shard uint32) *headcount {
	if r.counts[shard] == nil {
		r.counts[shard] = &headcount{}
	}
	return r.counts[shard]
}

// Members returns how many peers of a shard have this bridge as their primary, and any bridge.
func (r *Roster) Members(now time.Duration, shard uint32) (own, total int) {
	count := r.count(shard)
	total = count.own
	for _, other := range count.others {
		if now-other.at < censusLife {
			total += other.members
		}
	}
	return count.own, total
}

// Census takes another seat's count.
func (r *Roster) Census(now time.Duration, bridge string, census *wire.Census) {
	if !r.netmap.HasSeat(r.Name, census.Shard) {
		return
	}
	for seat, name := range r.netmap.Shards[census.Shard].Seats {
		if name == bridge {
			r.count(census.Shard).others[seat] = report{int(census.Members), now}
		}
	}
}

func (r *Roster) tellCounts(now time.Duration) {
	for _, shard := range r.netmap.ShardsOf(r.Name) {
		count := r.count(shard)
		if count.own == count.told.members && now-count.told.at < censusLife/3 {
			continue
		}
		count.told = report{count.own, now}
		for _, name := range r.netmap.Shards[shard].Seats {
			if name != r.Name {
				r.Effects.Tell(name, &wire.Census{Shard: shard, Members: uint32(count.own)})
			}
		}
	}
}
