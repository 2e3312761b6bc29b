package bridge

import (
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// rollbackLogEvery keeps a crowd, or one peer that makes cursors up, from filling the log.
const rollbackLogEvery = time.Minute

// rollbackSigns tells the operator that a home lacks messages which it once had in the same epoch.
// Its seats cannot know that.
type rollbackSigns struct {
	logger *slog.Logger
	count  *prometheus.CounterVec

	mu       sync.Mutex
	loggedAt map[rollbackSign]time.Time
	// proven has the last epoch in which a feed has shown each shard to have lost messages.
	proven map[uint32]uint32
}

type rollbackSign struct {
	shard uint32
	by    string
}

func newRollbackSigns(logger *slog.Logger, registry prometheus.Registerer, shards int) *rollbackSigns {
	count := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shardline_rollback_signs_total", Help: "Channels whose home lacked messages that this bridge's feed had brought, or that a peer claimed.",
	}, []string{"shard", "by"})
	registry.MustRegister(count)
	for shard := range shards {
		// An alert on an increase would miss a series that began at the rollback.
		count.WithLabelValues(strconv.Itoa(shard), "feed")
		count.WithLabelValues(strconv.Itoa(shard), "peer")
	}
	return &rollbackSigns{logger: logger, count: count, loggedAt: map[rollbackSign]time.Time{}, proven: map[uint32]uint32{}}
}

func (s *rollbackSigns) byFeed(m *netmap.Map, channel string) {
	shard := m.Home(channel)
	s.mu.Lock()
	s.proven[shard] = m.Shards[shard].Epoch
	s.mu.Unlock()
	if s.note(rollbackSign{shard, "feed"}) {
		s.logger.Error("a shard has been rolled back, and has lost saved messages that it fed this bridge", "shard", shard, "channel", channel)
	}
}

// provenIn lists the shards that are proven to have been rolled back, and have not been forced since.
func (s *rollbackSigns) provenIn(m *netmap.Map) (shards []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for shard, epoch := range s.proven {
		if epoch == m.Shards[shard].Epoch {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

func (s *rollbackSigns) byPeer(shard uint32, channel string) {
	if s.note(rollbackSign{shard, "peer"}) {
		s.logger.Warn("a peer's cursor names a message that a shard lacks, so the shard has been rolled back or the cursor is false", "shard", shard, "channel", channel)
	}
}

// note counts a sign, and reports whether it is to be logged.
func (s *rollbackSigns) note(sign rollbackSign) bool {
	s.count.WithLabelValues(strconv.Itoa(int(sign.shard)), sign.by).Inc()
	s.mu.Lock()
	defer s.mu.Unlock()
	due := time.Since(s.loggedAt[sign]) > rollbackLogEvery
	if due {
		s.loggedAt[sign] = time.Now()
	}
	return due
}
