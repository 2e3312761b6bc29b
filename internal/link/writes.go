package link

import (
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/wire"
)

// echoKind, which is no field's number, stands for a beat that answers a ping.
const echoKind = 0

// Writes counts the writes of some links, each by the kind of its first frame.
type Writes struct {
	// byKind is indexed by the kind's field number in wire.Frame.
	byKind [1024]atomic.Uint64
}

// CountWrites has the link's writes counted from now on.
func (l *Link) CountWrites(in *Writes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writes = in
}

func (w *Writes) count(frame *wire.Frame, encoded []byte) {
	kind, _, _ := protowire.ConsumeTag(encoded)
	if frame.GetBeat().GetEcho() != 0 {
		kind = echoKind
	}
	w.byKind[kind].Add(1)
}

// ByKind returns the counts that are above zero, by the names in wire.Frame and "echo".
func (w *Writes) ByKind() map[string]uint64 {
	counts := map[string]uint64{}
	add := func(name string, kind protowire.Number) {
		if count := w.byKind[kind].Load(); count > 0 {
			counts[name] = count
		}
	}
	add("echo", echoKind)
	kinds := new(wire.Frame).ProtoReflect().Descriptor().Fields()
	for i := range kinds.Len() {
		add(string(kinds.Get(i).Name()), kinds.Get(i).Number())
	}
	return counts
}
