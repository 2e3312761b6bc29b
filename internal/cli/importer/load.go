package importer

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stepBytes makes a step worth its syncs, and is well within a frame.
const stepBytes = 256 << 10

// lane takes one shard's records to it.
type lane struct {
	// built counts its records so far, and had those that the shard had at the start.
	built, had uint64
	next       *step
	steps      chan *step
}

type step struct {
	*wire.Import
	through uint64
}

// load builds each shard's next step while the last is being saved.
func (im *Import) load(ctx context.Context, table *table) error {
	group, ctx := errgroup.WithContext(ctx)
	lanes, tally := make([]lane, len(im.states)), newTally(im)
	for shard := range lanes {
		lanes[shard] = lane{had: im.states[shard].Records, steps: make(chan *step, 1)}
		group.Go(func() error { return im.send(ctx, lanes[shard].steps, tally) })
	}
	b := &builder{plan: im.plan, file: im.file, table: table, saltSeed: im.file.digest("salts"), take: func(shard uint32, log string, record chain.Record) error {
		l := &lanes[shard]
		if l.built++; l.built <= l.had {
			return nil
		}
		if l.next == nil {
			l.next = &step{Import: &wire.Import{Shard: shard, Step: wire.ImportStep_IMPORT_STEP_LOAD, File: im.digest, After: l.built - 1}}
			l.next.ExpiredDeletions = map[string]uint64{}
		}
		if c := im.plan.channels[log]; c != nil && c.expiredDeletions > 0 && record.ID().Seq() <= c.firstSeq {
			l.next.ExpiredDeletions[log] = c.expiredDeletions
		}
		l.next.Records, l.next.through = chain.AppendNamed(l.next.Records, log, record), l.built
		if len(l.next.Records) >= stepBytes || l.built == im.plan.records[shard] {
			select {
			case l.steps <- l.next:
				l.next = nil
			case <-ctx.Done():
			}
		}
		return context.Cause(ctx)
	}}
	group.Go(func() error {
		err := b.run(ctx)
		for shard := range lanes {
			close(lanes[shard].steps)
		}
		return err
	})
	return group.Wait()
}

// maxRefusals allows for steps whose entries a new leader has replaced.
const maxRefusals = 10

func (im *Import) send(ctx context.Context, steps <-chan *step, tally *tally) error {
	for s := range steps {
		for refusals := 0; im.states[s.Shard].Records < s.through; refusals++ {
			state := im.states[s.Shard]
			if state.Records != s.After || !im.hasBegun(int(s.Shard)) || refusals > maxRefusals {
				return fmt.Errorf("shard %d does not take the records after its first %d", s.Shard, state.Records)
			}
			state, err := im.Ask(ctx, s.Import)
			if err != nil {
				return err
			}
			im.states[s.Shard] = state
		}
		tally.add(s.through - s.After)
	}
	return nil
}

// tally counts the records that the shards have.
type tally struct {
	sync.Mutex
	done, total uint64
	tell        func(stage string, done, total uint64)
}

func newTally(im *Import) *tally {
	t := &tally{tell: im.Progress}
	for shard, state := range im.states {
		t.done, t.total = t.done+state.Records, t.total+im.plan.records[shard]
	}
	return t
}

func (t *tally) add(records uint64) {
	t.Lock()
	defer t.Unlock()
	t.done += records
	t.tell("records saved", t.done, t.total)
}
