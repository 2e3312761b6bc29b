package history

import (
	"context"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

// lateHome notes that it has answered.
type lateHome struct {
	evenHome
	answered bool
}

func (h *lateHome) Locate(ctx context.Context, queries []*wire.Query) []Located {
	h.answered = true
	return h.evenHome.Locate(ctx, queries)
}

type spanTape struct {
	tape
	spans []*wire.Span
}

func (r *spanTape) Send(messages ...wire.Message) {
	for _, message := range messages {
		r.spans = append(r.spans, wire.Wrap(message).GetSpans().GetSpans()...)
	}
}

func TestARightThatEndsWhileTheHomeIsAskedShowsNoHead(t *testing.T) {
	home, to := new(lateHome), new(spanTape)
	allowed := func(channel string) *wire.Problem {
		if home.answered && channel == "club" {
			return wire.Problemf(wire.Code_CODE_DENIED, "the grant has ended")
		}
		return nil
	}
	request := &wire.Read{Queries: []*wire.Query{{Channel: "club"}, {Channel: "square"}}}
	NewServer(home).Serve(t.Context(), Request{Read: request, To: to, Share: NewShare(), Credit: NewCredit(1), Over: func() {}, Allowed: forEach(allowed)})
	if len(to.spans) != 2 || to.spans[0].Problem.GetCode() != wire.Code_CODE_DENIED || to.spans[1].Problem != nil {
		t.Errorf("the spans are %v", to.spans)
	}
}
