package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Commits are what a bridge knows of the entries that a shard has committed.
type Commits struct {
	// Epoch is the map's. The earlier ones have ended.
	Epoch uint32
	// Witnessed is the last entry that the bridge's seat is known to have applied.
	Witnessed replica.Witnessed
	Terms     []marks.Mark
}

// mayHaveCommitted is false only if the witness or a mark shows the entry to have been replaced. A follower hears of a
// commit after the ack, and a power cut sets the witness back.
func (c Commits) mayHaveCommitted(e stranded.Entry) bool {
	otherWitnessed := e.Applied.Epoch == c.Witnessed.Epoch && e.Index == c.Witnessed.Index && e.Term < c.Witnessed.Term
	return !otherWitnessed && !e.IsReplaced(c.Terms)
}

// IdleCopy reads the posts of a shard's data to which nothing is being applied.
type IdleCopy struct {
	shard   *Shard
	commits Commits
	// HoldsHeads, if set, says of each mark whether a holder has its head, and can read all that leads there.
	HoldsHeads func([]*savepb.Mark) ([]bool, error)
}

// IdleCopy returns that of a shard.
func (s *Store) IdleCopy(number uint32, commits Commits) IdleCopy {
	return IdleCopy{shard: s.shard(number), commits: commits}
}

// EachPost visits every record, staged ones too, and every logged post that has not been applied. It fails if it cannot read them all.
// It first adds the deletions in the log of an ended epoch to the shard's set.
func (c IdleCopy) EachPost(ctx context.Context, visit func(stranded.Post) error) error {
	s := c.shard
	own, err := s.copyIn(s.store.db)
	held, heldErr := s.store.Copy(s.number)
	if err = cmp.Or(err, heldErr, Deletions{s}.AddLogged(c.commits.Epoch)); err != nil {
		return err
	} else if held != own {
		return errors.New("the copy is still in its spare")
	}
	if err := c.eachRecord(ctx, visit); err != nil {
		return err
	}
	logged, err := c.loggedPosts()
	for i := 0; err == nil && i < len(logged); i++ {
		err = visit(logged[i])
	}
	return err
}

func (c IdleCopy) eachRecord(ctx context.Context, visit func(stranded.Post) error) error {
	unsettled, err := c.unsettledChannels()
	if err != nil || c.HoldsHeads != nil && len(unsettled) == 0 {
		return err
	}
	if err := c.checkWhole(); err != nil {
		return err
	}
	epoch, _, err := c.shard.store.Holds(c.shard.number)
	if err != nil {
		return err
	}
	first, _ := c.shard.bounds(kindRecord)
	err = c.shard.eachRecordFrom(ctx, first, func(channel string, record chain.Record) error {
		if !stranded.HasContent(record) || c.HoldsHeads != nil && !unsettled[channel] {
			return nil
		}
		return visit(stranded.Post{Channel: channel, Record: record, Standing: stranded.Saved, ServedIn: epoch})
	})
	return cmp.Or(err, c.checkWhole())
}

// checkWhole fails while a table of records is damaged, since a reading passes over that.
func (c IdleCopy) checkWhole() error {
	rots, err := c.shard.Rots()
	if slices.ContainsFunc(rots, Rot.HasRecords) {
		return ErrRotten
	}
	return err
}

// unsettledChannels are those with staged records, or with a head that the holder lacks.
func (c IdleCopy) unsettledChannels() (map[string]bool, error) {
	if c.HoldsHeads == nil {
		return nil, nil
	}
	unsettled := map[string]bool{}
	var page []*savepb.Mark
	ask := func() error {
		if len(page) == 0 {
			return nil
		}
		held, err := c.HoldsHeads(page)
		for i := range held {
			if !held[i] {
				unsettled[page[i].Channel] = true
			}
		}
		page = nil
		return err
	}
	err := c.shard.eachChannel(c.shard.store.db, func(name string, state channel) error {
		if !state.staged.ID.IsZero() {
			unsettled[name] = true
		} else if page = append(page, channel{head: state.head}.mark(name)); len(page) == MarksPerPage {
			return ask()
		}
		return nil
	})
	return unsettled, cmp.Or(err, ask())
}

// HasHead reports whether the seat has the record that a mark's head names. Its hash covers all that came before it.
func (s *Shard) HasHead(mark *savepb.Mark) (bool, error) {
	theirs, err := parseMark(mark)
	if err != nil {
		return false, err
	}
	return s.hasRecord(mark.Channel, theirs.head)
}

// loggedPosts returns as due those that the log of an ended epoch would save, and then every one as doubtful.
func (c IdleCopy) loggedPosts() ([]stranded.Post, error) {
	s := c.shard
	s.changing.Lock()
	defer s.changing.Unlock()
	var progress savepb.Progress
	epoch, _, err := s.store.Holds(s.number)
	if err = cmp.Or(err, s.read(s.store.db, kindProgress, &progress)); err != nil {
		return nil, err
	}
	var doubtful []stranded.Post
	var entries []*raftpb.Entry
	applied, saves := marks.Of(epoch, &progress), epoch < c.commits.Epoch
	err = s.store.scan(s.store.db, s.logKey(progress.Index+1), s.logKey(math.MaxUint64), func(key, value []byte) (bool, error) {
		value = slices.Clone(value)
		at := stranded.Entry{Applied: applied, Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key[prefixBytes:])}
		if saves = saves && c.commits.mayHaveCommitted(at); saves {
			entries = append(entries, &raftpb.Entry{Term: &at.Term, Index: &at.Index, Data: value[8:]})
		}
		doubtful = append(doubtful, doubtfulPostsIn(s.number, value)...)
		return true, nil
	})
	if err != nil || len(entries) == 0 {
		return doubtful, err
	}
	changes, err := apply.Entries(readable{s}, s.number, epoch, &progress, entries)
	if err != nil {
		return nil, err
	}
	return append(savedBy(entries, applied, changes), doubtful...), nil
}

// savedBy returns the posts that applying some entries has saved.
func savedBy(entries []*raftpb.Entry, applied marks.Mark, changes *apply.Changes) (posts []stranded.Post) {
	entryOf := map[chain.ID]stranded.Entry{}
	// A repeat has the ID of its first send.
	for _, entry := range slices.Backward(entries) {
		for _, outcome := range changes.Outcomes[entry.GetIndex()] {
			entryOf[outcome.ID] = stranded.Entry{Applied: applied, Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
	}
	for _, added := range changes.Runs {
		for seq := added.Run.After() + 1; seq <= added.Run.Through(); seq++ {
			if record := added.Run.Record(seq); stranded.HasContent(record) {
				posts = append(posts, stranded.Post{Channel: added.Channel, Record: record, Standing: stranded.Logged, Entry: entryOf[record.ID()]})
			}
		}
	}
	return posts
}

// doubtfulPostsIn takes a stored entry. Its posts get stamps that keep their order.
func doubtfulPostsIn(shard uint32, value []byte) (posts []stranded.Post) {
	stamp, sends := sendsOfEntry(value)
	for channel, record := range sends {
		if stamp++; stranded.HasContent(record) {
			record = chain.AppendWithID(nil, record, chain.NewID(stamp, shard, 0, 0))
			posts = append(posts, stranded.Post{Channel: channel, Record: record, Standing: stranded.Doubtful})
		}
	}
	return posts
}
