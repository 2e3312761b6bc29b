package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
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

	keeping sync.Mutex
	keptMap string
}

type followedCopy struct {
	*Follower
	disk *store.Shard
	// index is how far the copy goes, or 0 while there is none.
	index uint64
	// held is whether the last round brought the deletions and could not advance the copy.
	held bool
	// lends is whether the seat answers questions about values, and askAt when the next are due.
	lends bool
	askAt time.Time
	// trimsSound is set once the seat has found no current value among those that the copy has trimmed.
	trimsSound bool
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
		f.copies = append(f.copies, &followedCopy{Follower: f, disk: disk, index: saved.Progress.Index})
	}
	return f, nil
}

// Close comes after every other call has returned.
func (f *Follower) Close() error { return f.store.Close() }

// Follow copies a shard from the bridge at the other end of a link, until that fails. After each round it calls level
// with a time, and has then synced all that the shard had acknowledged before it. Each shard takes one call at a time.
func (f *Follower) Follow(ctx context.Context, l *link.Link, shard uint32, level func(asOf time.Time)) error {
	c, st := f.copies[shard], stream{link: l, until: ctx, of: shard, ahead: f.config.News}
	// The seat would not wait for this.
	if err := c.disk.IndexAll(ctx); err != nil {
		c.config.Logger.Warn("the backup cannot check its values of state yet", "shard", shard, "error", err)
	}
	record, err := c.greet(st)
	if err != nil {
		return err
	}
	// The deletions must come even if this fails.
	obstacle := c.enterEpoch(ctx, record)
	c.lends = c.lends && obstacle == nil
	for err = st.sendMarks(c.disk); err == nil; err = ctx.Err() {
		began := time.Now()
		if err := c.mendValues(st); err != nil {
			return err
		}
		cutoff, err := c.takeDeletions(st)
		if err != nil {
			return err
		}
		if err = cmp.Or(obstacle, c.aboutSpare(c.store.PurgeSpare(ctx, shard, cutoff))); err == nil {
			err = c.takeSnapshot(st, record)
		}
		if err != nil {
			l.Close()
			return errors.Join(err, c.hold(ctx, cutoff, began))
		}
		c.held = false
		level(began)
		restAfterRound(ctx, began)
	}
	return err
}

// Holds reports whether the folder has a copy of a shard, or has begun one.
func (f *Follower) Holds(shard uint32) (bool, error) {
	if _, held, err := f.store.Holds(shard); held || err != nil {
		return held, err
	}
	return f.store.HasRecords(shard)
}

func restAfterRound(ctx context.Context, began time.Time) {
	rest(ctx, min(max(roundRests*time.Since(began), leastRoundRest), mostRoundRest))
}

// hold follows a round that failed. One such is usually a bridge's fault, and the next bridge is asked at once.
// After more the copy may stand still for long, so its deleted and expired messages are erased where they lie.
func (c *followedCopy) hold(ctx context.Context, cutoff expiry.Cutoff, began time.Time) error {
	if !c.held {
		c.held = true
		return nil
	}
	defer restAfterRound(ctx, began)
	return c.disk.EraseInHeldCopy(ctx, cutoff)
}

func (c *followedCopy) aboutSpare(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("it keeps its copy from before a force: %w: restore from it, or stop it and delete %s to give that copy up", err, c.disk.SpareFolder())
}

func (c *followedCopy) greet(st stream) (*savepb.SeatRecord, error) {
	// A bridge that refuses the link may have closed it already, and the read then says why.
	_ = st.send(&savepb.Packet{Kind: &savepb.Packet_Inquiry{Inquiry: true}, ReleaseLevel: feature.Level})
	answer, err := st.receive()
	if err != nil {
		return nil, err
	}
	record, epoch := answer.GetRecollection().GetSeatRecord(), c.config.Map().Shards[st.of].Epoch
	if record == nil || record.Epoch != epoch || epoch < c.disk.Epoch() {
		return nil, fmt.Errorf("it is in epoch %d, the map has epoch %d, and the copy epoch %d", record.GetEpoch(), epoch, c.disk.Epoch())
	}
	c.lends, c.askAt, c.trimsSound = answer.ReleaseLevel >= feature.Loans, time.Time{}, c.index == 0
	return record, nil
}

