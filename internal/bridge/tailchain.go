package bridge

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/proto/wire"
)

// tailChain has a link's latest requests of tails that are catching up, so that a peer can ask for what follows an answer
// before it has that. It belongs to the link's reader.
type tailChain []*tailEnd

// tailEnd is where the answer to a request ends.
type tailEnd struct {
	request uint64
	known   chan struct{}
	// next is nil if the request has failed.
	next *wire.TailPlace
}

func (c *tailChain) add(request uint64) *tailEnd {
	end := &tailEnd{request: request, known: make(chan struct{})}
	*c = append((*c)[max(len(*c)+1-maxRunning, 0):], end)
	return end
}

// take returns nil if the request is not among the latest, or has been followed already.
func (c *tailChain) take(request uint64) *tailEnd {
	i := slices.IndexFunc(*c, func(end *tailEnd) bool { return end.request == request })
	if i < 0 {
		return nil
	}
	end := (*c)[i]
	*c = slices.Delete(*c, i, i+1)
	return end
}

func (e *tailEnd) settle(next *wire.TailPlace) {
	e.next = next
	close(e.known)
}

func (e *tailEnd) await(ctx context.Context) (*wire.TailPlace, *wire.Problem) {
	if e != nil {
		select {
		case <-e.known:
			if e.next != nil {
				return e.next, nil
			}
		case <-ctx.Done():
		}
	}
	return nil, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the request that this one follows has no answer")
}
