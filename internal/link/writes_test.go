package link

import (
	"maps"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAWriteCountsOnceByItsFirstFrame(t *testing.T) {
	l, _, err := pair(t, nil)
	if err != nil {
		t.Fatal(err)
	}
	var writes Writes
	l.Send(&wire.Welcome{})
	l.CountWrites(&writes)
	l.Queue(&wire.Run{})
	l.Queue(&wire.Run{})
	l.Send(&wire.Beat{})
	l.Send(&wire.Beat{Echo: 7})
	l.Send(&wire.ReadEnd{})
	l.Send(&wire.ReadEnd{})
	if got, want := writes.ByKind(), (map[string]uint64{"run": 1, "echo": 1, "read_end": 2}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
