package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A round has the seat look through all its channels, so it is followed by roundRests times as long a rest, within these bounds.
const (
	roundRests                    = 10
	leastRoundRest, mostRoundRest = time.Second, 5 * time.Second
)

// FollowerConfig is what a Follower needs.
type FollowerConfig struct {
	// Folder is from store.LockFollowing.
	Folder *store.Folder
	// Map returns the newest, which is already durable.
	Map func() *netmap.Map
	// News hears the frames that are not the group's.
	News   Ahead
	Logger *slog.Logger
}

// Follower keeps copies of shards in which it has no seat. Like a learner it has no log, and nothing rests on what it has.
type Follower struct {
	config FollowerConfig
	store  *store.Store
	copies []*followedCopy
}

type followedCopy struct {
	*Follower
	disk *store.Shard
	// index is how far the copy goes, or 0 while there is none.
	index uint64
}

// OpenFollower opens the folder's store.
func OpenFollower(config FollowerConfig) (*Follower, error) {
	m := config.Map()
	opened, err := config.Folder.Open(m, config.Logger)
	if err != nil {
		return nil, err
	}
	f := &Follower{config: config, store: opened}
	for shard := range uint32(len(m.Shards)) {
		disk, saved, err := opened.Load(shard)
		if err != nil {
			return nil, errors.Join(err, opened.Close())
		}
		f.copies = append(f.copies, &followedCopy{f, disk, saved.Progress.Index})
	}
	return f, nil
}

// Close comes after every other call has returned.
func (f *Follower) Close() error { return f.store.Close() }

// Follow copies a shard from the bridge at the other end of a link, until that fails. After each round it calls level
// with a time, and has then synced all that the shard had acknowledged before it. Each shard takes one call at a time.
func (f *Follower) Follow(ctx context.Context, l *link.Link, shard uint32, level func(asOf time.Time)) error {
	c, st := f.copies[shard], stream{link: l, until: ctx, of: shard, ahead: f.config.News}
	record, err := c.greet(st)
	for err == nil {
		began := time.Now()
		if err = c.takeDeletions(st); err == nil {
			err = c.takeSnapshot(st, record)
		}
		if err == nil {
			level(began)
			rest(ctx, min(max(roundRests*time.Since(began), leastRoundRest), mostRoundRest))
			err = ctx.Err()
		}
	}
	return err
}

func (c *followedCopy) greet(st stream) (*savepb.SeatRecord, error) {
	// A bridge that refuses the link may have closed it already, and the read then says why.
	_ = st.send(&savepb.Packet{Kind: &savepb.Packet_Inquiry{Inquiry: true}})
	answer, err := st.receive()
	if err != nil {
		return nil, err
	}
	record, epoch := answer.GetRecollection().GetSeatRecord(), c.config.Map().Shards[st.of].Epoch
	if record == nil || record.Epoch != epoch || epoch < c.disk.Epoch() {
		return nil, fmt.Errorf("it is in epoch %d, the map has epoch %d, and the copy epoch %d", record.GetEpoch(), epoch, c.disk.Epoch())
	}
	if epoch > c.disk.Epoch() {
		if err := c.enterEpoch(st.until, record); err != nil {
			return nil, fmt.Errorf("the shard has been forced, and the copy from before cannot be put aside: %w", err)
		}
	}
	return record, st.sendMarks(c.disk)
}

// enterEpoch keeps the copy from before a force as a spare, which a restore takes back until the new one is whole.
func (c *followedCopy) enterEpoch(ctx context.Context, record *savepb.SeatRecord) error {
	if c.index > 0 {
		if _, err := c.disk.WriteSpare(ctx); err != nil {
			return err
		}
	}
	_, err := c.disk.Rebuild(&replica.Write{Rebuild: &replica.Rebuild{}, Hard: c.hardAt(record, nil), Sync: true})
	if err == nil {
		c.index = 0
	}
	return err
}

