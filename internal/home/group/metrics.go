package group

import (
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

type metrics struct {
	attempts                             *prometheus.CounterVec
	saveSeconds, writeSeconds            prometheus.Histogram
	leaderChanges, snapshotBytes, damage prometheus.Counter
	mended, purges                       prometheus.Counter
}

func newMetrics(h *Host) *metrics {
	factory := promauto.With(h.config.Registry)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "shardline_group_" + name, Help: help}
	}
	histogram := func(name, help string) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(0.0005, 2, 14)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: "shardline_group_" + name, Help: help, Buckets: buckets})
	}
	if h.config.Registry != nil {
		h.config.Registry.MustRegister(seatCollector{h})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts(counter("disk_space", "Free disk: 0 ample, 1 low, 2 exhausted.")),
		func() float64 { return float64(h.folder.Space()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts(counter("disk_room_bytes", "What the disk can still take before it is low.")),
		func() float64 { return float64(h.folder.Room()) })
	attempts := factory.NewCounterVec(counter("attempts_total", "Attempts to save, by outcome."), []string{"outcome"})
	// A rate would miss the count with which a series begins.
	for _, outcome := range append(wire.ProblemLabels(), "saved") {
		attempts.WithLabelValues(outcome)
	}
	return &metrics{
		attempts:      attempts,
		saveSeconds:   histogram("save_seconds", "Time from an attempt's arrival to its ack."),
		writeSeconds:  histogram("log_write_seconds", "Time to write and sync a batch of the log."),
		leaderChanges: factory.NewCounter(counter("leader_changes_total", "New leaders seen by this bridge's seats.")),
		snapshotBytes: factory.NewCounter(counter("snapshot_bytes_total", "Bytes of records sent to seats that were behind the log.")),
		damage:        factory.NewCounter(counter("damage_total", "Times that damaged data was set aside.")),
		mended:        factory.NewCounter(counter("mended_tables_total", "Damaged tables that were replaced from another seat.")),
		purges:        factory.NewCounter(counter("purges_total", "Times that deleted text was taken off the disk.")),
	}
}

func (m *metrics) answered(ack *wire.Ack, took time.Duration) {
	if ack.Problem != nil {
		m.attempts.WithLabelValues(ack.Problem.Code.Label()).Inc()
		return
	}
	m.attempts.WithLabelValues("saved").Inc()
	m.saveSeconds.Observe(took.Seconds())
}

// seatCollector reads the seats when it is scraped, so that a lost seat leaves no series behind.
type seatCollector struct{ host *Host }

func seatGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("shardline_group_"+name, help, []string{"shard"}, nil)
}

var seatGauges = []struct {
	desc  *prometheus.Desc
	value func(Status) uint64
}{
	{seatGauge("cleared", "1 if the seat may lead and answer."), func(s Status) uint64 { return oneIf(s.Cleared) }},
	{seatGauge("has_leader", "1 if the seat knows of a leader."), func(s Status) uint64 { return oneIf(s.Leader != "") }},
	{seatGauge("is_leader", "1 if the seat leads."), func(s Status) uint64 { return oneIf(s.leads) }},
	{seatGauge("holders", "How many of the shard's seats are not vacant."), func(s Status) uint64 {
		return netmap.Seats - oneIf(slices.Contains(s.Holders[:], ""))
	}},
	{seatGauge("applied_index", "The last log entry applied."), func(s Status) uint64 { return s.Applied }},
}

var slowSeat = prometheus.NewDesc("shardline_group_slow_seat", "1 for a bridge that this seat finds far slower than the other two, or lately has.",
	[]string{"shard", "bridge", "finding"}, nil)

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

func (seatCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, gauge := range seatGauges {
		descs <- gauge.desc
	}
	descs <- slowSeat
}

func (c seatCollector) Collect(values chan<- prometheus.Metric) {
	for _, status := range c.host.Status() {
		for _, gauge := range seatGauges {
			values <- prometheus.MustNewConstMetric(gauge.desc, prometheus.GaugeValue,
				float64(gauge.value(status)), strconv.Itoa(int(status.Shard)))
		}
		if status.Slow != "" {
			values <- prometheus.MustNewConstMetric(slowSeat, prometheus.GaugeValue, 1, strconv.Itoa(int(status.Shard)), status.Slow, status.Finding)
		}
	}
}
