package bridge

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// rollbackLogEvery keeps a crowd, or one peer that makes cursors up, from filling the log.
const rollbackLogEvery = time.Minute

// rollbackSigns tells the operator that a home lacks messages which it once had in the same epoch.
// Its seats cannot know that.
type rollbackSigns struct {
	logger *slog.Logger
	count  *prometheus.CounterVec
	// notes keep proven through a restart. Each line has the network's key, a shard and an epoch.
	notes notebook

	mu       sync.Mutex
	loggedAt map[rollbackSign]time.Time
	// proven has the last epoch in which a feed has shown each shard to have lost messages.
	proven map[uint32]uint32
}

type rollbackSign struct {
	shard uint32
	by    string
}

func newRollbackSigns(config Config, notes notebook, registry prometheus.Registerer) *rollbackSigns {
	count := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shardline_rollback_signs_total", Help: "Times that a home lacked what this bridge's feed had brought, what its mark named, or what a peer claimed.",
	}, []string{"shard", "by"})
	registry.MustRegister(count)
	for shard := range config.Map.Shards {
		// An alert on an increase would miss a series that began at the rollback.
		count.WithLabelValues(strconv.Itoa(shard), "feed")
		count.WithLabelValues(strconv.Itoa(shard), "mark")
		count.WithLabelValues(strconv.Itoa(shard), "peer")
	}
	s := &rollbackSigns{logger: config.Logger, count: count, notes: notes, loggedAt: map[rollbackSign]time.Time{}, proven: map[uint32]uint32{}}
	s.recall(config.Map)
	return s
}

func (s *rollbackSigns) recall(m *netmap.Map) {
	inside, outside := s.notes.read(rollbacksNote)
	for line := range strings.Lines(string(inside) + "\n" + string(outside)) {
		var network string
		var shard, epoch uint32
		if _, err := fmt.Sscan(line, &network, &shard, &epoch); err == nil && network == m.Network.String() && int(shard) < len(m.Shards) {
			s.proven[shard] = max(s.proven[shard], epoch)
		}
	}
}

func (s *rollbackSigns) prove(m *netmap.Map, shard uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if epoch, known := s.proven[shard]; known && epoch == m.Shards[shard].Epoch {
		return
	}
	s.proven[shard] = m.Shards[shard].Epoch
	var text []byte
	for shard, epoch := range s.proven {
		text = fmt.Appendln(text, m.Network, shard, epoch)
	}
	if err := s.notes.write(rollbacksNote, text); err != nil {
		s.logger.Error("the rollback may be forgotten at a restart", "error", err)
	}
}

func (s *rollbackSigns) byFeed(m *netmap.Map, channel string) {
	shard := m.Home(channel)
	s.prove(m, shard)
	if s.note(rollbackSign{shard, "feed"}) {
		s.logger.Error("a shard has been rolled back, and has lost saved messages that it fed this bridge", "shard", shard, "channel", channel)
	}
}

// byMarks takes a mark that a later one of the feed contradicts.
func (s *rollbackSigns) byMarks(m *netmap.Map, shard uint32, lost marks.Mark) {
	s.prove(m, shard)
	due := s.note(rollbackSign{shard, "mark"})
	if due {
		s.logger.Error("a shard has been rolled back, and has gone on without an entry that it had committed", "shard", shard, "term", lost.Term, "index", lost.Index)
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
