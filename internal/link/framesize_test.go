package link

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAFrameThatIsTooLargeNeverLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := Pipe(identity.Key{})
		defer far.Close()
		large := make([]byte, wire.MaxFrameBytes)
		near.Send(&wire.StatePage{Id: 7, Entries: []*wire.StateEntry{{Value: large}}})
		if frame, err := far.Read(); frame.GetReadEnd().GetId() != 7 || frame.GetReadEnd().Problem == nil {
			t.Fatalf("in place of the answer came %v, %v", frame, err)
		}
		near.Send(&wire.Run{Records: large})
		if _, err := near.Read(); err == nil || !strings.Contains(err.Error(), "over the limit") {
			t.Errorf("the sender's link ended with %v", err)
		}
	})
}
