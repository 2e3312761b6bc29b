package apply

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// StateLedger is a seat's index of its channels' state. It lags the applied log, so only a leader asks it, before the log.
type StateLedger interface {
	// Holding returns what a slot's owner has about the same message, and looks some names up.
	Holding(log string, of keyed.Slot, nameHashes []string) (Holding, error)
	// LatestWrite returns the first ID of the write that gave a slot its value, or zero if it has none.
	// That is not known while the index has yet to take a record that may change it.
	LatestWrite(log string, slot keyed.Slot) (first chain.ID, known bool, err error)
	// CompareReplaced compares a payload with the one that an erased record had.
	CompareReplaced(log string, write chain.Record, payload []byte) (Likeness, error)
}

// Holding is what one owner has in a state log up to a seq: how many entries, and which of some names.
type Holding struct {
	Through uint64
	Count   int
	Has     map[string]bool
}

// Subject returns the post that a state log's entries name by an ID, or nil. A force may have given it another since.
func (j Judge) Subject(log string, about chain.ID, ends []*savepb.End) (chain.Record, error) {
	named := &wire.Content{Channel: wire.ChannelOf(log), Payload: about[:]}
	if err := j.FollowAliases(named, ends); err != nil {
		return nil, err
	}
	message, err := j.Retarget(named, ends)
	if message == nil || message.Kind() != wire.Kind_KIND_POST {
		return nil, err
	}
	return message, nil
}

// usedAboutOtherID decides a write whose first try named another ID of its message, and so had another send key.
func (j Judge) usedAboutOtherID(send *wire.Content) (outcome Outcome, _ error) {
	slot, _ := keyed.SlotOf(send.User, send.Key)
	if slot.About.IsZero() {
		return outcome, nil
	}
	ids, err := j.IDsSince(wire.ChannelOf(send.Channel), slot.About, nil)
	if err == nil && j.Import.GetHoldsKeys() {
		var former []chain.ID
		former, err = j.exportedIDs(wire.ChannelOf(send.Channel), ids)
		ids = append(ids, former...)
	}
	for i := 1; err == nil && i < len(ids) && !outcome.Decided(); i++ {
		other := proto.CloneOf(send)
		other.Key = strings.Replace(send.Key, slot.About.String(), ids[i].String(), 1)
		outcome, err = j.usedAsItIs(other)
	}
	return outcome, err
}
