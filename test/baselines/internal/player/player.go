// Package player holds what the players of other systems share: a trace's posts, the check of each
// delivery, and child processes that answer questions.
package player

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/launch"
)

// Post is a send of the trace. Its index leads its payload.
type Post struct {
	Index         uint64
	At            time.Duration
	Sender, Bytes int
	Channel       string
}

// Payload returns the post's bytes.
func (p *Post) Payload(seed int64) []byte {
	payload := trace.Payload(seed, p.Index, max(p.Bytes, 8))
	binary.BigEndian.PutUint64(payload, p.Index)
	return payload
}

// Part is one peer's share of a trace.
type Part struct {
	trace.Peer
	Seed           int64
	Sends, Expects []Post
}

// Parts deals out a trace that has only sends.
func Parts(script *trace.Trace) ([]Part, error) {
	if len(script.Backlog) > 0 || slices.ContainsFunc(script.Peers, func(peer trace.Peer) bool { return peer.Offline }) {
		return nil, errors.New("a backlog or an offline peer cannot be played")
	}
	parts, members := make([]Part, len(script.Peers)), map[string][]int{}
	for number, peer := range script.Peers {
		parts[number] = Part{Peer: peer, Seed: script.Network.Seed}
		for _, channel := range peer.Channels {
			members[channel] = append(members[channel], number)
		}
	}
	for index, event := range script.Events {
		if event.Op != trace.OpSend {
			return nil, fmt.Errorf("only sends can be played, and the trace has op %q: make it with --no-churn", event.Op)
		}
		sent := Post{Index: uint64(index), At: time.Duration(event.AtMS) * time.Millisecond, Sender: event.Peer, Bytes: event.Bytes, Channel: event.Channel}
		parts[event.Peer].Sends = append(parts[event.Peer].Sends, sent)
		for _, member := range members[event.Channel] {
			parts[member].Expects = append(parts[member].Expects, sent)
		}
	}
	return parts, nil
}

// Schedule is when the trace's clock runs.
type Schedule struct{ Start, End time.Time }

// ScheduleAfter starts a trace after a wait.
func ScheduleAfter(wait time.Duration, script *trace.Trace) Schedule {
	start := time.Now().Add(wait)
	return Schedule{start, start.Add(time.Duration(script.Network.DurationMS) * time.Millisecond)}
}

// Play sends the part's posts on time, and returns what its checker saw.
func (p *Part) Play(times Schedule, checker *Checker, publish func(channel string, payload []byte) error) (Record, error) {
	for _, sent := range p.Sends {
		time.Sleep(time.Until(times.Start.Add(sent.At)))
		if err := publish(sent.Channel, sent.Payload(p.Seed)); err != nil {
			return Record{}, err
		}
	}
	time.Sleep(time.Until(times.End))
	select {
	case <-checker.complete:
	case <-time.After(time.Until(times.End.Add(promise))):
	}
	return checker.record(times.Start), nil
}

// Summarize makes the report of all peers' records.
func Summarize(start time.Time, records []Record) *report.Report {
	outcome := report.Report{StartedUnixMS: start.UnixMilli(), Broken: map[string]int{}}
	var waits []time.Duration
	copies := 0
	for _, own := range records {
		waits, copies = append(waits, own.Waits...), copies+own.Copies
		for kind, count := range own.Broken {
			outcome.Broken[kind] += count
		}
	}
	outcome.Deliveries, outcome.DeliveryMS = len(waits), report.SpreadOf(waits)
	outcome.Cost.CopiesPerDelivery = float64(copies) / float64(max(len(waits), 1))
	return &outcome
}

// Command returns a player's run command.
func Command(play func(context.Context, *trace.Trace) (*report.Report, error)) *cobra.Command {
	command := &cobra.Command{Use: "run TRACE", Short: "Play a trace that has only sends, and write a report", Args: cobra.ExactArgs(1)}
	reportPath := command.Flags().String("report", "report.json", "file to write")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		script, err := trace.ReadFile(args[0])
		if err != nil {
			return err
		}
		outcome, err := play(ctx, script)
		if err != nil {
			return err
		}
		text, err := json.Marshal(outcome)
		return errors.Join(err, os.WriteFile(*reportPath, text, 0o644))
	}
	return command
}

// Process is a child of the player, which answers questions over its standard input and output.
type Process struct {
	*exec.Cmd
	questions *gob.Encoder
	answers   *gob.Decoder
}

// Start runs a subcommand of this program some times, each with that many processors or with all.
// stop ends them, also after an error.
func Start(ctx context.Context, subcommand string, count, processors int) (processes []*Process, stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	stop = func() {
		cancel()
		for _, process := range processes {
			_ = process.Wait()
		}
	}
	for range count {
		command := launch.Command(ctx, "/proc/self/exe", subcommand)
		if command.Stderr = os.Stderr; processors > 0 {
			command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", processors))
		}
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
			return processes, stop, err
		}
		processes = append(processes, &Process{command, gob.NewEncoder(input), gob.NewDecoder(output)})
	}
	return processes, stop, nil
}

// AskAll puts a question to every process, at most limit at a time.
func AskAll[Answer any](processes []*Process, limit int, question func(number int) any) ([]Answer, error) {
	answers := make([]Answer, len(processes))
	var group errgroup.Group
	group.SetLimit(limit)
	for number, process := range processes {
		group.Go(func() error {
			if err := errors.Join(process.questions.Encode(question(number)), process.answers.Decode(&answers[number])); err != nil {
				return fmt.Errorf("process %d: %w", number, err)
			}
			return nil
		})
	}
	return answers, group.Wait()
}