// mendValues fails only if the link does. The copy is still worth advancing while it lacks a value.
func (c *followedCopy) mendValues(st stream) (broken error) {
	if !c.lends || time.Now().Before(c.askAt) {
		return nil
	}
	ask := func(question *savepb.Loan) (*savepb.Loan, error) {
		var answer *savepb.Loan
		if broken == nil {
			answer, broken = st.askForLoan(c.disk.Epoch(), question)
		}
		return answer, broken
	}
	found, err := mendAllValues(st.until, c.disk, func(wanted []store.Post) []store.OldValue {
		answer, _ := ask(&savepb.Loan{Wanted: encodePlaces(wanted)})
		return decodeValues(answer.GetValues())
	})
	if !c.trimsSound {
		c.trimsSound = true
		// The seat has the leader save again what this copy has wrongly trimmed.
		err = cmp.Or(err, eachPageOfTrims(c.disk, func(trims []store.Post) error {
			answer, err := ask(&savepb.Loan{Trims: encodePlaces(trims)})
			c.trimsSound = c.trimsSound && len(answer.GetTrims()) == 0
			return err
		}))
	}
	if c.askAt = time.Now().Add(leastRoundRest); broken == nil && (err != nil || found.Lost > 0 || !c.trimsSound) {
		c.config.Logger.Warn("the backup may lack values of state", "shard", st.of, "lost", found.Lost, "first_in", found.FirstIn, "error", err)
		c.askAt = time.Now().Add(borrowRest)
	}
	return broken
}

// enterEpoch keeps the copy from before a force as a spare, which a restore takes back until the new one has all its posts.
func (c *followedCopy) enterEpoch(ctx context.Context, record *savepb.SeatRecord) error {
	if record.Epoch == c.disk.Epoch() {
		return nil
	}
	if c.index > 0 {
		if _, err := c.disk.WriteSpare(ctx); err != nil {
			return fmt.Errorf("the shard has been forced, and the copy from before cannot be put aside: %w", err)
		}
	}
	hard, err := c.hardAt(record, nil)
	if err != nil {
		return err
	}
	_, err = c.disk.Rebuild(&replica.Write{Rebuild: &replica.Rebuild{}, Hard: hard, Sync: true})
	if err == nil {
		c.index = 0
	}
	return err
}

// hardAt leaves ClearedAt at zero, so that a seat which starts from the copy counts as restored.
func (c *followedCopy) hardAt(record *savepb.SeatRecord, at *savepb.Progress) (*savepb.Hard, error) {
	version, err := c.keepMap()
	return &savepb.Hard{
		Epoch: record.Epoch, Version: version, SeatRecord: record, Term: at.GetTerm(), BaseTerm: at.GetTerm(), BaseIndex: at.GetIndex(),
	}, err
}

// keepMap puts the map in the store, so that no restore has the messages without it, and returns its version.
func (f *Follower) keepMap() (version uint64, _ error) {
	f.keeping.Lock()
	defer f.keeping.Unlock()
	m := f.config.Map()
	if m.Signed != f.keptMap {
		if err := f.store.KeepMap(m.Signed); err != nil {
			return 0, err
		}
		f.keptMap = m.Signed
	}
	return m.Version, nil
}

// takeDeletions also returns the seat's cutoff.
func (c *followedCopy) takeDeletions(st stream) (none expiry.Cutoff, _ error) {
	for set := c.store.Deletions(st.of); ; {
		have, err := set.Have(st.link.Remote)
		if err != nil {
			return none, err
		}
		_ = st.send(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: &savepb.Merge{Have: have[:]}}}) // As in greet.
		answer, err := st.receive()
		through := store.PlaceFromBytes(answer.GetMerge().GetThrough())
		if err != nil || through == (store.Place{}) {
			return expiry.Of(answer.GetMerge().GetCutoff(), answer.GetMerge().GetOwnCutoffs()), err
		}
		page, err := apply.DecodeTombstones(answer.GetMerge().Tombstones)
		if err != nil {
			return none, err
		}
		if err := set.Merge(st.link.Remote, page, through); err != nil {
			return none, err
		}
	}
}

