package group

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestSavedMessagesOutliveTheLeaderAndARestartOfAll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	var ids []chain.ID
	save := func(count int) {
		for range count {
			ids = append(ids, c.save("club", fmt.Sprint(len(ids)), []byte("hello")))
		}
	}
	save(20)
	c.wantHistory("club", ids, c.nodes...)
	leader := c.awaitLeader()
	c.stop(leader)
	save(20)
	c.wantHistory("club", ids, c.followers(leader)...)
	c.stop(c.nodes...)
	c.start(c.nodes...)
	save(20)
	c.wantHistory("club", ids, c.nodes...)
	if !slices.IsSortedFunc(ids, chain.ID.Compare) || ids[59].Seq() != 60 {
		t.Errorf("the IDs do not ascend to seq 60: %v", ids)
	}
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] && c.leader(1) == c.nodes[0] })
}

func TestSendKeysOrderAndExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := newSend("club", "a", []byte("one"))
	saved := c.send(first)
	behind := func(key string, salt []byte, lapses time.Duration) func(*wire.Send) {
		return func(s *wire.Send) {
			if s.Content.Behind = (&wire.Behind{Key: key, Salt: salt}); lapses != 0 {
				s.Content.Behind.LapsesMs = time.Now().Add(lapses).UnixMilli()
			}
		}
	}
	for i, test := range []struct {
		name   string
		change func(*wire.Send)
		code   wire.Code
		repeat bool
	}{
		{"same payload, new salt", func(s *wire.Send) { s.Content.Key = "a" }, 0, true},
		{"repeat of a saved send after its expiry", func(s *wire.Send) { s.Content.Key, s.Content.ExpiresMs = "a", 1 }, 0, true},
		{"another payload", func(s *wire.Send) { s.Content.Key, s.Content.Payload = "a", []byte("two") }, wire.Code_CODE_KEY_REUSED, false},
		{"another user", func(s *wire.Send) { s.Content.Key, s.Content.User = "a", "bob" }, 0, false},
		{"another channel", func(s *wire.Send) { s.Content.Key, s.Content.Channel = "a", "square" }, 0, false},
		{"expired", func(s *wire.Send) { s.Content.ExpiresMs -= 30_000 }, wire.Code_CODE_EXPIRED, false},
		{"expires too late", func(s *wire.Send) { s.Content.ExpiresMs += 60_000 }, wire.Code_CODE_EXPIRED, false},
		{"behind a saved send", behind("a", first.Content.Salt, 0), 0, false},
		{"behind another salt", behind("a", make([]byte, 16), 0), wire.Code_CODE_OUT_OF_ORDER, false},
		{"behind a send that may yet come", behind("z", first.Content.Salt, time.Minute), wire.Code_CODE_OUT_OF_ORDER, false},
		{"behind a lapsed send", behind("z", first.Content.Salt, -time.Minute), 0, false},
		{"short salt", func(s *wire.Send) { s.Content.Salt = nil }, wire.Code_CODE_INVALID, false},
	} {
		send := newSend("club", fmt.Sprint(i), first.Content.Payload)
		test.change(send)
		ack := c.send(send)
		if ack.Problem.GetCode() != test.code || bytes.Equal(ack.Id, saved.Id) != test.repeat ||
			test.code == 0 && len(ack.SavedBy) < 2 || (test.code == wire.Code_CODE_EXPIRED || test.code == wire.Code_CODE_KEY_REUSED) && ack.TimeMs == 0 {
			t.Errorf("%s: %v", test.name, ack)
		}
	}
	if got := len(c.history(c.nodes[1], "club")); got != 4 {
		t.Errorf("the channel has %d messages, not 4", got)
	}
	leader := c.awaitLeader()
	ack := attempt(c.followers(leader)[0].host.Load(), newSend("club", "elsewhere", nil))
	if ack.Problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("a follower answered %v", ack)
	}
}

func TestRivalsForOneKeyInFlightSaveOneMessage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] })
	for round := range uint64(50) {
		acks := make(chan *wire.Ack, 3)
		for _, payload := range []string{"one", "one", "two"} {
			c.nodes[0].host.Load().Save(0, newSend("club", fmt.Sprint(round), []byte(payload)), func(ack *wire.Ack) { acks <- ack })
		}
		saved, reused := 0, 0
		for range 3 {
			if ack := <-acks; chain.IDFromBytes(ack.Id).Seq() == round+1 {
				saved++
			} else if ack.Problem.GetCode() == wire.Code_CODE_KEY_REUSED {
				reused++
			}
		}
		if saved != 2 || reused != 1 {
			t.Fatalf("round %d: %d got the ID, and %d were told that the key is used", round, saved, reused)
		}
	}
}

// It runs alone, since a home that is short of processors rightly refuses the end of a burst.
func TestABurstIsSavedInOrderAndARepeatNeedsNoBudget(t *testing.T) {
	c := startCluster(t, 1)
	c.publish(func(m *netmap.Map) {
		m.Limits = netmap.DefaultLimits()
		m.Limits.UserMessageRate, m.Limits.UserMessageBurst = 1, 1000
	})
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] })
	const count = 1000
	acks, sends := make([]chan *wire.Ack, count), make([]*wire.Send, count)
	for i := range count {
		if sends[i] = newSend("club", fmt.Sprint(i), make([]byte, 1024)); i > 0 {
			sends[i].Content.Behind = &wire.Behind{Key: sends[i-1].Content.Key, Salt: sends[i-1].Content.Salt}
		}
		acks[i] = make(chan *wire.Ack, 2)
		for range 2 {
			c.nodes[0].host.Load().Save(0, sends[i], func(ack *wire.Ack) { acks[i] <- ack })
		}
	}
	for i := range count {
		first, second := <-acks[i], <-acks[i]
		if chain.IDFromBytes(first.Id).Seq() != uint64(i+1) || !bytes.Equal(first.Id, second.Id) {
			t.Fatalf("the copies of send %d were answered %v and %v", i, first, second)
		}
	}
	var refusal *wire.Problem
	for i := 0; refusal == nil; i++ {
		refusal = c.send(newSend("club", fmt.Sprint("more", i), nil)).Problem
	}
	if refusal.Code != wire.Code_CODE_OVERLOADED || refusal.RetryMs == 0 {
		t.Errorf("over the limit: %v", refusal)
	}
	if ack := c.send(sends[0]); chain.IDFromBytes(ack.Id).Seq() != 1 {
		t.Errorf("a repeat over the limit: %v", ack)
	}
}

func TestAQuietShardsTimeMovesForASenderWhoseKeyIsTaken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] })
	saved := c.send(newSend("club", "a", []byte("one")))
	lapsesMs := chain.IDFromBytes(saved.Id).Stamp().UnixMilli() + 1000
	c.await("the key to outlast a lost attempt", func() bool {
		ack := c.send(newSend("club", "a", []byte("two")))
		return ack.Problem.GetCode() == wire.Code_CODE_KEY_REUSED && ack.TimeMs > lapsesMs
	})
}
