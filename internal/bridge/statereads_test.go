package bridge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAPaddedReadIsRefusedAndNotHeld(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		l, padding := bareLink(t, n), strings.Repeat("x", 100_000)
		state, queries, presence := &wire.StateQuery{Channel: "club"}, []*wire.Query{{Channel: padding}}, &wire.Presence{Users: []string{padding}}
		for id, read := range []*wire.Read{
			{State: state, Queries: queries},
			{State: state, Presence: presence},
			{State: &wire.StateQuery{Channel: "club", Since: []byte(padding)}},
			{Presence: &wire.Presence{Users: []string{"ada"}}, Queries: queries},
		} {
			read.Id = uint64(id + 1)
			l.Send(read)
			answer := awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.AnswerTo() == read.Id })
			if answer.GetReadEnd().GetProblem().GetCode() != wire.Code_CODE_INVALID {
				t.Errorf("read %d got %v", read.Id, answer)
			}
		}
	})
}
