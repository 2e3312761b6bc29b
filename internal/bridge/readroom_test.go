package bridge_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// sitOnReads asks for as many reads as a link may have, and counts those that are left waiting for credit.
func sitOnReads(t *testing.T, l *link.Link) (begun int) {
	t.Helper()
	for id := uint64(1); id <= wire.MaxReads; id++ {
		l.Send(&wire.Read{Id: id, Window: 1, Queries: []*wire.Query{{Channel: "club"}, {Channel: "square"}}})
	}
	for range wire.MaxReads {
		frame := awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetPage() != nil || frame.GetReadEnd() != nil })
		if end := frame.GetReadEnd(); end == nil {
			begun++
		} else if end.Problem.GetCode() != wire.Code_CODE_OVERLOADED || end.Problem.Retry() == 0 {
			t.Fatalf("a read ended with %v", end.Problem)
		}
	}
	return begun
}

func TestABridgeKeepsNoMoreReadsWaitingThanItsMemoryAllows(t *testing.T) {
	const assured = 2
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Memory: memory.Least}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		sender := n.Peer(t)
		for _, channel := range []string{"club", "square"} {
			if _, err := sender.Send(testnet.Context(t), channel, []byte("hello")); err != nil {
				t.Fatal(err)
			}
		}
		var slow []*link.Link
		for i := range memory.Least.Reads() / wire.MaxReads {
			slow = append(slow, bareLink(t, n))
			if begun := sitOnReads(t, slow[i]); begun != wire.MaxReads {
				t.Fatalf("while there was room, link %d began %d reads", i, begun)
			}
		}
		if begun := sitOnReads(t, bareLink(t, n)); begun != assured {
			t.Fatalf("on a full bridge, a link began %d reads", begun)
		}
		slow[0].Close()
		slow[1].Close()
		time.Sleep(100 * time.Millisecond)
		if begun := sitOnReads(t, bareLink(t, n)); begun != wire.MaxReads {
			t.Fatalf("after two links had left, another began %d reads", begun)
		}
	})
}

func TestTwoDownloadsLeaveALinkRoomToSubscribeOnAFullBridge(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Memory: memory.Least}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		sender := n.Peer(t)
		for _, channel := range []string{"club", "square"} {
			if _, err := sender.Send(testnet.Context(t), channel, []byte("hello")); err != nil {
				t.Fatal(err)
			}
		}
		for range memory.Least.Reads() / wire.MaxReads {
			sitOnReads(t, bareLink(t, n))
		}
		l := bareLink(t, n)
		sitOnReads(t, l)
		for id := uint64(100); id < 103; id++ {
			l.Send(&wire.Read{Id: id, Window: 1 << 20, Queries: []*wire.Query{{Channel: "club"}}})
			problem := awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetReadEnd().GetId() == id }).GetReadEnd().Problem
			if problem == nil {
				return
			}
			time.Sleep(problem.Retry())
		}
		t.Error("no read begins beside the downloads")
	})
}

// sitOnState has a link follow state as often as it may, and counts the requests that the bridge holds.
func sitOnState(t *testing.T, l *link.Link) (held int) {
	t.Helper()
	ask := func(id uint64, after []byte) *wire.Frame {
		l.Send(&wire.Read{Id: id, State: &wire.StateQuery{Channel: "club", After: after}})
		return awaitFrame(t, l, func(frame *wire.Frame) bool {
			if end := frame.GetReadEnd(); end != nil && end.Problem.GetCode() == wire.Code_CODE_OVERLOADED && end.Id <= wire.MaxReads {
				held--
			}
			return frame.AnswerTo() == id
		})
	}
	cursor := ask(1001, ask(1000, nil).GetStatePage().GetCursor()).GetStatePage().GetCursor()
	for id := uint64(1); id <= wire.MaxReads; id++ {
		l.Send(&wire.Read{Id: id, State: &wire.StateQuery{Channel: "club", After: cursor, Wait: true}})
		held++
	}
	if answer := ask(1002, nil); answer.GetStatePage() == nil {
		t.Fatalf("beside its followers, a link's read of state got %v", answer)
	}
	return held
}

func TestFollowersOfStateCountAgainstTheMemoryForReads(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Memory: memory.Least}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		if err := n.Peer(t).SetState(testnet.Context(t), "club", shardline.StateKey{Name: "mood"}, nil); err != nil {
			t.Fatal(err)
		}
		var followers []*link.Link
		for i := range memory.Least.Reads() / wire.MaxReads {
			followers = append(followers, bareLink(t, n))
			if held := sitOnState(t, followers[i]); held != wire.MaxReads {
				t.Fatalf("while there was room, link %d had %d requests held", i, held)
			}
		}
		if held := sitOnState(t, bareLink(t, n)); held != 2 {
			t.Fatalf("on a full bridge, a link had %d requests held", held)
		}
		followers[0].Close()
		followers[1].Close()
		time.Sleep(100 * time.Millisecond)
		if held := sitOnState(t, bareLink(t, n)); held != wire.MaxReads {
			t.Fatalf("after two links had left, another had %d requests held", held)
		}
	})
}
