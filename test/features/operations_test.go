package features

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const day = 24 * time.Hour

// writeHistory spreads messages over a year that ended two days ago. A few channels have most of them.
func writeHistory(b *testing.B, messages int) string {
	path, channels := filepath.Join(b.TempDir(), "history.jsonl"), numbered("room-", messages/100)
	file := cluster.Must(os.Create(path))
	out, heads := bufio.NewWriter(file), make([]int, len(channels))
	busy, began := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 4, uint64(len(channels)-1)), time.Now().Add(-367*day)
	for i := range messages {
		channel, at := busy.Uint64(), began.Add(time.Duration(i)*(365*day/time.Duration(messages)))
		heads[channel]++
		fmt.Fprintf(out, `{"channel":%q,"user":"user-%d","time":%q,"text":%q}`+"\n", channels[channel], i%5000, at.Format(time.RFC3339), text(heads[channel]))
	}
	fmt.Fprintln(out, `{"end":true}`)
	must(out.Flush())
	must(file.Close())
	return path
}

// BenchmarkOperations times what backends and operators do with a whole network's messages. Each takes a new network.
func BenchmarkOperations(b *testing.B) {
	for _, size := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path := writeHistory(b, size)
			c := cluster.Up(b, cluster.Size{Shards: 4, Bridges: 3, Peers: 1})
			step := func(name string, run func(*job)) {
				j, began := &job{Want: size}, time.Now()
				run(j)
				b.ReportMetric(float64(time.Since(began).Milliseconds()), name+"-ms")
				j.finish()
			}
			read := func(name string, count func(*job) int) {
				step(name, func(j *job) {
					if got := count(j); got != size {
						b.Errorf("%s gave %d messages of %d", name, got, size)
					}
				})
			}
			step("import", func(*job) { c.Operate("import", path) })
			peer, api, bridge := open(c, "backend"), httpClient{b.Context(), c.Peers[0]}, c.Bridges[0]
			read("tail-go", func(*job) int { return tailAll(b, peer) })
			read("tail-http", func(j *job) int { return countTexts(api.stream(j, "GET", "tail?after=start", ""), size) })
			read("tail-command", func(j *job) int {
				return countTexts(start(b, j, "tail", "--all", "--after=start", "--json", "--peer", api.peer.Dir), size)
			})
			read("export", func(j *job) int { return countTexts(start(b, j, "export", "--dir", c.Dir), size) })
			step("backup", func(*job) {
				cluster.Run(b, "backup", "--admin", bridge.Admin, "--key", filepath.Join(c.Dir, "config", bridge.Name+".pem"), filepath.Join(b.TempDir(), "backup"))
			})
			step("retention", func(*job) { expire(b, c, peer) })
			b.ReportMetric(0, "ns/op")
		})
	}
}

// countTexts does not decode the lines, which would take longer than making them.
func countTexts(output io.Reader, most int) (count int) {
	for lines := bufio.NewScanner(output); count < most && lines.Scan(); {
		count += one(bytes.Contains(lines.Bytes(), []byte(` lorem ipsum"`)))
	}
	return count
}

func tailAll(b *testing.B, peer *shardline.Peer) (count int) {
	tail := cluster.Must(peer.Tail(b.Context(), shardline.TailStart))
	defer tail.Close()
	for event, err := range tail.Events(b.Context()) {
		if must(err); event.Kind == shardline.EventCaughtUp {
			break
		}
		count += one(event.Kind == shardline.EventMessage)
	}
	return count
}

// expire sets a retention that no message is young enough for, and waits until a tail finds none.
func expire(b *testing.B, c *cluster.Cluster, peer *shardline.Peer) {
	c.Operate("network", "set", "--retention=24h", "--yes")
	for tailAll(b, peer) > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}
