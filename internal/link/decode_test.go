package link

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAFrameDoesNotHoldItsPadding(t *testing.T) {
	filler := make([]byte, 1<<20)
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), filler)
	deep := &wire.Cursor{Seq: 1}
	deep.ProtoReflect().SetUnknown(unknown)
	grant := encode(t, wire.Grant("a.b.c"))
	for name, body := range map[string][]byte{
		"beside the message":   slices.Concat(unknown, grant),
		"deep in the message":  encode(t, &wire.Read{Queries: []*wire.Query{{Channel: "club", After: deep}}}),
		"in an earlier kind":   slices.Concat(encode(t, wire.Report(filler)), grant),
		"in an earlier string": slices.Concat(encode(t, &wire.Graft{Channel: string(filler)}), encode(t, &wire.Graft{Channel: "club"})),
	} {
		if _, held, err := readCost(t, body, func(frame *wire.Frame) any { return frame }); err != nil || held > 1<<19 {
			t.Errorf("with padding %s, the frame holds %d bytes: %v", name, held, err)
		}
	}
}
