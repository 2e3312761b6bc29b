package group

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
)

// Busiest returns the heaviest loads of all the shards that the host leads, or of those that answer before ctx ends.
func (h *Host) Busiest(ctx context.Context) (all admit.Busiest) {
	for shard := range uint32(len(h.netmap.Load().Shards)) {
		s, answer := h.seat(shard), make(chan admit.Busiest, 1)
		if s == nil || !s.do(func() { answer <- s.desk.Busiest(time.Since(h.started)) }) {
			continue
		}
		select {
		case busiest := <-answer:
			all.Users, all.Channels = append(all.Users, busiest.Users...), append(all.Channels, busiest.Channels...)
		case <-ctx.Done():
		}
	}
	return all
}
