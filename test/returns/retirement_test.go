package returns_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func (s *shard) spare() int {
	return slices.IndexFunc(s.Map.Bridges, func(b netmap.Bridge) bool { return !s.Map.HasSeat(b.Name, 0) })
}

// forger has a grant that no issuer has signed.
func (s *shard) forger() *device {
	d := &device{netmap: s.Map, key: identity.Generate()}
	grant := access.Grant{Identity: identity.Of(d.key), Read: access.Everything()}
	d.grants = []string{must(access.Issue(identity.Generate(), "ada", grant, time.Now(), time.Hour))(s.t)}
	return d
}

// getsToken keeps a link alive until it brings a token or ends.
func getsToken(c *connection) bool {
	for {
		frame, err := c.read()
		if err != nil || frame.GetToken() != nil {
			return err == nil
		}
		c.write(&wire.Ping{})
	}
}

func TestARenewalRepeatsOnlyWhatIsTrue(t *testing.T) {
	s := startShard(t, 4)
	intruder, ada, eve := s.keyOf(s.spare()), s.member("ada"), s.forger()
	s.mint(intruder, ada, time.Now())
	s.mint(intruder, eve, time.Now())
	genuine, forged := must(s.open(ada, s.seat(1), honest))(t), must(s.open(eve, s.seat(1), honest))(t)
	renewed := make(chan bool, 1)
	go func() { renewed <- getsToken(genuine) }()
	if getsToken(forged) {
		t.Error("an honest bridge has vouched for a forged grant")
	}
	if !<-renewed {
		t.Error("a genuine grant gets no new token")
	}
}

func TestARetirementEndsOnlyTheLinksThatRestOnAFalseToken(t *testing.T) {
	s := startShard(t, 4)
	spare, at := s.spare(), s.seat(1)
	intruder, ada, victim, eve := s.keyOf(spare), s.member("ada"), s.member("bob"), s.forger()
	stay := func(d *device, change func(*connection, []wire.Message)) *connection {
		s.mint(intruder, d, time.Now())
		return must(s.open(d, at, func(c *connection, greeting []wire.Message) {
			change(c, greeting)
			// Otherwise a renewal would find it out.
			greeting[1].(*wire.Hello).TakesToken = false
		}))(t)
	}
	genuine, posing, forged := stay(ada, honest), stay(victim, unsigned), stay(eve, honest)
	listed := s.Map.Bridges
	s.publish(func(draft *netmap.Map) {
		draft.Bridges, draft.Retired = slices.Delete(slices.Clone(listed), spare, spare+1), []identity.Key{listed[spare].Key}
	})
	answers := func(c *connection) bool {
		c.write(&wire.Ping{Stamp: 1})
		return ada.awaitEcho(c) == nil
	}
	testnet.Eventually(t, "both false links have ended", func() bool {
		posingLives, forgedLives := answers(posing), answers(forged)
		if !answers(genuine) {
			t.Fatal("the genuine link has ended")
		}
		return !posingLives && !forgedLives
	})
	if !answers(genuine) {
		t.Error("the genuine link has ended")
	}
}
