package roster

import (
	"github.com/shardline/shardline/internal/proto/wire"
)

// These are rough figures for the memory of each thing, in the roster and the feeds.
const (
	membershipBytes = 400
	topicBytes      = 2 << 10
	watchBytes      = 32
	summaryBytes    = 1 << 10
	listeningBytes  = 400
	boardBytes      = 2 << 10

	// A peer with more than ordinaryChannels cannot take the last quarter of the room, so a few such keep nobody else out.
	ordinaryChannels = 100
)

// footprint holds the peers' subscriptions, watches and listenings to their part of the bridge's memory.
type footprint struct {
	// mostBytes is 0 for no bound.
	mostBytes                       int
	summaries                       Summaries
	memberships, listenings, boards int
	// numbers is how long each peer's list of watches may have become, and watches is their sum.
	numbers map[*member]int
	watches int
}

// Summaries knows the channels that the bridge watches. The feed core does.
type Summaries interface {
	Watches(channel string) bool
	WatchedChannels() int
	LimitLingering(channels int)
}

// LimitMemory bounds what subscriptions and watches may take. Call it before the first peer is admitted.
func (r *Roster) LimitMemory(bytes int, summaries Summaries) {
	r.channels.footprint = footprint{mostBytes: bytes, summaries: summaries, numbers: map[*member]int{}}
	// Summaries that nobody wants any more are charged too, and must keep no peer out.
	summaries.LimitLingering(r.channels.footprint.lingerBytes() / summaryBytes)
}

// affords sends a peer away if what its frame asks for does not fit. It then tries the other seats and comes back,
// where the refusal of a channel would end its subscription.
func (a *admission) affords(peer *member, frame *wire.Frame) bool {
	if a.channels.charge(peer, frame.GetJoin().GetWants(), frame.GetWatch().GetInterests()) && a.listeners.fit(peer, frame.GetListen().GetAdds()) {
		return true
	}
	problem := wire.Problemf(wire.Code_CODE_OVERLOADED, "%s has no memory left for this peer's channels", a.Name).WithRetry(fullWait)
	a.note(peer.Arrival, "stay", "", problem)
	a.dismiss(peer, problem)
	return false
}

// charge reports whether a peer's further joins and watches fit.
func (ch *channels) charge(peer *member, wants []*wire.Want, interests []*wire.Interest) bool {
	f := &ch.footprint
	if f.mostBytes == 0 || !peer.primary && !peer.Returning || len(wants)+len(interests) == 0 {
		return true
	}
	bytes, joined, numbers := 0, peer.joined.Len(), f.numbers[peer]
	for _, want := range wants {
		if peer.joined.Get(want.Channel) == nil {
			bytes, joined = bytes+membershipBytes, joined+1
		}
		if ch.topics.Get(want.Channel) == nil {
			bytes += topicBytes
		}
	}
	for _, interest := range interests {
		if numbers = max(numbers, int(min(interest.Number, wire.MaxChannels))+1); !f.summaries.Watches(interest.Channel) {
			bytes += summaryBytes
		}
	}
	watches, room := numbers-f.numbers[peer], f.mostBytes
	if max(joined, numbers) > ordinaryChannels {
		room = f.commonBytes()
	}
	if bytes += watches * watchBytes; bytes > 0 && ch.takenBytes()+bytes > room {
		return false
	}
	if watches > 0 {
		f.numbers[peer], f.watches = numbers, f.watches+watches
	}
	return true
}

// fit reports whether there is room for a peer's further listenings.
func (ls *listeners) fit(peer *member, adds []*wire.Listening) bool {
	f := &ls.channels.footprint
	if f.mostBytes == 0 || !peer.primary || ls.courier == nil || len(adds) == 0 {
		return true
	}
	bytes, count, room := len(adds)*listeningBytes, len(adds), f.mostBytes
	for _, want := range adds {
		if !ls.courier.Has(want.Channel) {
			bytes += boardBytes
		}
	}
	if peer.listenings != nil {
		count += peer.listenings.byNumber.Len()
	}
	// An ordinary peer may want both the signals and the online count of each channel.
	if count > 2*ordinaryChannels {
		room = f.commonBytes()
	}
	return ls.channels.takenBytes()+bytes <= room
}

// commonBytes is the part of the room that anything may take.
func (f *footprint) commonBytes() int { return f.mostBytes / 4 * 3 }

// lingerBytes is the part of the room within which channels outlast their last peer for long.
func (f *footprint) lingerBytes() int { return f.mostBytes / 4 }

func (f *footprint) forget(peer *member) {
	f.watches -= f.numbers[peer]
	delete(f.numbers, peer)
}

func (ch *channels) takenBytes() int {
	f := &ch.footprint
	return f.memberships*membershipBytes + ch.topics.Len()*topicBytes + f.watches*watchBytes + f.summaries.WatchedChannels()*summaryBytes +
		f.listenings*listeningBytes + f.boards*boardBytes
}

// crowded reports whether topics without members are to be released soon.
func (ch *channels) crowded() bool {
	return ch.topics.Len() > manyTopics || ch.footprint.mostBytes > 0 && ch.takenBytes() > ch.footprint.lingerBytes()
}
