package keyed

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A repeat names up to MaxLater later writes, each with up to MaxLaterSalts.
const (
	MaxLater      = 128
	MaxLaterSalts = 8
)

var errGarbledLater = errors.New("the later writes are too many, garbled or of another entry")

// CheckLater reports an attempt whose later writes are past a limit, or are no writes to its entry.
func CheckLater(send *wire.Send) error {
	if len(send.Later()) == 0 {
		return nil
	}
	const anyUser = "someone"
	own, isWrite := SlotOf(anyUser, send.Content.Key)
	garbled := func(later *wire.LaterWrite) bool {
		slot, ok := SlotOf(anyUser, later.Key)
		return !ok || !slot.Same(own) || chain.CheckName("send key", later.Key) != nil || len(later.Salts) > MaxLaterSalts ||
			slices.ContainsFunc(later.Salts, func(salt []byte) bool { return len(salt) != chain.SaltBytes })
	}
	if !isWrite || send.Content.Kind != wire.Kind_KIND_STATE || len(send.Later()) > MaxLater || slices.ContainsFunc(send.Later(), garbled) {
		return errGarbledLater
	}
	return nil
}
