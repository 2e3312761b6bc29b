package phone

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// newslessTime is longer than an election. A home of which there has been no news for so long is asked.
const newslessTime = 1900 * time.Millisecond

// confirmTime is the least that a read waits for a failover to pass.
const confirmTime = 5 * time.Second

// subscriptions joins the phone's channels on the primary, and reads whatever its pushes leave out.
type subscriptions struct {
	phone     *Phone
	followers []*follower
	// places are those of channels that have been left, as a device's storage keeps them.
	places        map[string]place
	newslessSince map[uint32]time.Duration
	// promoted is set if the primary was the standby, so that its memory has the little that was missed.
	promoted bool
}

func (ss *subscriptions) hasJoined(channel string) bool {
	return slices.ContainsFunc(ss.followers, func(f *follower) bool { return f.channel == channel && f.joined })
}

func (ss *subscriptions) remove(leaves func(*follower) bool) {
	for i, f := range slices.Backward(ss.followers) {
		if !leaves(f) {
			continue
		}
		ss.followers, ss.places[f.channel] = slices.Delete(ss.followers, i, i+1), f.place
		if !ss.hasJoined(f.channel) {
			ss.phone.uplink.primary.send(&wire.Leave{Channels: []string{f.channel}})
		}
		if f.catchUp != nil {
			ss.phone.reads.cancel(f.catchUp.read)
		}
	}
}

func (ss *subscriptions) settled() bool {
	return !slices.ContainsFunc(ss.followers, func(f *follower) bool { return !f.joined || f.needsRead() })
}

func (ss *subscriptions) followsHome(home uint32) bool {
	return slices.ContainsFunc(ss.followers, func(f *follower) bool { return ss.phone.uplink.netmap.Home(f.channel) == home })
}

func (ss *subscriptions) noteNewsless(now time.Duration, homes []uint32) {
	before := ss.newslessSince
	ss.newslessSince = map[uint32]time.Duration{}
	for _, home := range homes {
		since, known := before[home]
		if !known {
			since = now
		}
		ss.newslessSince[home] = since
		for _, f := range ss.followers {
			f.suspected = f.suspected || now-since > newslessTime && ss.phone.uplink.netmap.Home(f.channel) == home
		}
	}
}

func (ss *subscriptions) attached(promoted bool) {
	ss.promoted = promoted
	confirmBy := ss.phone.now + confirmTime + jitter(3*confirmTime)
	for _, f := range ss.followers {
		if f.confirmBy = 0; promoted && f.confirmed && f.keepsUp() {
			f.confirmBy = confirmBy
		}
		f.joined, f.confirmed, f.backoff = false, false, backoff{}
	}
}

func (ss *subscriptions) tick(now time.Duration) {
	primary, reads := ss.phone.uplink.primary, &ss.phone.reads
	// A screenful that left with the Hello gets a round trip's start.
	if primary == nil || ss.settled() || !primary.welcomed && reads.count(true) > 0 {
		return
	}
	var wants []*wire.Want
	var queries []*wire.Query
	behind := &catchUp{phone: ss.phone}
	for _, f := range ss.followers {
		if now < f.backoff.notBefore {
			continue
		}
		if !f.joined {
			want := &wire.Want{Channel: f.channel, Eager: true}
			if ss.promoted && f.trusted() && f.head == f.seq() {
				if want.After = new(f.seq()); f.hash != nil {
					want.Hash = f.hash.Short()
				}
			}
			f.joined, wants = true, append(wants, want)
		}
		sparesBridge := f.keepsUp() && ss.phone.uplink.watchdog.slack > 0 && now < f.confirmBy
		if f.needsRead() && !sparesBridge && reads.hasRoom(false) {
			behind.followers, queries = append(behind.followers, f), append(queries, f.beginRead(behind))
		}
	}
	if len(wants) > 0 {
		primary.send(&wire.Join{Wants: wants})
	}
	if len(queries) > 0 {
		behind.read = reads.start(primary, behind, queries, false)
	}
}

func (ss *subscriptions) takeRun(frame *wire.Run) error {
	p := ss.phone
	if !ss.hasJoined(frame.Channel) {
		return nil
	}
	run, err := p.check(frame)
	if err != nil || frame.Seal.Epoch != p.uplink.netmap.EpochOf(frame.Channel) {
		return err
	}
	if run.Len() > 0 {
		p.uplink.primary.noteLag(p.now, p.uplink.networkMs(p.now)-run.Record(run.After()+1).ID().Stamp().UnixMilli())
	}
	p.counters.Received += uint64(run.Len())
	for _, f := range ss.followers {
		if f.channel == frame.Channel {
			p.counters.FromBridge += uint64(run.Since(f.seq()).Len())
			f.takeLive(run)
		}
	}
	return nil
}

func (ss *subscriptions) takeJoined(joined *wire.Joined) {
	for _, f := range ss.followers {
		if f.channel != joined.Channel || joined.Problem == nil {
			continue
		}
		if joined.Problem.Code == wire.Code_CODE_UNAVAILABLE {
			if f.catchUp != nil {
				ss.phone.reads.cancel(f.catchUp.read)
			}
			f.forget()
		}
		f.joined, f.suspected = false, true
		f.setBack(ss.phone.now, joined.Problem)
	}
}

func (f *follower) setBack(now time.Duration, problem *wire.Problem) {
	if problem.Permanent() {
		f.subscription.fail(problem)
	}
	f.backoff.fail(now, problem.Retry())
}

// catchUp is one read for all the channels that were behind. Each leaves it as soon as it has had its part.
type catchUp struct {
	phone     *Phone
	read      *read
	followers []*follower
}

func (c *catchUp) takeSpan(query int, span *wire.Span) {
	switch f := c.followers[query]; {
	case f.catchUp != c:
	case span.Problem != nil || span.Epoch != c.phone.uplink.netmap.EpochOf(f.channel):
		f.catchUp, f.suspected = nil, true
		f.setBack(c.phone.now, span.Problem)
	default:
		f.takeSpan(span)
		c.freeIfServed(f)
	}
}

func (c *catchUp) takePage(query int, run chain.Run) {
	if f := c.followers[query]; f.catchUp == c {
		f.takePage(run)
		c.freeIfServed(f)
	}
}

func (c *catchUp) freeIfServed(f *follower) {
	if f.seq() >= f.readThrough {
		f.catchUp, f.backoff = nil, backoff{}
	}
}

func (c *catchUp) end(problem *wire.Problem) {
	for _, f := range c.followers {
		if f.catchUp == c {
			f.catchUp = nil
			f.setBack(c.phone.now, problem)
		}
	}
}
