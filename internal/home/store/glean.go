package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A copy's send keys still say which ID each message of a hole had. So a logged send makes its record again, and another copy's
// record is known for this one's, even where no hash leads to it. Unless they fill the whole hole, such records have no
// hash to go on from, and they join the chain only when the rest is given up.

// Gleaned has the records that stay when the rest of some holes is given up.
type Gleaned map[slot]chain.Record

// Lacks returns what is left of some holes.
func (g Gleaned) Lacks(holes []Hole) (left []Hole) {
	for _, h := range holes {
		for seq := h.first; seq <= h.through; seq++ {
			switch {
			case g[slot{h.name, seq}] != nil:
			case seq > h.first && g[slot{h.name, seq - 1}] == nil:
				left[len(left)-1].through = seq
			default:
				left = append(left, Hole{leg{h.name, h.period, seq, seq}})
			}
		}
	}
	return left
}

// gleaning looks for the records of some holes.
type gleaning struct {
	*Shard
	wanted holeSet
	idsOf  func(nameKey []byte) ([]byte, error)
	found  Gleaned
	// sure has those that are not a failed attempt under the same send key.
	sure map[slot]bool
	log  logOrder
}

func (s *Shard) newGleaning(holes []Hole, idsOf func(nameKey []byte) ([]byte, error)) *gleaning {
	return &gleaning{s, setOf(holes), idsOf, Gleaned{}, map[slot]bool{}, logOrder{entries: map[logPlace][]loggedSend{}}}
}

// gleanLogs reads the entries that the database, a folder of damaged data or some other seats still have.
func (s *Shard) gleanLogs(ctx context.Context, m *netmap.Map, holes []Hole, lenders []Fetch) (*gleaning, error) {
	paths, _, listErr := s.store.folder.listAsides(m)
	rots, err := s.Rots()
	from, lent := append([]Fetch{s.lenderOf(ctx, paths)}, lenders...), sendKeys{}
	if err = cmp.Or(listErr, err); err == nil && slices.ContainsFunc(rots, func(rot Rot) bool { return rot.Lower[0] == kindName }) {
		seqs := seqsOf(holes)
		lent, err = s.borrowSendKeys(from, func(id chain.ID) bool { return seqs[id.Seq()] && s.reaches(id) })
	}
	if err != nil {
		return nil, err
	}
	history := lineage{epoch: s.epoch, ends: s.progress.Ends, imported: chain.Stamp(s.progress.Import.GetStamp())}
	g := s.newGleaning(holes, func(nameKey []byte) ([]byte, error) {
		if ids, err := s.store.get(s.store.db, nameKey); (ids != nil || err != nil) && !errors.Is(err, ErrRotten) {
			return history.withoutCutOff(ids), err
		}
		return lent.idsOf(nameKey)
	})
	lower, upper := s.bounds(kindLog)
	err = s.store.scan(s.store.db, lower, upper, func(key, value []byte) (bool, error) { return true, cmp.Or(g.takeEntry(key, value), ctx.Err()) })
	return g, cmp.Or(err, g.borrowLogs(from))
}

// sendKeys has IDs, end to end, by the key under which a database keeps them.
type sendKeys map[string][]byte

func (k sendKeys) idsOf(nameKey []byte) ([]byte, error) { return k[string(nameKey)], nil }

func (s *Shard) borrowSendKeys(from []Fetch, wanted func(chain.ID) bool) (keys sendKeys, err error) {
	keys = sendKeys{}
	for i := 0; err == nil && i < len(from); i++ {
		err = s.borrowKind(from[i], kindName, func(key, ids []byte) error {
			for raw := range slices.Chunk(ids, idBytes) {
				if len(raw) == idBytes && wanted(chain.IDFromBytes(raw)) && !bytes.Contains(keys[string(key)], raw) {
					keys[string(key)] = append(keys[string(key)], raw...)
				}
			}
			return nil
		})
	}
	return keys, err
}

