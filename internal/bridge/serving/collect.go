package serving

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Samples is where an unchecked collector puts its metrics.
type Samples chan<- prometheus.Metric

// Emit adds one, with the product's prefix.
func (out Samples) Emit(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("shardline_"+name, help, nil, labels), kind, value)
}

// ShardLabel names a shard in a metric.
func ShardLabel(shard uint32) prometheus.Labels {
	return prometheus.Labels{"shard": strconv.Itoa(int(shard))}
}

// Collect gives the metrics that bridges and gateways have in common.
func (srv *Server) Collect(out Samples, t Traffic) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emit := out.Emit
	emit(gauge, "request_delay_seconds", "How long the oldest join, watch, read or admission has waited for its turn.", srv.Hub.DelayBehind().Seconds(), nil)
	emit(gauge, "map_version", "The version of the server's map.", float64(srv.Maps.Current().Version), nil)
	emit(gauge, "peer_links", "Links of peers, standbys included.", float64(t.Links), nil)
	emit(gauge, "catch_ups", "Large reads in progress.", float64(t.CatchUps), nil)
	for _, feed := range t.Feeds {
		emit(gauge, "feed_lag_seconds", "Time since the server last had all that a home had saved.", float64(feed.LagMs)/1000, ShardLabel(feed.Shard))
	}
	emit(gauge, "write_delay_seconds", "How long live writes have lately waited for the machine.", srv.Scheduler.Delay().Seconds(), nil)
	for resource, waited := range srv.Shortages() {
		emit(counter, "short_seconds_total", "Time for which work has waited, by what the machine was short of.", waited.Seconds(), prometheus.Labels{"of": resource})
	}
	door := srv.Door.Counts()
	emit(gauge, "callers_waiting", "Connections that wait at the door for their handshake.", float64(door.Waiting), nil)
	callers := map[string]uint64{"gave_up": door.GaveUp, "turned_away": door.TurnedAway}
	for lane, count := range door.Admitted {
		callers[link.Lane(lane).String()] = count
	}
	for outcome, count := range callers {
		emit(counter, "callers_total", "Connections by the lane in which they were let in, or why they were not.", float64(count), prometheus.Labels{"outcome": outcome})
	}
	for kind, count := range srv.PeerWrites() {
		emit(counter, "peer_writes_total", "Writes to peers, by the kind of their first frame.", float64(count), prometheus.Labels{"kind": kind})
	}
	c := t.Counters
	c.Problems["saved"] = c.Saved
	// A rate would miss the refusals with which a series began.
	for _, outcome := range append(wire.ProblemLabels(), "saved") {
		emit(counter, "attempts_total", "Answers to the send attempts of this server's peers.", float64(c.Problems[outcome]), prometheus.Labels{"outcome": outcome})
	}
	emit(counter, "feed_received_total", "Payloads received over feeds.", float64(c.FeedReceived), nil)
	emit(counter, "feed_duplicates_total", "Payloads received over feeds that were not new.", float64(c.FeedDuplicates), nil)
	emit(counter, "feed_moves_total", "Feeds that left a seat which was late.", float64(c.FeedMoves), nil)
	emit(counter, "feed_alarms_total", "Times that all seats of a late home were probed.", float64(c.FeedAlarms), nil)
	emit(counter, "questions_total", "Requests that carried reads to homes.", float64(c.Questions), nil)
	emit(counter, "peer_load_bytes_total", "What all channels' messages have cost the mean peer.", float64(c.LoadBytes), nil)
	emit(counter, "pressed_seconds_total", "Time for which the network's load has held channels near their usual rates.", float64(c.PressedMs)/1000, nil)
	emit(counter, "pushed_total", "Payloads pushed to peers.", float64(c.Pushed), nil)
	emit(counter, "pulled_total", "Payloads sent to peers as repairs.", float64(c.Pulled), nil)
	emit(counter, "pages_fetched_total", "Pages loaded into the history cache.", float64(c.PagesFetched), nil)
}
