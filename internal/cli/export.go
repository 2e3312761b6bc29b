package cli

import (
	"cmp"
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
	// entries is nil in an export of messages alone.
	entries iter.Seq2[shardline.StateChange, error]
	// counts is nil unless the export has all that an import takes.
	counts *deletionCounts
	// keys is nil unless an import may follow.
	keys iter.Seq2[shardline.UsedKey, error]
	// firstIDs has those that the messages' own lines give.
	firstIDs map[shardline.ID]bool
	runs     channelRuns
	// stillHeld is nil unless the export reads more after its messages.
	stillHeld func() error
	// newest has each shard's last message, whoever posted it.
	newest map[uint32]shardline.ID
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

// ExportOptions say what an export has besides messages, and whose.
type ExportOptions struct {
	// User, if set, keeps only that user's.
	User string
	// State adds the current entries, and Keys the other send keys that are in use.
	State, Keys bool
}

// Export prints the messages of all channels, then what the options add, and then an end line.
// It has all that was acknowledged before the call.
func Export(ctx context.Context, peer *shardline.Peer, options ExportOptions) error {
	tail, err := peer.Tail(ctx, shardline.TailStart)
	if err != nil {
		return err
	}
	defer tail.Close()
	e := &export{out: newPrinter(true), reported: time.Now()}
	ctx, e.fail = context.WithCancelCause(ctx)
	defer e.fail(nil)
	e.runs = newChannelRuns(ctx, peer)
	if options.State {
		e.entries = peer.Entries(ctx, shardline.StateFilter{User: options.User})
		e.stillHeld = func() error { return e.awaitNoReset(ctx, peer, tail.Cursor()) }
	}
	if options.State && options.User == "" {
		e.counts = newDeletionCounts(ctx, peer)
	}
	if options.Keys {
		e.keys = peer.UsedKeys(ctx)
	}
	return unlessStuck(ctx, outputGrace, func() error { return e.run(tail.Events(ctx), options.User) })
}

func (e *export) run(events iter.Seq2[shardline.TailEvent, error], user string) error {
	defer e.out.Flush()
	defer e.bar.hide()
	var line []byte
	e.newest, e.firstIDs = map[uint32]shardline.ID{}, map[shardline.ID]bool{}
	for event, err := range e.patiently(events) {
		if event.Kind == shardline.EventMessage {
			e.newest[event.Message.ID.Shard()] = event.Message.ID
			e.firstIDs[event.Message.FirstID] = true
			e.counts.note(event.Message)
			err = e.runs.note(event.Message)
		}
		if event.Message.Lost {
			e.lost++
		}
		switch {
		case err != nil:
		case event.Kind == shardline.EventCaughtUp:
			return e.finish()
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

func (e *export) finish() (err error) {
	if err := e.runs.checkEnds(); err != nil {
		return err
	}
	if e.lost > 0 {
		e.note("%d messages, of unknown users, were lost to damage", e.lost)
	}
	end := struct {
		End      bool   `json:"end"`
		Messages uint64 `json:"messages"`
		Entries  uint64 `json:"entries,omitempty"`
		Keys     uint64 `json:"keys,omitempty"`
	}{End: true, Messages: e.written}
	if err := e.counts.print(e.out); err != nil {
		return fmt.Errorf("the export is cut short, since it cannot count the expired deletions: %w", err)
	}
	// The keys go first, so that none is of a write that came after its entry's exported value.
	if e.keys != nil {
		if end.Keys, err = e.printKeys(); err != nil {
			return fmt.Errorf("the export is cut short among the send keys: %w", err)
		}
	}
	if e.entries != nil {
		if end.Entries, err = e.printEntries(); err != nil {
			return fmt.Errorf("the export is cut short among the entries: %w", err)
		}
	}
	if e.stillHeld != nil {
		if err := e.stillHeld(); err != nil {
			return err
		}
	}
	_ = json.NewEncoder(e.out).Encode(end)
	return e.out.Flush()
}

// awaitNoReset fails if a shard has lost exported messages, since its entries would then be of another history.
func (e *export) awaitNoReset(ctx context.Context, peer *shardline.Peer, exported shardline.TailCursor) error {
	tail, err := peer.Tail(ctx, exported)
	if err != nil {
		return err
	}
	defer tail.Close()
	for event, err := range e.patiently(tail.Events(ctx)) {
		switch {
		case err != nil || event.Kind == shardline.EventCaughtUp:
			return cmp.Or(err, context.Cause(ctx))
		case event.Kind != shardline.EventExpired && event.Kind != shardline.EventProgress:
			e.notice(event)
		}
	}
	return context.Cause(ctx)
}

func (e *export) hasReached(message shardline.ID) bool {
	return message.Compare(e.newest[message.Shard()]) <= 0
}

// printEntries leaves out those about messages that came too late for the export.
func (e *export) printEntries() (count uint64, err error) {
	var line []byte
	for entry, err := range e.entries {
		if err == nil && e.hasReached(entry.About) {
			line = httpapi.AppendStateChange(line[:0], entry)
			count, err = count+1, e.out.message(line[:len(line)-1])
		}
		if err != nil {
			return 0, err
		}
	}
	return count, nil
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
		if event.OwnRetention {
			e.runs.skip(event.Through)
			e.note("shard %d: a shorter retention has removed messages up to %s meanwhile, so their channels begin later", event.Shard, event.Through.Time().Format(time.RFC3339))
			return
		}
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