func (c *followedCopy) takeSnapshot(st stream, record *savepb.SeatRecord) error {
	marks := c.disk.NewMarkList()
	defer marks.Close()
	manifest, err := st.readManifest(func(packet *savepb.Packet) error {
		if c.config.Folder.Space() == savepb.Space_SPACE_EXHAUSTED {
			return errors.New("the backup's disk is full")
		}
		name, run, err := parseRun(packet.GetRun())
		if err != nil {
			return err
		}
		return c.disk.Stage(record.Epoch, name, run)
	}, marks)
	if err != nil {
		return err
	}
	if err := c.disk.CheckStaged(manifest.Marks); err != nil {
		return err
	}
	if err := c.disk.CheckSpareRedundant(st.until, apply.CutoffOf(manifest.Progress)); err != nil {
		return c.aboutSpare(err)
	}
	hard, err := c.hardAt(record, manifest.Progress)
	if err != nil {
		return err
	}
	if err := c.disk.Advance(manifest, hard); err != nil {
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
	running.Go(func() { cancel(f.keepScrubbing(ctx)) })
	running.Go(func() { cancel(f.keepPurging(ctx)) })
	select {
	case err := <-f.store.Damage():
		cancel(err)
	case <-ctx.Done():
	}
	running.Wait()
	if err := context.Cause(ctx); errors.Is(err, store.ErrDamaged) || errors.Is(err, errUnreadable) {
		return err
	}
	return nil
}

var errUnreadable = errors.New("the backup cannot read its own tables")

// keepScrubbing leaves most of what it finds to show in Rots. Only a shortage in the process says nothing about the disk.
func (f *Follower) keepScrubbing(ctx context.Context) error {
	for pause := scrubDelay; rest(ctx, pause); {
		switch err := cmp.Or(f.store.Scrub(ctx), f.store.ScrubSpares(ctx)); {
		case err == nil || ctx.Err() != nil:
			pause = scrubRest
		case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM):
			f.config.Logger.Warn("checking the tables failed", "error", err)
			pause = scrubDelay
		default:
			return fmt.Errorf("%w: %w", errUnreadable, err)
		}
	}
	return nil
}

func (f *Follower) keepPurging(ctx context.Context) error {
	swept := make([]expiry.Cutoff, len(f.copies))
	pace := purgePace{store: f.store}
	for pause := purgeNotice; rest(ctx, pause); {
		if rots, _ := f.store.Rots(); len(rots) > 0 {
			return fmt.Errorf("%w: a table of shard %d", store.ErrDamaged, rots[0].Shard)
		}
		pace.begin()
		err := cmp.Or(f.sweep(ctx, swept), f.tendState(ctx))
		unfinished, failure := f.purge(ctx)
		if err = cmp.Or(err, failure); err != nil && ctx.Err() == nil {
			f.config.Logger.Warn("deleted text stays on the disk for now", "error", err)
		}
		if pause = purgeNotice; !unfinished {
			pause = max(pace.end(), purgeNotice)
		}
	}
	return nil
}

// sweep takes the cutoff to which each shard has been swept, and moves it.
func (f *Follower) sweep(ctx context.Context, swept []expiry.Cutoff) error {
	for shard, c := range f.copies {
		cutoff := c.disk.Cutoff()
		if cutoff == swept[shard] {
			continue
		}
		done, err := c.disk.Expire(ctx, staleKeysTurn/time.Duration(len(f.copies)))
		for more := true; more && err == nil; {
			more, err = f.store.Deletions(uint32(shard)).Expire(cutoff.All)
		}
		if err != nil {
			return err
		} else if done {
			swept[shard] = cutoff
		}
	}
	return nil
}

func (f *Follower) purge(ctx context.Context) (unfinished bool, _ error) {
	residue, err := f.store.Residue()
	if err == nil && len(residue.Logs) > 0 {
		residue.Turn = purgeTurn
		err = f.store.Purge(ctx, residue)
	}
	return residue.Unfinished, cmp.Or(err, f.store.RetryRemovals())
}
