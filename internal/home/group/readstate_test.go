package group

import (
	"context"

	"github.com/shardline/shardline/internal/proto/wire"
)

// State is ReadState for a reader who has the seat to itself.
func (h *Host) State(ctx context.Context, query *wire.StateQuery) (*wire.StatePage, *wire.Problem) {
	return h.ReadState(ctx, &wire.Fetch{State: query}, func(context.Context) (func(rows, bytes int), error) { return func(int, int) {}, nil })
}
