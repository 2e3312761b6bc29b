// Package importer loads an export, or another system's history in that form, into a network that has saved nothing else.
// docs/import.md describes the file and the procedures, and journal/import.md the design.
package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Import is one run.
type Import struct {
	Map *netmap.Map
	// Ask has a shard's leader take a step. It may do so more than once, and is called for one step of a shard at a time.
	Ask func(context.Context, *wire.Import) (*wire.Imported, error)
	// Table is the path for the old and new IDs, which is written only if some differ.
	Table string
	// Progress is told how far a stage has come, from one goroutine at a time.
	Progress func(stage string, done, total uint64)

	file   *file
	digest []byte
	plan   *plan
	states []*wire.Imported
}

// Result says what a whole import holds.
type Result struct {
	Messages, Entries uint64
	Channels          int
	// Renamed counts the table's lines, and Skipped the entries that went with deleted messages.
	Renamed, Skipped uint64
	// Repeated is set if the network had the whole file already.
	Repeated bool
}

// ErrUnfinished wraps a failure that may have left the network closed.
var ErrUnfinished = errors.New("the import is unfinished, and the network stays closed until you have run it again")

// Run checks all of the file, closes the shards, loads them and opens them.
func (im *Import) Run(ctx context.Context, path string) (result Result, err error) {
	if im.file, err = openFile(path); err != nil {
		return result, err
	}
	defer im.file.Close()
	if err := im.check(ctx); err != nil {
		return result, fmt.Errorf("nothing was imported: %w", err)
	}
	p := im.plan
	result = Result{Messages: p.messages, Entries: p.entries - p.skipped, Channels: len(p.ordered), Skipped: p.skipped}
	if err := im.everywhere(ctx, wire.ImportStep_IMPORT_STEP_ASK, func(int) bool { return true }); err != nil {
		return result, err
	}
	if result.Repeated = !im.any(func(shard int) bool { return !im.isLoaded(shard) || im.states[shard].Closed }); result.Repeated {
		return result, nil
	}
	if sameFile(im.Table, path) {
		return result, errors.New("nothing was imported, since the table of IDs would replace the file itself")
	}
	table, err := newTable(im.Table)
	if err != nil {
		return result, fmt.Errorf("nothing was imported, since the table of IDs cannot be written: %w", err)
	}
	defer table.dropDraft()
	if err := im.close(ctx); err != nil {
		return result, err
	}
	if err = im.load(ctx, table); err == nil {
		result.Renamed, err = table.rows, table.publish()
	}
	if err == nil {
		err = im.open(ctx)
	}
	if err != nil {
		return result, fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	for shard := range im.states {
		if !im.isLoaded(shard) {
			return result, fmt.Errorf("shard %d has lost all of the import to a force or a restore; create the network afresh", shard)
		}
	}
	return result, nil
}

func (im *Import) check(ctx context.Context) error {
	im.plan, im.states = newPlan(im.Map), make([]*wire.Imported, len(im.Map.Shards))
	names := newRepeats()
	err := im.file.eachLine(ctx, func(l *line) error {
		if l.number%1024 == 0 {
			im.Progress("bytes checked", uint64(l.offset), uint64(im.file.size))
		}
		err := im.plan.add(l)
		if err == nil && l.isMessage() {
			c := im.plan.channels[l.Channel]
			names.add(l, c.idAt(len(c.messages)-1).Seq())
		}
		return err
	})
	if err == nil {
		err = names.check(ctx, im.file, im.plan)
	}
	if err != nil {
		return err
	}
	im.digest = im.file.digest("")
	return im.plan.finish()
}

// everywhere takes a step without records in the chosen shards, and notes their states.
func (im *Import) everywhere(ctx context.Context, step wire.ImportStep, chosen func(shard int) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for shard, state := range im.states {
		if !chosen(shard) {
			continue
		}
		order := &wire.Import{Shard: uint32(shard), Step: step, File: im.digest}
		if step == wire.ImportStep_IMPORT_STEP_OPEN {
			order.File, order.After = state.File, state.Records
		}
		group.Go(func() (err error) {
			im.states[shard], err = im.Ask(ctx, order)
			return err
		})
	}
	return group.Wait()
}

func (im *Import) any(holds func(shard int) bool) bool {
	for shard := range im.states {
		if holds(shard) {
			return true
		}
	}
	return false
}

func (im *Import) hasBegun(shard int) bool { return bytes.Equal(im.states[shard].File, im.digest) }

func (im *Import) isLoaded(shard int) bool {
	return im.hasBegun(shard) && im.states[shard].Records == im.plan.records[shard]
}

// close looks twice for other messages, since one can be saved until its shard has closed.
func (im *Import) close(ctx context.Context) error {
	if !im.any(func(shard int) bool { return !im.isLoaded(shard) }) {
		return nil
	}
	refusal := im.refusal()
	if refusal == nil {
		if err := im.everywhere(ctx, wire.ImportStep_IMPORT_STEP_CLOSE, func(shard int) bool { return !im.hasBegun(shard) }); err != nil {
			return fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
		refusal = im.refusal()
	}
	if refusal == nil {
		return nil
	}
	hasRecords := slices.ContainsFunc(im.states, func(state *wire.Imported) bool { return state.Records > 0 })
	if !hasRecords && slices.ContainsFunc(im.states, func(state *wire.Imported) bool { return state.HasSaved }) {
		// The network is in use, and no import can ever finish there.
		refusal = errors.Join(refusal, im.open(ctx))
	}
	return fmt.Errorf("nothing was imported: %w", refusal)
}

func (im *Import) refusal() (refusal error) {
	for shard, state := range im.states {
		begun, latest := im.hasBegun(shard), im.plan.latest[shard]
		switch {
		case !begun && state.Records > 0 && state.Closed:
			return errors.New("the network has a part of another file; finish that import, or create the network afresh")
		case state.HasSaved && (!begun || state.Records == 0):
			return fmt.Errorf("shard %d has saved other messages, and an import needs a network that has saved nothing", shard)
		case state.Epoch > 0 && !begun || begun && !state.Closed && !im.isLoaded(shard):
			refusal = fmt.Errorf("shard %d has been forced, or has given this import up; create the network afresh", shard)
		case latest.stamp.UnixMilli() >= state.TimeMs:
			now := time.UnixMilli(state.TimeMs).UTC().Format(time.RFC3339)
			refusal = cmp.Or(refusal, latest.errorf("its time is in the future: the network's clocks say %s", now))
		}
	}
	return cmp.Or(refusal, im.expiringEarly())
}

// cutoffSlack allows for a cutoff that has moved since its shard told the time.
const cutoffSlack = time.Minute

// expiringEarly finds a message that the map would keep, and its shard would not. A cutoff stays when its retention is raised or lifted.
func (im *Import) expiringEarly() error {
	for _, c := range im.plan.ordered {
		state, keptFrom := im.states[c.shard], int64(0)
		if seconds := im.Map.RetentionOf(c.name); seconds > 0 {
			keptFrom = state.TimeMs + cutoffSlack.Milliseconds() - min(seconds, state.TimeMs/1000)*1000
		}
		cutoff := expiry.Of(state.Cutoff, state.OwnCutoffs).In(c.name)
		first := slices.IndexFunc(c.messages, func(m message) bool { return m.stamp.UnixMilli() >= keptFrom })
		if first >= 0 && c.messages[first].stamp < cutoff {
			return fmt.Errorf("the network has run with an earlier retention, which would still remove the messages of channel %q from before %s; create the network afresh",
				c.name, cutoff.Time().UTC().Format(time.RFC3339))
		}
	}
	return nil
}

func (im *Import) open(ctx context.Context) error {
	isClosed := func(shard int) bool { return im.states[shard].Closed }
	if err := im.everywhere(ctx, wire.ImportStep_IMPORT_STEP_OPEN, isClosed); err != nil {
		return err
	}
	if im.any(isClosed) {
		return errors.New("a shard has not opened")
	}
	return nil
}
