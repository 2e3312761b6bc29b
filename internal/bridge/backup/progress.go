package backup

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// readyLag is how far behind a copy may be and still count as current.
const readyLag = 15 * time.Second

// progress has, for each shard whose copy has caught up since the start, the time.Time as of which it last had.
type progress struct{ asOf sync.Map }

func (p *progress) note(shard uint32, asOf time.Time) { p.asOf.Store(shard, asOf) }

func (p *progress) lagSeconds(shard uint32) float64 {
	if asOf, caughtUp := p.asOf.Load(shard); caughtUp {
		return time.Since(asOf.(time.Time)).Seconds()
	}
	return math.Inf(1)
}

// Handler serves /livez, /readyz and /metrics.
func (b *Backup) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for _, shard := range b.config.Shards {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "shardline_backup_lag_seconds", ConstLabels: prometheus.Labels{"shard": strconv.Itoa(int(shard))},
			Help: "The copy has all that its shard had acknowledged this long ago. It is +Inf until the copy has first caught up.",
		}, func() float64 { return b.progress.lagSeconds(shard) }))
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		var behind []string
		for _, shard := range b.config.Shards {
			if b.progress.lagSeconds(shard) > readyLag.Seconds() {
				behind = append(behind, fmt.Sprintf("shard %d: the copy has not caught up", shard))
			}
		}
		if len(behind) > 0 {
			http.Error(w, "not ready\n"+strings.Join(behind, "\n"), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}
