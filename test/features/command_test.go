package features

import (
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// start returns a command's output. The command ends with the job.
func start(b *testing.B, j *job, args ...string) io.Reader {
	command := exec.CommandContext(b.Context(), cluster.Binary(b), args...)
	output := cluster.Must(command.StdoutPipe())
	must(command.Start())
	j.tidy = append(j.tidy, func() { _, _ = command.Process.Kill(), command.Wait() })
	return output
}

func commandWay(b *testing.B, peer *cluster.Node) way {
	run := func(j *job, want int, check func(int, line) bool, args ...string) int {
		return scan(start(b, j, append(args, "--json", "--peer", peer.Dir)...), "", want, check)
	}
	return way{"command", map[string]func(*job) int{
		"post": func(j *job) int {
			return times(j.Want, func(i int) bool {
				var ack line
				must(json.NewDecoder(start(b, j, "send", j.Channel, text(i+1), "--json", "--peer", peer.Dir)).Decode(&ack))
				return ack.Seq == i+1
			})
		},
		"catch-up":  func(j *job) int { return run(j, j.Want, listed(j, false), "tail", j.Channel, "--after=start") },
		"subscribe": func(j *job) int { return run(j, j.Want, anyWhole, append([]string{"tail", "--last=1"}, j.Names...)...) },
		"history":   func(j *job) int { return run(j, j.Want, listed(j, false), "history", j.Channel) },
		"newest": func(j *job) int {
			return run(j, j.Want, listed(j, true), "history", j.Channel, "--order=desc", fmt.Sprint("--limit=", j.Want))
		},
		"message": func(j *job) int {
			return times(j.Want, func(i int) bool { return run(j, 1, anyWhole, "history", j.Channel, "--id", j.IDs[i]) == 1 })
		},
	}}
}
