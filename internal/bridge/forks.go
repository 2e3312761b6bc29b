package bridge

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const maxRivals = 4

// succession is a bridge's part in keeping the network to one line of maps.
type succession struct {
	// reserver is the link of the operator's command that may sign the next map.
	reserver atomic.Pointer[link.Link]

	// adopting puts the maps that arrive in order, and guards rivals.
	adopting sync.Mutex
	// rivals are maps that have forked from the bridge's. Only an operator can join them to it.
	rivals []*netmap.Map
}

func (b *Bridge) signedRivals() (signed []string) {
	b.adopting.Lock()
	defer b.adopting.Unlock()
	b.rivals = slices.DeleteFunc(b.rivals, b.netmap.Load().Includes)
	for _, rival := range b.rivals {
		signed = append(signed, rival.Signed)
	}
	return signed
}

// noteRival needs adopting to be locked.
func (b *Bridge) noteRival(current, rival *netmap.Map) {
	tips := netmap.Tips(append(slices.DeleteFunc(slices.Clone(b.rivals), current.Includes), rival)...)
	if len(tips) <= maxRivals && slices.Contains(tips, rival) {
		b.rivals = tips
		b.keepRivals()
		b.config.Logger.Error("another node's map has forked from this bridge's: run `shardline network reconcile`", "ours", current.ID(), "theirs", rival.ID())
	}
}

// keepRivals makes them outlast a restart, since the peer that showed one may never come back.
func (b *Bridge) keepRivals() {
	if b.config.ForksFile == "" {
		return
	}
	var text []byte
	for _, rival := range b.rivals {
		text = fmt.Appendln(text, rival.Signed)
	}
	if err := durable.WriteFile(b.config.ForksFile, text, 0o644); err != nil {
		b.config.Logger.Error("the fork will be forgotten at a restart", "error", err)
	}
}

// recallRivals skips what is no map of this network, such as one of an earlier network in the same place.
func (b *Bridge) recallRivals() {
	text, err := os.ReadFile(b.config.ForksFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.config.Logger.Error("the forks that this bridge was shown cannot be read", "error", err)
	}
	for signed := range strings.FieldsSeq(string(text)) {
		if rival, err := netmap.Parse(signed, b.notary.Network); err == nil && !b.config.Map.Includes(rival) {
			b.rivals = append(b.rivals, rival)
		}
	}
}
