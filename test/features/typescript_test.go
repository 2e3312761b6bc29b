package features

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// typeScriptWay talks to sdk/js/bench/features.ts, which answers each line of JSON with one.
func typeScriptWay(b *testing.B, c *cluster.Cluster) way {
	node := exec.Command("node", "--import", "tsx", "bench/features.ts", c.Map().Network.String(), c.Map().Bridges[0].Web, b.TempDir())
	node.Dir, node.Stderr = "../../sdk/js", os.Stderr
	input := cluster.Must(node.StdinPipe())
	requests, answers := json.NewEncoder(input), json.NewDecoder(cluster.Must(node.StdoutPipe()))
	must(node.Start())
	b.Cleanup(func() { _, _ = input.Close(), node.Wait() })
	var device string
	var names []string
	must(answers.Decode(&device))
	must(requests.Encode(cluster.Must(granter{c, "typescript"}.Grant(device))))
	must(answers.Decode(&names))
	call := func(feature string, j *job) (right int) {
		must(requests.Encode([]any{feature, j}))
		must(answers.Decode(&right))
		return right
	}
	features := map[string]func(*job) int{}
	for _, name := range names {
		features[name] = func(j *job) int {
			j.tidy = append(j.tidy, func() { call("tidy", nil) })
			return call(name, j)
		}
	}
	return way{"typescript", features}
}
