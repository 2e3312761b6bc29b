package mobile

import (
	"context"
	"strings"
)

// Grants is the app's way to its backend.
type Grants interface {
	// Grant returns a JWT for a device's identity. It may block. It is called at the start, before each grant expires,
	// and when a bridge denies the last one. After a failure it is called again.
	Grant(identity string) (string, error)
}

// fetchGrant leaves a call of the app behind when ctx ends, since nothing can interrupt it.
func fetchGrant(ctx context.Context, source Grants, identity string) (string, error) {
	type answer struct {
		token string
		err   error
	}
	answered := make(chan answer, 1)
	go func() {
		token, err := source.Grant(identity)
		answered <- answer{strings.TrimSpace(token), err}
	}()
	select {
	case a := <-answered:
		return a.token, a.err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
