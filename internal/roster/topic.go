package roster

import (
	"strings"
	"time"

	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/internal/follow"
	"github.com/shardline/shardline/internal/ordered"
	"github.com/shardline/shardline/internal/wire"
)

const (
	// sealEvery is the least time between a channel's seals. A message after a lull goes at once,
	// while a busy channel costs each peer one wake-up and one signature check for many messages.
	sealEvery = 30 * time.Millisecond
	windowAge = 10 * time.Second
	// lingerTime keeps a topic after its last member's link ends, since in a failover others follow.
	lingerTime = 5 * time.Second
	// memoryBytes bounds all windows together.
	memoryBytes = 512 << 20
	// answerBytes bounds the answer to one frame, so that it fits the link's queue. Channels past
	// it jump to the head, and the peer fetches the rest as history, which has flow control.
	answerBytes = 3 << 20
)

// topic is a channel that some of the bridge's peers have joined.
type topic struct {
	name        string
	home, epoch uint32
	window      follow.Window
	// head is the sealed empty run at the window's head, once somebody has needed it.
	head *wire.Run

	unsealed      []chain.Run
	unsealedBytes int
	sealAt        time.Duration

	members int
	// usedAt is when it was last seen to have members.
	usedAt time.Duration
	// eager are the members that the next seal is pushed to.
	eager   ordered.Map[*membership, *membership]
	circles ordered.Map[uint32, *circle]
	repairs
}

// membership is one peer in one channel.
type membership struct {
	peer   *member
	topic  *topic
	circle *circle
	// untilMs is when the peer's right to read ends, as last looked up.
	untilMs int64
	// placed is whether the peer has a head. has is the highest seq that it holds or has been
	// sent, and told the last head that a beat named.
	placed    bool
	has, told uint64
	eager     bool
	// repairedIn is the topic's round that its last repair counts for.
	repairedIn int
	place
}

func (r *Roster) join(now time.Duration, peer *member, wants []*wire.Want) {
	if !peer.primary {
		return
	}
	budget, meshed := answerBytes, false
	for _, want := range wants {
		m := peer.joined.Get(want.Channel)
		if m == nil {
			if problem := r.checkJoin(now, peer, want.Channel); problem != nil {
				r.Effects.Send(peer.link, &wire.Joined{Channel: want.Channel, Problem: problem})
				continue
			}
			m = r.enter(now, peer, want.Channel, want.After != nil)
		}
		m.placed, m.has, m.told, m.ticket = want.After != nil, want.GetAfter(), 0, nil
		if m.setSource(want.Eager, !want.Eager); m.eager {
			r.Counters.Pushed += r.serve(m, &budget)
			r.introduce(now, m)
		} else if !m.topic.window.Head.Known {
			// No beat can tell it the head yet, so it is served once, when the feed begins.
			m.topic.eager.Put(m, m)
		}
		meshed = meshed || !m.eager
	}
	if meshed {
		// The peer has come from another bridge, and its parents may have failed with that one.
		r.beat(now, peer, &wire.Beat{TimeMs: r.Feeds.NetworkMs(now), Stale: r.Feeds.Stale(now)})
	}
}

func (r *Roster) checkJoin(now time.Duration, peer *member, channel string) *wire.Problem {
	if err := chain.CheckChannel(channel); err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	if peer.joined.Len() >= wire.MaxChannels {
		return wire.Problemf(wire.Code_CODE_INVALID, "a peer can join %d channels", wire.MaxChannels)
	}
	return peer.Rights.CheckRead(channel, r.Feeds.NetworkMs(now))
}

func (r *Roster) enter(now time.Duration, peer *member, channel string, resumes bool) *membership {
	t := r.topics.Get(channel)
	if t == nil {
		t = &topic{name: strings.Clone(channel), home: r.netmap.Home(channel), epoch: r.netmap.EpochOf(channel)}
		r.topics.Put(t.name, t)
		r.Feeds.Follow(t.name, resumes)
	}
	c := t.circles.Get(peer.Shard)
	if c == nil {
		c = &circle{}
		t.circles.Put(peer.Shard, c)
	}
	m := &membership{peer: peer, topic: t, circle: c, untilMs: peer.Rights.ReadUntil(channel), place: place{offerAt: now}}
	t.members, t.usedAt = t.members+1, now
	c.members++
	peer.joined.Put(t.name, m)
	return m
}