func seqsOf(holes []Hole) map[uint64]bool {
	seqs := map[uint64]bool{}
	for _, h := range holes {
		for seq := h.first; seq <= h.through; seq++ {
			seqs[seq] = true
		}
	}
	return seqs
}

// FillFromLogs fills each hole of which the logs have every record, and returns the others.
func (s *Shard) FillFromLogs(ctx context.Context, m *netmap.Map, holes []Hole, lenders ...Fetch) (left []Hole, _ error) {
	if len(holes) == 0 {
		return nil, nil
	}
	g, err := s.gleanLogs(ctx, m, holes, lenders)
	if err != nil {
		return nil, err
	}
	for _, h := range holes {
		hashes, fits, err := g.hashWhole(h)
		if !fits {
			left = append(left, h)
		} else {
			err = s.repair(func(batch *pebble.Batch) error {
				for i, hash := range hashes {
					record := g.found[slot{h.name, h.first + uint64(i)}]
					put(batch, s.keyOf(h.name, record.ID()), hash[:], record)
				}
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return left, nil
}

// Glean collects what the logs, the folders of damaged data and some other seats have of holes that cannot be filled.
func (s *Shard) Glean(ctx context.Context, m *netmap.Map, holes []Hole, lenders ...Fetch) (Gleaned, error) {
	g, logErr := s.gleanLogs(ctx, m, holes, lenders)
	offered, err := s.offersInAsides(ctx, m, holes)
	err = cmp.Or(logErr, err)
	for _, lender := range lenders {
		for i := 0; err == nil && i < len(holes); i++ {
			err = offered.borrow(lender, s.spanOf(holes[i]))
		}
	}
	if err != nil {
		return nil, err
	}
	return g.finish(holes, offered)
}

func (g *gleaning) borrowLogs(from []Fetch) (err error) {
	for i := 0; err == nil && i < len(from); i++ {
		err = g.borrowKind(from[i], kindLog, g.takeEntry)
	}
	return err
}

// sendsOfEntry returns an entry's stamp, and its sends as records without IDs. One that is garbled has none.
func sendsOfEntry(value []byte) (chain.Stamp, iter.Seq2[string, chain.Record]) {
	data := value[min(len(value), 8):]
	var batch savepb.Batch
	_ = batch.UnmarshalVTUnsafe(data)
	return chain.Stamp(batch.Stamp), apply.LoggedRecords(data)
}

// takeEntry gives each send the IDs that its send key has. The attempt that was saved is the one that was logged just before
// the ID's time. Without one, as when a force has postponed the message, the first attempt is the best guess.
func (g *gleaning) takeEntry(key, value []byte) error {
	const millisecond = 1 << 16
	logged, sends := sendsOfEntry(slices.Clone(value))
	g.log.add(logPlace{logged, string(key)}, sends, g.wanted)
	for channel, record := range sends {
		if g.wanted[channel] == nil || blanked(record) {
			continue
		}
		ids, err := g.idsOf(g.nameKey(apply.NameOfRecord(channel, record)))
		if err != nil {
			return err
		}
		for raw := range slices.Chunk(ids, idBytes) {
			id := chain.IDFromBytes(raw)
			at, timely := slot{channel, id.Seq()}, logged < id.Stamp() && id.Stamp() <= logged+millisecond
			switch sure, hasRival := g.sure[at]; {
			case !g.wanted.lacks(at):
			case timely && hasRival:
				g.sure[at] = sure && (record.Erased() || g.found[at].Erased() || bytes.Equal(record.Payload(), g.found[at].Payload()))
			case timely:
				g.found[at], g.sure[at] = chain.AppendWithID(nil, record, id), true
			case g.found[at] == nil:
				g.found[at] = chain.AppendWithID(nil, record, id)
			}
		}
	}
	return nil
}

// finish adds the offers that a send key vouches for, and returns all that may stay.
func (g *gleaning) finish(holes []Hole, offered *offers) (_ Gleaned, err error) {
	for at := range offered.values {
		record, _ := offered.find(at, func(record chain.Record, mark apply.Mark) bool {
			ids, failure := g.idsOf(g.nameKey(apply.NameOfRecord(at.channel, record)))
			err = cmp.Or(err, failure)
			return !blanked(record) && hasID(ids, func(id chain.ID) bool { return id == mark.ID })
		})
		if record != nil {
			g.found[at], g.sure[at] = record, true
		}
	}
	for _, h := range holes {
		err = cmp.Or(err, g.weed(h))
	}
	return g.found, err
}

// weed goes by the hashes if it has all of a hole. Otherwise it keeps the sure records whose IDs are in order.
func (g *gleaning) weed(h Hole) error {
	hashes, fits, err := g.hashWhole(h)
	if fits || err != nil {
		return err
	}
	// Either is zero if it lies in the next hole, and hashWhole has returned any other error.
	last, _ := g.markAt(h.name, h.first-1)
	next, end, _ := g.following(h)
	// No hash leads to a post that a purge has blanked.
	disproved := hashes != nil && (next == nil || !next.WasBlanked())
	for seq := h.first; seq <= h.through; seq++ {
		disproved = disproved && g.sure[slot{h.name, seq}]
	}
	for seq := h.first; seq <= h.through; seq++ {
		at := slot{h.name, seq}
		if g.sure[at] && !disproved {
			id := g.found[at].ID()
			if follows(id, last.ID) && (end.ID.IsZero() || follows(end.ID, id) || next == nil && id == end.ID) {
				last.ID = id
				continue
			}
		}
		delete(g.found, at)
	}
	return nil
}

// hashWhole returns the hashes of a hole's records, and whether they lead to what follows it.
// It returns none if it lacks a record, or cannot read a neighbour. Where the send keys fail, it tries the log's order.
func (g *gleaning) hashWhole(h Hole) (hashes []chain.Hash, fits bool, _ error) {
	last, lastErr := g.markAt(h.name, h.first-1)
	next, nextMark, nextErr := g.following(h)
	for _, err := range []error{lastErr, nextErr} {
		if err != nil && !errors.Is(err, ErrRotten) {
			return nil, false, err
		}
	}
	if errors.Is(cmp.Or(lastErr, nextErr), ErrRotten) {
		return nil, false, nil
	}
	hashes, end := g.found.hash(h, last)
	if hashes != nil && leadsTo(end, next, nextMark) {
		return hashes, true, nil
	}
	for _, guessed := range []Gleaned{g.withFirstIDs(h), g.log.guess(h, last.ID, nextMark.ID)} {
		if hashes, end := guessed.hash(h, last); hashes != nil && leadsTo(end, next, nextMark) {
			maps.Copy(g.found, guessed)
			return hashes, true, nil
		}
	}
	return hashes, false, nil
}

// withFirstIDs returns what has been found of a hole, as it is if the force that postponed its posts gave them first IDs.
func (g *gleaning) withFirstIDs(h Hole) Gleaned {
	// Without these two, the guess only fails.
	var progress savepb.Progress
	_ = g.read(g.store.db, kindProgress, &progress)
	postponed, _ := g.readPostponements(g.store.db)
	guessed := Gleaned{}
	for seq := h.first; seq <= h.through; seq++ {
		at := slot{h.name, seq}
		record := g.found[at]
		if record != nil && record.Kind() == wire.Kind_KIND_POST && postponed.loggedAt(record.ID().Stamp()) != record.ID().Stamp() {
			record = chain.Record(chain.AppendWithID(nil, record, asLogged(record.ID(), progress.Ends, postponed))).Displace(record.ID())
		}
		guessed[at] = record
	}
	return guessed
}

// hash goes through a hole from the mark before it. It returns no hashes if it lacks a record.
func (g Gleaned) hash(h Hole, last apply.Mark) (hashes []chain.Hash, end apply.Mark) {
	for seq := h.first; seq <= h.through; seq++ {
		record := g[slot{h.name, seq}]
		if record == nil {
			return nil, end
		}
		last = apply.Mark{ID: record.ID(), Hash: record.Extend(last.Hash)}
		hashes = append(hashes, last.Hash)
	}
	return hashes, last
}
