package apply

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnEntryThatIsNotUnderstoodIsNotSavedAsAPost(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	with := func(more []byte) []byte { return batch(1000, append(send("a", "topic=chess", 1000, nil), more...)) }
	behind := &wire.Behind{LapsesMs: 1}
	behind.ProtoReflect().SetUnknown(unknown)
	for name, entry := range map[string][]byte{
		"a send's field":   with(unknown),
		"a nested field":   with(savepb.Encode(&wire.Content{Behind: behind})),
		"a kind":           with(savepb.Encode(&wire.Content{Kind: 100})),
		"a send's level":   with(savepb.Encode(&wire.Content{Level: feature.Level + 1})),
		"an entry's field": append(with(nil), unknown...),
		"an entry's level": savepb.Encode(&savepb.Batch{Level: feature.Level + 1}),
	} {
		if _, err := applyAll(entry); !errors.Is(err, ErrNotUnderstood) {
			t.Errorf("%s: applying it gave %v", name, err)
		}
	}
}

// Formats 1 to 5 logged a Send with these field numbers, in which a deletion was a flag.
func TestADeletionInAnEarlierFormatsLogIsStillOne(t *testing.T) {
	target := chain.NewID(1000<<16+1, 3, 2, 1)
	var logged []byte
	for number, value := range map[protowire.Number][]byte{2: []byte("club"), 3: []byte("d"), 4: make([]byte, 16), 5: target[:], 9: []byte("bob"), 10: make([]byte, 32)} {
		logged = protowire.AppendBytes(protowire.AppendTag(logged, number, protowire.BytesType), value)
	}
	for number, value := range map[protowire.Number]uint64{7: 1000, 41: 5, 42: 999, 80: 1, 81: 1} {
		logged = protowire.AppendVarint(protowire.AppendTag(logged, number, protowire.VarintType), value)
	}
	logged = protowire.AppendFixed64(protowire.AppendTag(logged, 40, protowire.Fixed64Type), 1)
	changes, err := applyAll(batch(1000, send("a", "text", 1000, nil), logged))
	if err != nil || !slices.Equal(changes.Runs[0].Run.Deleted(), []chain.ID{target}) {
		t.Errorf("applying it gave %v, %v", changes, err)
	}
}
