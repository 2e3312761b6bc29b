package link

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnAckWaitsForNoCork(t *testing.T) {
	near, far := Pipe(identity.Key{})
	defer near.Close()
	near.Cork()
	near.Send(&wire.Welcome{})
	near.Send(&wire.Ack{Attempt: 1})
	for range 2 {
		if _, err := far.ReadWithin(time.Minute); err != nil {
			t.Fatal(err)
		}
	}
}
