package check

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/record"
)

// A host is starved in a step if it is over starvedBusy full, stolen time included, or stands still for over starvedStill of it.
// Both are in thousandths.
const starvedBusy, starvedStill = 900, 200

// Starved says who was short of processor time while late deliveries were on their way. A delivery can count under several.
// It explains, and excuses nothing.
type Starved struct {
	Sender int64 `json:"sender"`
	// Bridge is a seat of the channel's home, or of the sender's or the reader's shard.
	Bridge int64 `json:"bridge"`
	// Relay is judged by the delivery's route, since a reader does not know its relays' hosts.
	Relay  int64 `json:"relay"`
	Reader int64 `json:"reader"`
	Nobody int64 `json:"nobody"`
	// Unlisted are those that did not fit their machines' records.
	Unlisted int64 `json:"unlisted"`
}

type place struct {
	host  *record.Record
	shard int
}

// blame knows where each node ran.
type blame struct {
	senders map[*record.Post]place
	bridges map[int]*record.Record
	homes   netmap.Map
}

func newBlame(records []*record.Record) *blame {
	b := &blame{senders: map[*record.Post]place{}, bridges: map[int]*record.Record{}}
	b.homes.Shards = make([]netmap.Shard, records[0].Run.Shards)
	for _, host := range records {
		for _, bridge := range host.Bridges {
			b.bridges[bridge.Bridge] = host
		}
		for _, peer := range host.Peers {
			for i := range peer.Posts {
				b.senders[&peer.Posts[i]] = place{host, peer.Shard}
			}
		}
	}
	return b
}

// add counts some late deliveries of a post, which is nil if no sender has owned up to it.
func (b *blame) add(to *Starved, reader *record.Record, slow record.Slow, post *record.Post) {
	starved := func(host *record.Record) bool { return host != nil && starvedBetween(host, slow.Clock, slow.Arrived) }
	sender, shards := b.senders[post], []int{slow.Shard, int(b.homes.Home(slow.Channel))}
	if sender.host != nil {
		shards = append(shards, sender.shard)
	}
	bridge := slices.ContainsFunc(shards, func(shard int) bool {
		return shard < len(reader.Seats) && slices.ContainsFunc(reader.Seats[shard], func(seat int) bool { return starved(b.bridges[seat]) })
	})
	nobody := true
	for count, was := range map[*int64]bool{&to.Sender: starved(sender.host), &to.Bridge: bridge, &to.Relay: slow.RelayLagged, &to.Reader: starved(reader)} {
		if was {
			*count, nobody = *count+slow.Count, false
		}
	}
	if nobody {
		to.Nobody += slow.Count
	}
}

func starvedBetween(host *record.Record, from, to int64) bool {
	step := max(host.Figures.StepMS, 1)
	over := func(load []int64, limit int64) bool {
		during := load[min(max(from/step, 0), int64(len(load))):min(max(to/step+1, 0), int64(len(load)))]
		return slices.ContainsFunc(during, func(value int64) bool { return value > limit })
	}
	return over(host.Load.Busy, starvedBusy) || over(host.Load.Still, starvedStill)
}
