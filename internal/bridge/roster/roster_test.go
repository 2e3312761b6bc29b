package roster

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/surge"
	"github.com/shardline/shardline/internal/proto/wire"
)

// rig is a roster in one shard, with a record of what it did.
type rig struct {
	*Roster
	now      time.Duration
	closed   map[wire.LinkID]*wire.Problem
	denied   []string
	followed map[string]bool
	pushes   map[wire.LinkID]int
	offers   int
	// head is the last that a beat named.
	head uint64
	// told is the last count that the other seats were sent.
	told int
	// freshAt is when the feeds last had all that their homes had saved.
	freshAt time.Duration
	gauge   surge.Gauge
	verdict *wire.Verdict
}

func (r *rig) Send(link wire.LinkID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Joined:
		r.denied = append(r.denied, m.Channel)
	case *wire.Run:
		r.pushes[link]++
	case *wire.Beat:
		for _, head := range m.Heads {
			r.head = head.Seq
		}
	case *wire.Introduce:
		r.offers += min(len(m.Contacts), 1)
	}
}
func (r *rig) Close(link wire.LinkID, goodbye *wire.Problem) { r.closed[link] = goodbye }
func (r *rig) CallBack(wire.LinkID, string, identity.Key)    {}
func (r *rig) Follow(channel string, _ bool)                 { r.followed[channel] = true }
func (r *rig) Unfollow(channel string)                       { delete(r.followed, channel) }
func (r *rig) NetworkMs(now time.Duration) int64             { return now.Milliseconds() }
func (r *rig) EarliestMs(now time.Duration) int64            { return r.Feeds.NetworkMs(now) }
func (r *rig) GapsSince(int64) []*wire.Gap                   { return nil }
func (r *rig) Doubtful(time.Duration) []uint32               { return nil }
func (r *rig) Stale(time.Duration) []uint32                  { return nil }

func (r *rig) Verdict(uint32) *wire.Verdict { return r.verdict }

func (r *rig) Gauge() *surge.Gauge { return &r.gauge }

func (r *rig) Lag(now time.Duration, _ uint32) time.Duration { return now - r.freshAt }

func (r *rig) Covers(_ uint32, at time.Duration) bool { return r.freshAt > at }

func (r *rig) Tell(_ string, m wire.Message) { r.told = int(wire.Wrap(m).GetCensus().GetMembers()) }

func newRig(limits netmap.Limits) *rig {
	r := &rig{closed: map[wire.LinkID]*wire.Problem{}, followed: map[string]bool{}, pushes: map[wire.LinkID]int{}}
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}}, Limits: limits}
	r.Roster = New(Config{Name: "a", Effects: r, Feeds: r, Notary: access.Notary{Key: identity.Generate()}, Rand: rand.New(rand.NewPCG(1, 0))}, m)
	return r
}

func (r *rig) wait(d time.Duration) {
	for end := r.now + d; r.Deadline() < end; r.Tick(r.now) {
		r.now = r.Deadline()
	}
}

func grant(channel string, seconds int64) *access.Grant {
	g := &access.Grant{Read: access.Scope{Channels: []string{channel}}}
	g.ExpiresAt = jwt.NewNumericDate(time.Unix(seconds, 0))
	return g
}

func (r *rig) admit(link wire.LinkID, primary, returning bool) {
	rights, _ := access.Rights{}.With(grant("club", 1000), 0)
	r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link)}, Rights: rights, Returning: returning}, primary)
}

func (r *rig) join(link wire.LinkID, channel string) {
	r.Receive(r.now, link, wire.Wrap(&wire.Join{Wants: []*wire.Want{{Channel: channel, Eager: true}}}))
}

func TestAFullShardTurnsAwayOnlyNewcomers(t *testing.T) {
	r := newRig(netmap.Limits{ShardPeers: 100, BridgeLinks: 100})
	r.Census(0, "b", &wire.Census{Members: 100})
	r.admit(1, true, false)
	r.admit(2, true, true)
	if len(r.closed) != 1 || r.closed[1].GetCode() != wire.Code_CODE_SHARD_FULL {
		t.Errorf("closed %v", r.closed)
	}
}

func TestAFullBridgeShedsStandbysFirst(t *testing.T) {
	r := newRig(netmap.Limits{ShardPeers: 100, BridgeLinks: 2})
	r.admit(1, true, true)
	r.admit(2, false, true)
	r.admit(3, true, true)
	r.admit(4, true, true)
	if len(r.closed) != 2 || r.closed[2].Retry() == 0 || r.closed[4].Retry() == 0 || r.Links() != 2 {
		t.Errorf("closed %v, and kept %d links", r.closed, r.Links())
	}
}

// In a failover the peer may have made that link its primary already.
func TestAStandbyThatIsShedNeedNotWait(t *testing.T) {
	r := newRig(netmap.Limits{ShardPeers: 100, BridgeLinks: 1})
	r.admit(1, false, true)
	r.admit(2, true, true)
	r.admit(3, false, true)
	if shed, turnedAway := r.closed[1], r.closed[3]; shed == nil || shed.Retry() > time.Millisecond || turnedAway.Retry() != standbyWait {
		t.Errorf("the standby that was shed got %v, and the next %v", shed, turnedAway)
	}
}

func TestAMembershipEndsWithItsGrant(t *testing.T) {
	r := newRig(netmap.DefaultLimits())
	r.admit(1, true, false)
	r.join(1, "secret")
	if err := r.Grant(0, 1, grant("secret", 3)); err != nil || len(r.denied) != 1 {
		t.Fatalf("without a grant %v were denied: %v", r.denied, err)
	}
	r.join(1, "secret")
	if r.wait(2 * time.Second); r.Subscribers("secret") != 1 {
		t.Fatal("the grant did not let it join")
	}
	if r.wait(3 * time.Second); r.Subscribers("secret") != 0 || len(r.denied) != 2 {
		t.Errorf("after the grant's end %v were denied", r.denied)
	}
}

func TestAFeedOutlastsItsLastMembersLinkButNotForLong(t *testing.T) {
	r := newRig(netmap.DefaultLimits())
	r.admit(1, true, false)
	r.join(1, "club")
	r.LinkDown(1)
	if r.wait(keepTime - lingerTime); !r.followed["club"] {
		t.Error("the feed ended at once")
	}
	if r.wait(2 * lingerTime); r.followed["club"] {
		t.Error("the feed was never ended")
	}
}

// The peer has the new map first, and so does not join again when the bridge gets it.
func TestANewEpochVoidsWhatAMeshedMemberWasToldAndSent(t *testing.T) {
	r := newRig(netmap.DefaultLimits())
	pull := func() { r.Receive(r.now, 1, wire.Wrap(&wire.Pull{After: []*wire.Head{{Channel: "club", Seq: 5}}})) }
	r.admit(1, true, true)
	r.Receive(0, 1, wire.Wrap(&wire.Join{Wants: []*wire.Want{{Channel: "club", After: new(uint64(5))}}}))
	r.Deliver(0, "club", chain.At(900, chain.Hash{}), false, 0)
	r.wait(2 * wire.BeatEvery)
	pull()
	restored := *r.netmap
	restored.Shards = []netmap.Shard{{Seats: restored.Shards[0].Seats, Epoch: 1}}
	r.SetMap(&restored)
	r.Deliver(r.now, "club", chain.At(6, chain.Hash{}), false, 0)
	clear(r.pushes)
	r.wait(2 * wire.BeatEvery)
	if pull(); r.head != 6 || r.pushes[1] != 1 {
		t.Errorf("the last beat named %d, and a pull got %d runs", r.head, r.pushes[1])
	}
}
