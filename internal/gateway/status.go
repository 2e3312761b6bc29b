package gateway

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link/hub"
)

// unreadyAfter is longer than an election, which would otherwise take all a small network's gateways out of their balancer.
const unreadyAfter = 5 * time.Second

// Status is a gateway at one moment.
type Status struct {
	Name       string `json:"name"`
	Zone       string `json:"zone,omitempty"`
	Web        string `json:"web,omitempty"`
	MapVersion uint64 `json:"map_version"`
	Ready      bool   `json:"ready"`
	// NotReady says why.
	NotReady []string `json:"not_ready,omitempty"`
	// Peers counts those that have it as their primary, and Partners keep their standbys.
	Peers    int      `json:"peers"`
	Partners []string `json:"partners"`
	// Unheard are those of the partners whose counts do not come. Its peers then get no failure notices.
	Unheard []string `json:"unheard,omitempty"`
	serving.Traffic
	// Only an operator's Inspect that names a user or a channel has these.
	User        *serving.UserStatus `json:"user,omitempty"`
	Subscribers int                 `json:"subscribers,omitempty"`
}

// whyNotReady takes no lock.
func (g *Gateway) whyNotReady() (reasons []string) {
	switch _, knowsTime := g.server.NetworkTime(); {
	case g.Err() != nil:
		reasons = append(reasons, g.Err().Error())
	case g.leaving.Load():
		reasons = append(reasons, "it is draining")
	case !knowsTime:
		reasons = append(reasons, "no shard with a quorum has answered yet")
	case !g.server.Bans.InStep():
		reasons = append(reasons, "too few bridges have shown it their maps and revocations yet")
	case g.server.OutOfTouchFor() > unreadyAfter:
		reasons = append(reasons, "it is out of touch with every shard, and may have missed a revocation")
	}
	if problem := g.config.WebProblem(); problem != "" {
		reasons = append(reasons, problem)
	}
	return reasons
}

// Ready reports whether a balancer should send peers here.
func (g *Gateway) Ready() bool { return len(g.whyNotReady()) == 0 }

// Status reports on the gateway.
func (g *Gateway) Status() Status { return g.status("") }

func (g *Gateway) status(channel string) Status {
	status := Status{Name: g.card.Name, Zone: g.card.Zone, Web: g.card.Web, MapVersion: g.server.Maps.Current().Version, NotReady: g.whyNotReady()}
	status.Ready, status.Traffic = len(status.NotReady) == 0, g.server.Traffic()
	g.server.Hub.Do(hub.Live, func(now time.Duration) {
		roster := g.server.Roster
		status.Peers, status.Subscribers = roster.Peers(), roster.Subscribers(channel)
		status.Partners = append([]string{}, namesOf(roster.Partners().Gateways)...)
		status.Unheard = g.group.unheard(now, status.Partners)
	})
	return status
}

// AdminHandler serves /livez, /readyz, /metrics and /status. It asks for no credentials, so it belongs on a private
// address. The collectors join the gateway's metrics.
func (g *Gateway) AdminHandler(collectors ...prometheus.Collector) http.Handler {
	g.registry.MustRegister(collectors...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(g.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { serving.AnswerProbe(w, "", nil) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { serving.AnswerProbe(w, "not ready", g.whyNotReady()) })
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(g.Status())
	})
	return mux
}

// metrics publishes a gateway's Status to Prometheus.
type metrics struct{ gateway *Gateway }

func newRegistry(g *Gateway) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics{g}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Describe names nothing, which makes this an unchecked collector.
func (metrics) Describe(chan<- *prometheus.Desc) {}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	status, emit := m.gateway.Status(), serving.Samples(out).Emit
	emit(prometheus.GaugeValue, "gateway_ready", "Whether the gateway has the revocations, hears the bridges and is not draining.", map[bool]float64{true: 1}[status.Ready], nil)
	emit(prometheus.GaugeValue, "gateway_peers", "Peers whose primary is this gateway.", float64(status.Peers), nil)
	emit(prometheus.GaugeValue, "gateway_partners", "The gateways on which its peers keep their standbys. Failure notices need two.", float64(len(status.Partners)), nil)
	m.gateway.server.Collect(out, status.Traffic)
}
