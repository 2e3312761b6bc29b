package store

import (
	"flag"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/wire"
)

var auditPosts = flag.Int("audit-posts", 1_000_000, "messages in BenchmarkAudit's shard")

// BenchmarkAudit checks a shard of short messages, so that its index of send keys is as large as a far larger store's.
func BenchmarkAudit(b *testing.B) {
	const perEntry, entriesPerPeriod = 2000, 20
	s, sends := open(b, vfs.Default, b.TempDir()), make([]*wire.Content, perEntry)
	for entry := range *auditPosts / perEntry {
		for i := range sends {
			sends[i] = &wire.Content{Channel: fmt.Sprint("c", i%312), User: "ada"}
		}
		s.applySends((periodOf(stampOf(0)) + period(entry/entriesPerPeriod)).start(), sends...)
	}
	s.settle()
	for name, check := range map[string]func() error{
		"sums":    func() error { return s.Audit(b.Context(), true) },
		"lookups": func() error { return (&audit{Shard: s.Shard, wait: unpaced}).run(s.bounds(kindRecord)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				ok(check())
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N**auditPosts), "µs/message")
		})
	}
}
