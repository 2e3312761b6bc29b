package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"slices"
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
	// stalls, oldest first, end the export unless their shards resume.
	stalls []stall
	// waited leaves out the time spent on the output, in which no word of a shard's return is taken.
	waited time.Duration
	fail   context.CancelCauseFunc
}

type stall struct {
	shardline.TailEvent
	// since is what the export had waited before it.
	since time.Duration
}

// Export prints the messages of all channels, or with a user only that one's, and then an end line. It has all that
// were acknowledged before the call.
func Export(ctx context.Context, peer *shardline.Peer, user string) error {
	tail, err := peer.Tail(ctx, shardline.TailStart)
	if err != nil {
		return err
	}
	defer tail.Close()
	e := &export{out: newPrinter(true), reported: time.Now()}
	ctx, e.fail = context.WithCancelCause(ctx)
	defer e.fail(nil)
	return unlessStuck(ctx, outputGrace, func() error { return e.run(tail.Events(ctx), user) })
}

func (e *export) run(events iter.Seq2[shardline.TailEvent, error], user string) error {
	defer e.out.Flush()
	defer e.bar.hide()
	var line []byte
	for event, err := range e.patiently(events) {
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

// patiently times the waits for events.
func (e *export) patiently(events iter.Seq2[shardline.TailEvent, error]) iter.Seq2[shardline.TailEvent, error] {
	return func(yield func(shardline.TailEvent, error) bool) {
		endWait := e.beginWait()
		for event, err := range events {
			if endWait(); !yield(event, err) {
				return
			}
			endWait = e.beginWait()
		}
		endWait()
	}
}

func (e *export) beginWait() (end func()) {
	if len(e.stalls) == 0 {
		return func() {}
	}
	began, oldest := time.Now(), e.stalls[0]
	timer := time.AfterFunc(oldest.since+exportPatience-e.waited, func() {
		e.fail(fmt.Errorf("the export is cut short, since shard %d gives no answer: %w", oldest.Shard, oldest.Err))
	})
	return func() {
		timer.Stop()
		e.waited += time.Since(began)
	}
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
		e.stalls = append(e.stalls, stall{event, e.waited})
	case shardline.EventResumed:
		e.stalls = slices.DeleteFunc(e.stalls, func(s stall) bool { return s.Shard == event.Shard })
	}
}

func (e *export) note(format string, args ...any) {
	e.bar.hide()
	fmt.Fprintln(os.Stderr, Printable(fmt.Sprintf(format, args...)))
}
