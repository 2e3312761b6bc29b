package bridge

import (
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
	return &rollbackSigns{logger: logger, count: count, loggedAt: map[rollbackSign]time.Time{}}
}

func (s *rollbackSigns) byFeed(shard uint32, channel string) {
	if s.note(rollbackSign{shard, "feed"}) {
		s.logger.Error("a shard has been rolled back, and has lost saved messages that it fed this bridge", "shard", shard, "channel", channel)
	}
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
