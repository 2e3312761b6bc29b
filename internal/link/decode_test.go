package link

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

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

// A bridge passes a peer's queries on in a larger frame, which another bridge must be able to read.
func TestUnknownFieldsAreDroppedOrEndTheSendersLink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		unknown := protowire.AppendTag(nil, 15, protowire.Type(random.IntN(6)))
		for range random.IntN(4) {
			unknown = protowire.AppendTag(unknown, protowire.Number(14+random.IntN(2)), protowire.Type(random.IntN(6)))
		}
		query := &wire.Query{Channel: "club", After: &wire.Cursor{Seq: 1}}
		want := encode(t, &wire.Read{Queries: []*wire.Query{query}})
		[]proto.Message{query, query.After}[random.IntN(2)].ProtoReflect().SetUnknown(unknown)
		frame, err := decode(encode(t, &wire.Read{Queries: []*wire.Query{query}}))
		if err == nil && !slices.Equal(encode(t, frame.GetRead()), want) {
			t.Fatalf("the frame has kept %x", unknown)
		}
	}
}