// hardAt leaves ClearedAt at zero, so that a seat which starts from the copy counts as restored.
func (c *followedCopy) hardAt(record *savepb.SeatRecord, at *savepb.Progress) *savepb.Hard {
	return &savepb.Hard{
		Epoch: record.Epoch, Version: c.config.Map().Version, SeatRecord: record, Term: at.GetTerm(), BaseTerm: at.GetTerm(), BaseIndex: at.GetIndex(),
	}
}

func (c *followedCopy) takeDeletions(st stream) error {
	for set := c.store.Deletions(st.of); ; {
		have, err := set.Have(st.link.Remote)
		if err != nil {
			return err
		}
		_ = st.send(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: &savepb.Merge{Have: have[:]}}}) // As in greet.
		answer, err := st.receive()
		through := store.PlaceFromBytes(answer.GetMerge().GetThrough())
		if err != nil || through == (store.Place{}) {
			return err
		}
		page, err := apply.DecodeTombstones(answer.GetMerge().Tombstones)
		if err != nil {
			return err
		}
		if err := set.Merge(st.link.Remote, page, through); err != nil {
			return err
		}
	}
}

func (c *followedCopy) takeSnapshot(st stream, record *savepb.SeatRecord) error {
	manifest, err := st.readTurn(func(packet *savepb.Packet) error {
		if c.config.Folder.Space() == savepb.Space_SPACE_EXHAUSTED {
			return errors.New("the backup's disk is full")
		}
		name, run, err := parseRun(packet.GetRun())
		if err != nil {
			return err
		}
		return c.disk.Stage(record.Epoch, name, run)
	})
	if err != nil {
		return err
	}
	if err := c.disk.CheckStaged(manifest.Marks); err != nil {
		return err
	}
	if err := c.disk.Advance(manifest, c.hardAt(record, manifest.Progress)); err != nil {
		return err
	}
	c.index = manifest.Progress.Index
	return c.disk.DropSpare()
}

// Tend takes deleted and expired text off the disk, and checks the tables, until ctx ends or the store is of no more use.
func (f *Follower) Tend(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var running sync.WaitGroup
	running.Go(func() {
		for pause := scrubDelay; rest(ctx, pause); pause = scrubRest {
			_ = f.store.Scrub(ctx) // What it finds shows in Rots.
		}
	})
	running.Go(func() { cancel(f.keepPurging(ctx)) })
	select {
	case <-f.store.Dead():
		return f.store.Death()
	case err := <-f.store.Damage():
		cancel(err)
	case <-ctx.Done():
	}
	running.Wait()
	if err := context.Cause(ctx); errors.Is(err, store.ErrDamaged) {
		return err
	}
	return nil
}

func (f *Follower) keepPurging(ctx context.Context) error {
	swept := make([]uint64, len(f.copies))
	for pause := purgeNotice; rest(ctx, pause); {
		if rots, _ := f.store.Rots(); len(rots) > 0 {
			return fmt.Errorf("%w: a table of shard %d", store.ErrDamaged, rots[0].Shard)
		}
		began := time.Now()
		if err := cmp.Or(f.sweep(ctx, swept), f.purge(ctx)); err != nil && ctx.Err() == nil {
			f.config.Logger.Warn("deleted text stays on the disk for now", "error", err)
		}
		pause = min(max(purgeRests*time.Since(began), purgeNotice), mostPurgeRest)
	}
	return nil
}

// sweep takes the cutoff to which each shard has been swept, and moves it.
func (f *Follower) sweep(ctx context.Context, swept []uint64) error {
	for shard, c := range f.copies {
		cutoff := c.disk.Cutoff()
		if cutoff == swept[shard] {
			continue
		}
		next, err := c.disk.Sweep("")
		for next != "" && ctx.Err() == nil {
			next, err = c.disk.Sweep(next)
		}
		for more := true; more && err == nil; {
			more, err = f.store.Deletions(uint32(shard)).Expire(chain.Stamp(cutoff))
		}
		if err != nil {
			return err
		}
		swept[shard] = cutoff
	}
	return nil
}

func (f *Follower) purge(ctx context.Context) error {
	residue, err := f.store.Residue()
	if err == nil && len(residue.Logs) > 0 {
		err = f.store.Purge(ctx, residue)
	}
	return cmp.Or(err, f.store.RetryRemovals())
}
