package shardline

import (
	"errors"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestASendBehindOneThatWasDeniedIsDeniedToo(t *testing.T) {
	denied := &Pending{done: make(chan struct{})}
	denied.settle(&wire.Ack{Problem: wire.Problemf(wire.Code_CODE_DENIED, "the grant has expired")})
	next := &Pending{done: make(chan struct{})}
	Behind(denied)(next)
	if next.admit() || !errors.As(next.err, new(*DeniedError)) {
		t.Errorf("it may overtake the first one's retry: %v", next.err)
	}
}
