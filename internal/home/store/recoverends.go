package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/chain"
)

// A copy that has lost a channel's head shows no hole for the messages at its ends, or for the whole channel.
// So a recovery asks every source what it has outside the copy's channels, up to the time that the copy had reached.

// recoverFromAll completes a reconciled shard from each of its own folders, and from the other seats.
func (s *Shard) recoverFromAll(ctx context.Context, r *reconciliation, found *remains, from sources) (_ *reconciliation, err error) {
	var all []Fetch
	byFolder := s.store.folder.byFolder(from.paths)
	for _, dir := range slices.Sorted(maps.Keys(byFolder)) {
		all = append(all, s.lenderOf(ctx, byFolder[dir]))
	}
	all = append(all, from.lenders...)
	if from.lineage, err = s.lineageOf(r, all); err != nil {
		return nil, err
	}
	for _, source := range all {
		k, err := r.kinshipOf(source, from.lineage)
		if err == nil && !k.forked {
			from.kin, err = append(from.kin, source), r.borrowOutside(source, k.more, from.lineage)
		}
		if err != nil {
			return nil, err
		}
	}
	r, err = r.again(ctx)
	for _, extend := range []func() error{
		func() error { return r.borrowHeads(from) },
		func() error { return r.gleanOutside(ctx, found, from) },
		func() error { return r.findLostStarts(ctx, found, from) },
		func() error { return r.findUnexpiredStretches(from) },
	} {
		if err == nil {
			err = extend()
		}
		if err == nil {
			r, err = r.again(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	return s.recoverHoles(ctx, r, found, from)
}

// again reconciles a shard that has grown. It takes back the guesses at where the headless channels begin.
func (r *reconciliation) again(ctx context.Context) (*reconciliation, error) {
	if !r.extended {
		return r, nil
	}
	err := r.repair(func(batch *pebble.Batch) error {
		for name, first := range r.earlier {
			c := r.channels[name]
			c.gone = r.guessGone(first)
			r.putChannel(batch, name, c.channel)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	next, err := r.reconcile(ctx, r.blanked)
	if err != nil {
		return nil, err
	}
	for name, c := range r.channels {
		next.channels[name].headless = c.headless
	}
	return next, nil
}

// putOutside stores a record that isOutside.
func (r *reconciliation) putOutside(name string, hash chain.Hash, record chain.Record) error {
	id := record.ID()
	if first, has := r.earlier[name]; r.channels[name] != nil && id.Seq() <= r.channels[name].gone.ID.Seq() && (!has || id.Seq() < first.Seq()) {
		r.earlier[name] = id
	}
	r.extended = true
	return r.store.db.Set(r.keyOf(name, id), slices.Concat(hash[:], record), pebble.NoSync)
}

func (r *reconciliation) borrowOutside(source Fetch, during stampRange, l lineage) error {
	if during == (stampRange{}) {
		return nil
	}
	take := func(key, value []byte) error {
		_, name, _, _ := parseRecordKey(key)
		record, mark, _ := decodeRecord(value)
		if !l.has(name, mark.ID) || !bytes.Equal(key, r.keyOf(name, mark.ID)) || !r.isOutside(name, mark.ID) {
			return nil
		}
		// A message that has been deleted or given up stays so, whatever an older source has.
		had, err := r.store.get(r.store.db, key)
		if other, _, _ := decodeRecord(had); err != nil || other != nil && (other.Erased() || other.Lost()) {
			return err
		}
		return r.putOutside(name, mark.Hash, record)
	}
	posts, writes := r.spansDuring(during)
	return cmp.Or(borrowPairs(source, posts, take), borrowPairs(source, writes, take))
}

// borrowHeads makes holes of the last messages whose records no source has.
func (r *reconciliation) borrowHeads(from sources) (err error) {
	moved := map[string]bool{}
	for i := 0; err == nil && i < len(from.kin); i++ {
		err = r.borrowKind(from.kin[i], kindChannel, func(key, value []byte) error {
			name := string(key[prefixBytes:])
			theirs, _ := decodeChannel(value)
			c := r.channels[name]
			// The head that a headless channel has anyway brings its count of posts.
			if !from.lineage.has(name, theirs.head.ID) || c != nil && !follows(theirs.head.ID, c.head.ID) && (!c.headless || theirs.head != c.head) {
				return nil
			} else if c == nil {
				c = &reconciled{channel: channel{gone: theirs.gone, epochEnds: theirs.epochEnds}}
			}
			c.moveHead(theirs.head, theirs.tally)
			r.channels[name], moved[name], r.extended = c, true, true
			return nil
		})
	}
	return cmp.Or(err, r.repair(func(batch *pebble.Batch) error {
		for name := range moved {
			r.putChannel(batch, name, r.channels[name].channel)
		}
		return nil
	}))
}

// gleanOutside makes the records again of which only a logged send and a send key are left.
func (r *reconciliation) gleanOutside(ctx context.Context, found *remains, from sources) (err error) {
	var whole []Hole
	named, loggedMs := map[string]bool{}, map[int64]bool{}
	for i := 0; err == nil && i < len(from.kin); i++ {
		err = r.borrowKind(from.kin[i], kindLog, func(_, value []byte) error {
			logged, sends := sendsOfEntry(value)
			for name := range sends {
				if c := r.channels[name]; logged >= from.lineage.through || c != nil && !c.headless && logged < c.head.ID.Stamp() {
					continue
				}
				if loggedMs[logged.UnixMilli()], name = true, strings.Clone(name); !named[name] {
					whole, named[name] = append(whole, Hole{leg{name, 0, 1, math.MaxUint64}}), true
				}
			}
			return nil
		})
	}
	if err != nil || len(whole) == 0 {
		return err
	}
	keys, err := r.recoverSendKeys(ctx, found, from, func(id chain.ID) bool {
		return loggedMs[id.Stamp().UnixMilli()] || loggedMs[id.Stamp().UnixMilli()-1]
	})
	g := r.newGleaning(whole, keys.idsOf)
	err = cmp.Or(err, g.borrowLogs(from.kin))
	for at, record := range g.found {
		if err == nil && g.sure[at] && from.lineage.has(at.channel, record.ID()) && r.isOutside(at.channel, record.ID()) {
			err = r.putOutside(at.channel, chain.Hash{}, record)
		}
	}
	return err
}

// findLostStarts makes holes of the first messages of headless channels that a send key shows not to have expired.
// A key does not name its channel, so an expired message can pass for lost if another channel has lost one of that seq.
func (r *reconciliation) findLostStarts(ctx context.Context, found *remains, from sources) error {
	var highest uint64
	var latest chain.Stamp
	for _, c := range r.channels {
		if c.headless {
			highest, latest = max(highest, c.gone.ID.Seq()), max(latest, c.gone.ID.Stamp())
		}
	}
	if highest == 0 {
		return nil
	}
	wanted := func(id chain.ID) bool { return id.Seq() <= highest && id.Stamp() <= latest && from.lineage.has("", id) }
	keys, err := r.recoverSendKeys(ctx, found, from, wanted)
	unmatched := map[chain.ID]bool{}
	for _, ids := range keys {
		for raw := range slices.Chunk(ids, idBytes) {
			if id := chain.IDFromBytes(raw); wanted(id) {
				unmatched[id] = true
			}
		}
	}
	err = cmp.Or(err, r.eachRecord(ctx, func(_ string, record chain.Record) error {
		delete(unmatched, record.ID())
		return nil
	}))
	bySeq := map[uint64][]chain.ID{}
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(unmatched), chain.ID.Compare)) {
		bySeq[id.Seq()] = append(bySeq[id.Seq()], id)
	}
	for name, c := range r.channels {
		for seq, through := c.gone.ID.Seq(), c.gone.ID.Stamp(); c.headless; seq-- {
			at := slices.IndexFunc(bySeq[seq], func(id chain.ID) bool { return id.Stamp() <= through })
			if at < 0 {
				break
			}
			r.earlier[name], r.extended, through = bySeq[seq][at], true, bySeq[seq][at].Stamp()-1
		}
	}
	return err
}

// findUnexpiredStretches makes holes of the first messages of headless channels that lay in a later period than the cutoff.
func (r *reconciliation) findUnexpiredStretches(from sources) (err error) {
	anyHeadless := slices.ContainsFunc(slices.Collect(maps.Values(r.channels)), func(c *reconciled) bool { return c.headless })
	for i := 0; anyHeadless && r.copyProgress.Index > 0 && err == nil && i < len(from.kin); i++ {
		err = r.borrowKind(from.kin[i], kindStretch, func(key, value []byte) error {
			if len(key) <= prefixBytes+1+periodBytes || len(value) != 8 {
				return nil
			}
			name, p := string(key[prefixBytes+1:len(key)-periodBytes]), period(binary.BigEndian.Uint32(key[len(key)-periodBytes:]))
			c, first := r.channels[name], binary.BigEndian.Uint64(value)
			if c == nil || !c.headless || first > c.gone.ID.Seq() || p.start() > c.gone.ID.Stamp() || p.start() < neededFrom(name, r.copyProgress) {
				return nil
			}
			if had, has := r.earlier[name]; !has || first < had.Seq() {
				r.earlier[name], r.extended = chain.NewID(p.start(), r.number, c.gone.ID.Epoch(), first), true
			}
			return nil
		})
	}
	return err
}
