package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const payloadBytes = 1000

// prose returns chat-like text with what JSON must escape: quotes, a line break and an accent.
func prose(random *rand.Rand) []byte {
	words := strings.Fields("the of and a to in is you that it was for on are as with they at be this meeting tomorrow neighbours")
	var text []byte
	for len(text) < payloadBytes-20 {
		text = append(append(text, words[random.IntN(len(words))]...), ' ')
	}
	return append(text, "\n\"see you\" caf\u00e9"...)
}

func noise(random *rand.Rand) []byte {
	payload := make([]byte, payloadBytes)
	for i := range payload {
		payload[i] = byte(random.Uint32())
	}
	return payload
}

func fill(b *testing.B, peer *shardline.Peer, channel string, count int, payload func(*rand.Rand) []byte) {
	const window = 1000
	random, sends := rand.New(rand.NewPCG(1, 1)), []*shardline.Pending(nil)
	for i := range count {
		sends = append(sends, peer.SendAsync(channel, payload(random)))
		for ; len(sends) > window || len(sends) > 0 && i == count-1; sends = sends[1:] {
			cluster.Must(sends[0].Wait(b.Context()))
		}
	}
}

func liftBudgets(c *cluster.Cluster) {
	c.Operate("network", "set", "--user-message-rate=1000000", "--user-message-burst=1000000", "--channel-message-rate=1000000",
		"--channel-message-burst=1000000", "--channel-byte-rate=1000000000", "--channel-byte-burst=1000000000")
}

// BenchmarkHistory reads the same ranges through the Go package, the HTTP API and the command line.
func BenchmarkHistory(b *testing.B) {
	const large = 100_000
	c := cluster.Up(b, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	liftBudgets(c)
	library, peer := c.Open(c.Options("reader")), c.Peers[0]
	fill(b, library, "text", large, prose)
	fill(b, library, "binary", large, noise)
	command := func(args ...string) func(string, int) {
		return func(channel string, limit int) {
			cmd := exec.Command(cluster.Binary(b), append([]string{"history", "--peer", peer.Dir, "--limit", fmt.Sprint(limit), channel}, args...)...)
			must(cmd.Run())
		}
	}
	ways := []struct {
		name string
		read func(channel string, limit int)
	}{
		{"package", func(channel string, limit int) {
			for _, err := range library.History(b.Context(), shardline.Query{Channel: channel, Limit: limit}).Messages() {
				must(err)
			}
		}},
		{"http", func(channel string, limit int) {
			request := cluster.Must(http.NewRequest(http.MethodGet, fmt.Sprintf("%s/v1/messages?channel=%s&limit=%d", peer.API, channel, limit), nil))
			request.Header.Set("Authorization", "Bearer "+peer.Token)
			response, err := http.DefaultClient.Do(request)
			must(err)
			defer response.Body.Close()
			if size := cluster.Must(io.Copy(io.Discard, response.Body)); size < int64(limit)*payloadBytes {
				b.Fatalf("%s with %d bytes", response.Status, size)
			}
		}},
		{"command-json", command("--json")},
		{"command", command()},
	}
	for _, channel := range []string{"text", "binary"} {
		for _, limit := range []int{50, large} {
			for _, way := range ways {
				b.Run(fmt.Sprintf("%s/%d/%s", channel, limit, way.name), func(b *testing.B) {
					b.SetBytes(int64(limit) * payloadBytes)
					for b.Loop() {
						way.read(channel, limit)
					}
				})
			}
		}
	}
	b.Log("the peer's peak memory in MB:", procFigure(peer, "status", `VmHWM:\s+(\d+)`)/1024)
}

func procFigure(node *cluster.Node, file, pattern string) float64 {
	text := cluster.Must(os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.PID, file)))
	return cluster.Must(strconv.ParseFloat(string(regexp.MustCompile(pattern).FindSubmatch(text)[1]), 64))
}

func cpuMicroseconds(nodes []*cluster.Node) (sum float64) {
	for _, node := range nodes {
		for _, task := range cluster.Must(os.ReadDir(fmt.Sprintf("/proc/%d/task", node.PID))) {
			sum += procFigure(node, "task/"+task.Name()+"/schedstat", `^(\d+)`) / 1000
		}
	}
	return sum
}

// BenchmarkPeerProcess measures peers in 5 channels that each stream 20 messages a second over HTTP.
func BenchmarkPeerProcess(b *testing.B) {
	for _, command := range []string{"shardline", "shardline-peer"} {
		b.Run(command, func(b *testing.B) { measurePeers(b, command) })
	}
}

func measurePeers(b *testing.B, command string) {
	const period = 10 * time.Second
	c, ledger := cluster.Up(b, cluster.Size{Shards: 1, Bridges: 3, Peers: 21}), cluster.NewLedger(b)
	channels, peers := []string{"a", "b", "c", "d", "e"}, c.Peers[1:]
	program := cluster.Build(b, "../../cmd/"+command)
	for _, peer := range peers {
		peer.Kill()
		peer.Argv[0] = program
		peer.Start()
	}
	subscribeAll(ledger, peers, channels...)
	stop := ledger.Load(c.Peers[:1], channels, time.Second/4)
	time.Sleep(period / 2)
	cpu, posts := cpuMicroseconds(peers), len(ledger.Posts())
	time.Sleep(2 * period)
	stop()
	busy := cpuMicroseconds(peers)
	b.ReportMetric((busy-cpu)/float64(len(peers)*(len(ledger.Posts())-posts)), "cpu-us/delivery")
	time.Sleep(period)
	b.ReportMetric((cpuMicroseconds(peers)-busy)/float64(len(peers))/period.Seconds(), "idle-cpu-us/s")
	b.ReportMetric(procFigure(peers[0], "status", `VmRSS:\s+(\d+)`)/1024, "resident-MB")
	b.ReportMetric(procFigure(peers[0], "status", `RssAnon:\s+(\d+)`)/1024, "private-MB")
	b.ReportMetric(0, "ns/op")
	ledger.Check(c.Peers[0])
}

// BenchmarkRollingRestart drains and restarts every bridge in turn, under load.
func BenchmarkRollingRestart(b *testing.B) {
	c, ledger, stop := busyCluster(b, cluster.Size{Shards: 4, Bridges: 4, Peers: 40})
	for b.Loop() {
		restartEachBridge(c, ledger)
	}
	stop()
	b.ReportMetric(float64(ledger.Check(c.Peers[0]).Milliseconds()), "slowest-delivery-ms")
	b.ReportMetric(float64(len(ledger.Posts())*len(c.Peers)), "deliveries")
}
