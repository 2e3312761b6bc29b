package watching

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestChannelsThatAreDeniedTogetherAreAllAskedForAgain(t *testing.T) {
	var last lastRequest
	list := NewList(&last)
	list.DenialIsFinal = func(time.Duration, time.Duration, string, *wire.Problem) bool { return false }
	list.SetBridge(1)
	if err := list.Open(0, func() {}).Add([]string{"a", "b", "c"}); err != nil {
		t.Fatal(err)
	}
	news := &wire.Watched{Serial: last.Serial}
	for _, asked := range last.Interests {
		news.Ended = append(news.Ended, &wire.Unwatched{Number: asked.Number, Problem: &wire.Problem{Code: wire.Code_CODE_DENIED}})
	}
	list.Receive(0, news)
	if list.Tick(renewal.AskAgain); last.Serial == news.Serial || len(last.Interests) != 3 {
		t.Errorf("the last request is %v", last.Watch)
	}
}
