package serving

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

// metrics counts what the peers do and report.
type metrics struct {
	// answers counts the answers to attempts, by code. The hub's lock guards it.
	answers                       map[wire.Code]uint64
	lag                           prometheus.Histogram
	unknownSends                  prometheus.Counter
	tokensAccepted, tokensRefused prometheus.Counter
	peerWrites                    link.Writes
}

func newMetrics(registry prometheus.Registerer) *metrics {
	m := &metrics{answers: map[wire.Code]uint64{}}
	m.lag = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "shardline_delivery_lag_seconds", Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 3, 5, 10, 30},
		Help: "The longest that a message took from its saving to a peer, in each of that peer's reports.",
	})
	m.unknownSends = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "shardline_sends_unknown_total", Help: "Sends that this bridge's peers report to have given up without an answer.",
	})
	tokens := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shardline_tokens_total", Help: "Tokens that returning devices have shown. One that is refused only has its signatures checked in full.",
	}, []string{"outcome"})
	m.tokensAccepted, m.tokensRefused = tokens.WithLabelValues("accepted"), tokens.WithLabelValues("refused")
	registry.MustRegister(m.lag, m.unknownSends, tokens)
	return m
}

func (m *metrics) countToken(accepted bool) {
	if accepted {
		m.tokensAccepted.Inc()
	} else {
		m.tokensRefused.Inc()
	}
}

// PeerWrites counts the writes to peers, by the kind of each one's first frame.
func (srv *Server) PeerWrites() map[string]uint64 { return srv.metrics.peerWrites.ByKind() }

// maxUnknownPerReport bounds what one false report can add.
const maxUnknownPerReport = 100

// noteReport takes what a peer says of its deliveries and sends.
func (m *metrics) noteReport(ping *wire.Ping) {
	if ms := ping.GetLagMs(); ms > 0 {
		m.lag.Observe(float64(ms) / 1000)
	}
	if count := ping.GetUnknownSends(); count > 0 {
		m.unknownSends.Add(float64(min(count, maxUnknownPerReport)))
	}
}

func (m *metrics) countSend(problem *wire.Problem) { m.answers[problem.GetCode()]++ }

// SendCounts counts the answers to the peers' attempts. It needs the lock.
func (srv *Server) SendCounts() (saved, refused uint64, problems map[string]uint64) {
	m, problems := srv.metrics, map[string]uint64{}
	for code, count := range m.answers {
		if code != wire.Code_CODE_UNSPECIFIED {
			problems[code.Label()] = count
		}
	}
	return m.answers[wire.Code_CODE_UNSPECIFIED], m.answers[wire.Code_CODE_OVERLOADED] + m.answers[wire.Code_CODE_DISK_FULL], problems
}
