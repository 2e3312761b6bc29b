package bridge_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// withJoinsSpent runs a test on a link whose user has spent its burst, and may join one channel a second.
func withJoinsSpent(t *testing.T, test func(*testing.T, *testnet.Network, *link.Link)) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: func(l *netmap.Limits) { l.UserJoinRate = 1 }}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		l, nameless := bareLink(t, n), &wire.Join{}
		for range wire.MaxChannels {
			nameless.Wants = append(nameless.Wants, &wire.Want{})
		}
		l.Send(nameless)
		l.Send(nameless)
		l.Send(&wire.Ping{Stamp: 1})
		awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetBeat().GetEcho() == 1 })
		test(t, n, l)
	})
}

func awaitFrame(t *testing.T, l *link.Link, wanted func(*wire.Frame) bool) *wire.Frame {
	t.Helper()
	for began := time.Now(); time.Since(began) < testnet.Patience; {
		frame, err := l.ReadWithin(testnet.Patience)
		if err != nil || frame.GetGoodbye() != nil {
			t.Fatal(err, frame)
		}
		if wanted(frame) {
			return frame
		}
	}
	t.Fatal("the frame has not come")
	return nil
}

func joinOf(channels ...string) *wire.Join {
	join := &wire.Join{}
	for _, channel := range channels {
		join.Wants = append(join.Wants, &wire.Want{Channel: channel, Eager: true})
	}
	return join
}

func runOf(channel string) func(*wire.Frame) bool {
	return func(frame *wire.Frame) bool { return frame.GetRun().GetChannel() == channel }
}

func TestAJoinThatWaitsForItsBudgetHoldsUpNoSend(t *testing.T) {
	withJoinsSpent(t, func(t *testing.T, _ *testnet.Network, l *link.Link) {
		began := time.Now()
		l.Send(joinOf("a", "b", "c", "d"))
		for i := range wire.MaxChannels {
			l.Send(&wire.Standing{Channel: strconv.Itoa(i)})
		}
		l.Send(&wire.Send{Attempt: 1, Content: &wire.Content{Channel: "club"}})
		if awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetAck() != nil }); time.Since(began) > time.Second {
			t.Errorf("the send was answered after %v", time.Since(began))
		}
		if awaitFrame(t, l, runOf("d")); time.Since(began) < 3*time.Second {
			t.Errorf("the join waited only %v", time.Since(began))
		}
	})
}

// A subscription is ready once its read is answered. So its caller cannot run ahead of its joins.
func TestAReadStaysBehindTheJoinsBeforeIt(t *testing.T) {
	withJoinsSpent(t, func(t *testing.T, _ *testnet.Network, l *link.Link) {
		l.Send(joinOf("a", "b"))
		l.Send(joinOf("c", "d"))
		l.Send(&wire.Read{Id: 1, Window: 1, Queries: []*wire.Query{{Channel: "d"}}})
		began := time.Now()
		time.Sleep(3 * time.Second)
		l.Send(joinOf("e", "f", "g", "h"))
		awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetSpans() != nil })
		if took := time.Since(began); took < 3500*time.Millisecond || took > 5*time.Second {
			t.Errorf("behind 4 s of joins, and before 4 s more, a read took %v", took)
		}
	})
}

func TestJoinsAndLeavesKeepTheirOrderBehindAJoinThatWaits(t *testing.T) {
	withJoinsSpent(t, func(t *testing.T, n *testnet.Network, l *link.Link) {
		// Together they wait for longer than one join may.
		l.Send(joinOf("left", "back", "a", "b"))
		l.Send(&wire.Leave{Channels: []string{"left", "back"}})
		l.Send(joinOf("back", "last"))
		awaitFrame(t, l, runOf("last"))
		sender := n.Peer(t)
		for _, channel := range []string{"left", "back"} {
			if _, err := sender.Send(testnet.Context(t), channel, []byte("hello")); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if run := awaitFrame(t, l, func(frame *wire.Frame) bool { return len(frame.GetRun().GetRecords()) > 0 }).GetRun(); run.Channel != "back" {
			t.Errorf("a message of %q has come", run.Channel)
		}
	})
}

func TestALinkIsNotReadWhileTooMuchIsBehindItsJoin(t *testing.T) {
	withJoinsSpent(t, func(t *testing.T, _ *testnet.Network, l *link.Link) {
		began := time.Now()
		l.Send(joinOf("a", "b", "c", "d"))
		for range 3 {
			l.Send(&wire.Standing{Channel: string(make([]byte, 500<<10))})
		}
		l.Send(&wire.Ping{Stamp: 2})
		if awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetBeat().GetEcho() == 2 }); time.Since(began) < 3*time.Second {
			t.Errorf("the bridge had read it all after %v", time.Since(began))
		}
	})
}
