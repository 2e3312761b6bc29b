package link

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAWriteOfEveryKindOfFrameIsCounted(t *testing.T) {
	var writes Writes
	kinds := new(wire.Frame).ProtoReflect().Descriptor().Fields()
	for i := range kinds.Len() {
		writes.count(nil, protowire.AppendTag(nil, kinds.Get(i).Number(), protowire.BytesType))
	}
	if counted := writes.ByKind(); len(counted) != kinds.Len() {
		t.Errorf("%d of %d kinds were counted", len(counted), kinds.Len())
	}
}
