package apply

import (
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Screener is a Ledger that looks many send keys up faster together than one by one.
type Screener interface {
	// Unused reports, for each name, whether Find is sure to find nothing.
	Unused([]Name) ([]bool, error)
}

// screen returns a batch's sends, and for each whether the ledger beneath the overlay is known to lack its key.
func (o *overlay) screen(batch *savepb.Batch) (sends []*wire.Content, unused []bool, err error) {
	sends, names := make([]*wire.Content, len(batch.Sends)), make([]Name, len(batch.Sends))
	for i, encoded := range batch.Sends {
		if sends[i], err = decodeSend(encoded); err != nil {
			return nil, nil, err
		}
		names[i] = NameOf(sends[i])
	}
	if len(o.order) == 0 {
		o.added, o.channels = make(map[Name]chain.Record, len(sends)), make(map[string]*growth, len(sends))
	}
	if screener, screens := o.Ledger.(Screener); screens && len(sends) > 1 && !batch.KeysUnused {
		unused, err = screener.Unused(names)
		return sends, unused, err
	}
	return sends, make([]bool, len(sends)), nil
}
