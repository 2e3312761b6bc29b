package mobile

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
)

// leastGrantLife is what the last grant must have left to be used for another session.
const leastGrantLife = time.Minute

// Grants is the app's way to its backend.
type Grants interface {
	// Grant returns a JWT for a device's identity. It may block. It is called at the start, before each grant expires,
	// and when a bridge denies the last one. After a failure it is called again.
	Grant(identity string) (string, error)
}

// grantCache spares the backend a request at each return to the foreground, and the user its wait.
type grantCache struct {
	source Grants
	last   atomic.Pointer[string]
}

// forSession returns a peer's callback. Only its first answer can come from the cache.
func (g *grantCache) forSession() func(context.Context, string) (string, error) {
	var asked atomic.Bool
	return func(ctx context.Context, identity string) (string, error) {
		if first, last := !asked.Swap(true), g.last.Load(); first && last != nil && isCurrent(*last) {
			return *last, nil
		}
		return g.fetch(ctx, identity)
	}
}

func isCurrent(token string) bool {
	grant, err := access.Peek(token)
	return err == nil && time.Until(grant.ExpiresAt.Time) > leastGrantLife
}

// fetch leaves a call of the app behind when ctx ends, since nothing can interrupt it.
func (g *grantCache) fetch(ctx context.Context, identity string) (string, error) {
	type answer struct {
		token string
		err   error
	}
	answered := make(chan answer, 1)
	go func() {
		token, err := g.source.Grant(identity)
		answered <- answer{strings.TrimSpace(token), err}
	}()
	select {
	case a := <-answered:
		if a.err == nil {
			g.last.Store(&a.token)
		}
		return a.token, a.err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
