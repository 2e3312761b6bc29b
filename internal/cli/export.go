package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

const (
	// exportPatience is how long an export waits for a shard that has stalled.
	exportPatience = 30 * time.Second
	// progressLineTime is how often an export reports to a standard error that is no terminal.
	progressLineTime = 5 * time.Second
)

type export struct {
	out      printer
	bar      progressBar
	reported time.Time
	written  uint64
	lost     uint64
	// stalls end the export unless their shards resume.
	stalls map[int]*time.Timer
	fail   context.CancelCauseFunc
}

// Export prints the messages of all channels, or with a user only that one's, and then an end line. It has all that
// were acknowledged before the call.
func Export(ctx context.Context, peer *shardline.Peer, user string) error {
	tail, err := peer.Tail(ctx, shardline.TailStart)
	if err != nil {
		return err
	}
	defer tail.Close()
	e := &export{out: newPrinter(true), reported: time.Now(), stalls: map[int]*time.Timer{}}
	ctx, e.fail = context.WithCancelCause(ctx)
	defer e.fail(nil)
	return unlessStuck(ctx, outputGrace, func() error { return e.run(ctx, tail, user) })
}

func (e *export) run(ctx context.Context, tail *shardline.Tail, user string) error {
	defer e.out.Flush()
	defer e.bar.hide()
	var line []byte
	for event, err := range tail.Events(ctx) {
		if event.Message.Lost {
			e.lost++
		}
		switch {
		case err != nil:
		case event.Kind == shardline.EventCaughtUp:
			if e.lost > 0 {
				e.note("%d messages, of unknown users, were lost to damage", e.lost)
			}
			_ = json.NewEncoder(e.out).Encode(struct {
				End      bool   `json:"end"`
				Messages uint64 `json:"messages"`
			}{true, e.written})
			return e.out.Flush()
		case event.Kind != shardline.EventMessage:
			e.notice(event)
		case user == "" || event.Message.User == user:
			line = httpapi.AppendMessage(line[:0], event.Message)
			e.written, err = e.written+1, e.out.message(line[:len(line)-1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *export) notice(event shardline.TailEvent) {
	switch event.Kind {
	case shardline.EventProgress:
		if e.bar.due(event.Progress) && !e.out.toTerminal {
			e.bar.draw(event.Progress)
		} else if !isTerminal(os.Stderr) && time.Since(e.reported) >= progressLineTime {
			e.reported = time.Now()
			e.note("read %d of %d messages", event.Progress.Done, event.Progress.Total)
		}
	case shardline.EventReset:
		e.fail(fmt.Errorf("shard %d was restored during the export; run it again", event.Shard))
	case shardline.EventExpired:
		if event.GivenUp {
			e.note("shard %d lacks some messages up to %s, which a force gave up as damaged", event.Shard, event.Through.Time().Format(time.RFC3339))
			return
		}
		e.fail(fmt.Errorf("the export is cut short, since retention has overtaken it in shard %d, up to %s; give it a faster output, or raise the retention",
			event.Shard, event.Through.Time().Format(time.RFC3339)))
	case shardline.EventStalled:
		e.note("waiting for shard %d: %v", event.Shard, event.Err)
		e.stalls[event.Shard] = time.AfterFunc(exportPatience, func() {
			e.fail(fmt.Errorf("the export is cut short, since shard %d gives no answer: %w", event.Shard, event.Err))
		})
	case shardline.EventResumed:
		e.stalls[event.Shard].Stop()
	}
}

func (e *export) note(format string, args ...any) {
	e.bar.hide()
	fmt.Fprintln(os.Stderr, Printable(fmt.Sprintf(format, args...)))
}
