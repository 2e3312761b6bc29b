package operate

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// answerTime is how long a bridge may be silent in an exchange.
const answerTime = 15 * time.Second

// exchange sends one request on a link of its own, and returns the first frame in which pick finds an answer.
func exchange[Answer any](ctx context.Context, g guest, to netmap.Bridge, request wire.Message, pick func(*wire.Frame) *Answer) (*Answer, error) {
	dialling, cancel := context.WithTimeout(ctx, visitTime)
	defer cancel()
	l, err := g.endpoint.Dial(dialling, to.Address, to.Key)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	l.Queue(g.hello())
	l.Send(request)
	for {
		frame, err := l.ReadWithin(answerTime)
		switch {
		case err != nil:
			return nil, err
		case frame.GetGoodbye() != nil:
			return nil, frame.GetGoodbye()
		case pick(frame) != nil:
			return pick(frame), nil
		}
	}
}