func (r *Roster) leave(m *membership) {
	t := m.topic
	t.eager.Delete(m)
	m.circle.setRoot(m, false)
	m.circle.relays.Delete(m)
	m.circle.members--
	m.given = nil
	m.peer.joined.Delete(t.name)
	t.members--
}

// release ends the feed of a topic that has no members.
func (r *Roster) release(t *topic) {
	if t.members == 0 {
		r.restart(t, t.epoch)
		r.topics.Delete(t.name)
		r.Feeds.Unfollow(t.name)
	}
}

func (m *membership) setSource(eager, adopted bool) {
	if eager {
		m.topic.eager.Put(m, m)
	} else if m.eager {
		m.topic.eager.Delete(m)
	}
	if adopted {
		m.circle.setRoot(m, false)
	}
	m.eager, m.adopted = eager, adopted
}

func (r *Roster) restart(t *topic, epoch uint32) {
	r.memory.Clear(&t.window)
	r.unsealed.Delete(t)
	t.epoch, t.head, t.unsealed, t.unsealedBytes = epoch, nil, nil, 0
}

// Deliver takes a run from the channel's feed. It follows the last one, or else is a jump.
func (r *Roster) Deliver(now time.Duration, channel string, run chain.Run) {
	t := r.topics.Get(channel)
	if t == nil {
		return
	}
	if n := len(t.unsealed); n > 0 && t.unsealed[n-1].Through() != run.After() {
		r.seal(now, t)
	}
	t.unsealed, t.unsealedBytes = append(t.unsealed, run), t.unsealedBytes+run.Bytes()
	if now >= t.sealAt || t.unsealedBytes >= chain.RunBytes {
		r.seal(now, t)
	} else {
		r.unsealed.Put(t, t)
		r.sealAt = min(r.sealAt, t.sealAt)
	}
}

func (r *Roster) sealDue(now time.Duration) {
	r.sealAt = wire.Never
	for t := range r.unsealed.All {
		if now >= t.sealAt {
			r.seal(now, t)
		} else {
			r.sealAt = min(r.sealAt, t.sealAt)
		}
	}
}

func (r *Roster) seal(now time.Duration, t *topic) {
	run := chain.Concat(t.unsealed)
	r.unsealed.Delete(t)
	t.unsealed, t.unsealedBytes, t.head, t.sealAt = nil, 0, nil, now+sealEvery
	sealed := follow.Sealed{Run: run, Seal: r.Notary.Seal(t.name, t.epoch, run)}
	r.memory.Append(now, &t.window, sealed)
	frame := run.Frame(t.name, sealed.Seal)
	for m := range t.eager.All {
		switch {
		case m.peer.gathers && m.eager:
		case m.placed && m.has == run.After() && run.Len() > 0:
			r.Effects.Send(m.peer.link, frame)
			m.has = run.Through()
			r.Counters.Pushed += uint64(run.Len())
		default:
			r.Counters.Pushed += r.serve(m, new(answerBytes))
		}
		if !m.eager {
			t.eager.Delete(m)
		}
	}
	r.memory.Trim(now, &t.window)
}

func (r *Roster) pull(now time.Duration, peer *member, heads []*wire.Head) {
	budget, networkMs := answerBytes, r.Feeds.NetworkMs(now)
	for _, head := range heads {
		if m := peer.joined.Get(head.Channel); m != nil && r.stillAllowed(m, networkMs) {
			m.has = max(m.has, head.Seq)
			r.noteRepair(m)
			r.Counters.Pulled += r.serve(m, &budget)
		}
	}
}

// serve brings a peer up to the head, and returns the number of payloads that it sent.
func (r *Roster) serve(m *membership, budget *int) (payloads uint64) {
	t := m.topic
	head := t.window.Head
	if !head.Known || m.placed && m.has >= head.Seq {
		return 0
	}
	if m.placed && t.window.Holds(m.has) && *budget > 0 {
		for _, run := range t.window.Since(m.has) {
			r.Effects.Send(m.peer.link, run.Frame(t.name, run.Seal))
			*budget -= run.Bytes()
			payloads += uint64(run.Len())
		}
	} else {
		if t.head == nil {
			run := chain.At(head.Seq, head.Hash)
			t.head = run.Frame(t.name, r.Notary.Seal(t.name, t.epoch, run))
		}
		r.Effects.Send(m.peer.link, t.head)
	}
	m.placed, m.has = true, head.Seq
	return payloads
}
