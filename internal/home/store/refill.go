package store

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Refill sends another seat what it lacks. After an error it is spent.
type Refill struct {
	shard *Shard
	send  func(channel string, run chain.Run) error
	// atOnce is how many channels it holds in memory.
	atOnce      int
	theirs      standings
	lastLearned string
	toOutsider  bool
}

// BeginRefill begins one, which must Learn the other seat's marks before it sends.
func (s *Shard) BeginRefill(send func(channel string, run chain.Run) error) *Refill {
	// Each group of channels makes the receiver write a table for every period, so a group is as large as the memory allows.
	const channelBytes = 256
	return s.refillInGroups(max(s.store.folder.Memory.MemTable()/channelBytes, MarksPerPage), send)
}

func (s *Shard) refillInGroups(atOnce int, send func(channel string, run chain.Run) error) *Refill {
	return &Refill{shard: s, send: send, atOnce: atOnce, theirs: standings{scratch{folder: s.store.folder, mostBytes: atOnce * standingBytes / 4}}}
}

// Close frees its scratch file.
func (r *Refill) Close() { r.theirs.close() }

// Learn takes the next of the other seat's marks, which come in the order of their names.
func (r *Refill) Learn(marks []*savepb.Mark) error {
	for _, mark := range marks {
		if mark.Channel <= r.lastLearned || len(mark.Channel) > math.MaxUint8 {
			return errors.New("another seat sent a mark that is misnamed or out of order")
		}
		c, err := parseMark(mark)
		if err == nil {
			err = r.theirs.add(standing{mark.Channel, c.head, c.tally, c.stagedAfter, c.tip().ID.Seq()})
		}
		if err != nil {
			return err
		}
		r.lastLearned = mark.Channel
	}
	return nil
}

// revise lets work go through all channels once. It must add each to theirs again.
func (r *Refill) revise(work func(*pairing) error) error {
	old := r.theirs
	defer old.close()
	r.theirs = standings{scratch{folder: old.folder, mostBytes: old.mostBytes}}
	return work(&pairing{shard: r.shard, theirs: old.read()})
}

// leg is one stretch to send.
type leg struct {
	name           string
	period         period
	first, through uint64
}

// appendLegs adds the stretches with a channel's records after a seq.
func (s *Shard) appendLegs(legs []leg, from moment, name string, c channel, after uint64) ([]leg, error) {
	head, next := c.head.ID.Seq(), max(after, c.gone.ID.Seq())+1
	if next > head {
		return legs, nil
	}
	err := s.eachStretchFrom(from, name, next, func(st stretch, end uint64) bool {
		if st.first < end {
			legs = append(legs, leg{name, st.period, st.first, min(end-1, head)})
		}
		return end <= head
	})
	return legs, err
}

// allLegs lists the shard's stretches in the order of their keys.
func (s *Shard) allLegs(from moment) (legs []leg, err error) {
	err = s.eachChannel(from, func(name string, c channel) (err error) {
		legs, err = s.appendLegs(legs, from, name, c, 0)
		return err
	})
	slices.SortFunc(legs, compareLegs)
	return legs, err
}

// compareLegs gives the order of their keys.
func compareLegs(a, b leg) int {
	return cmp.Or(cmp.Compare(a.period.in(a.name), b.period.in(b.name)), len(a.name)-len(b.name), cmp.Compare(a.name, b.name))
}

// glance runs a read on a moment of the shard.
type glance func(read func(moment) error) error

// sendLacking sends a group of channels at a time, each in the order of its keys, so that both disks work from one end to the other.
func (r *Refill) sendLacking(look glance) error {
	return r.revise(func(channels *pairing) (err error) {
		var group []standing
		var legs []leg
		for more := true; more && err == nil; group, legs = group[:0], legs[:0] {
			err = look(func(now moment) (err error) {
				more, err = channels.advance(now, r.atOnce, func(st standing, c channel) (err error) {
					// What is staged counts only if no record that is kept here is missing before it.
					if st.stagedAfter > max(st.head.ID.Seq(), c.gone.ID.Seq()) {
						st.stagedAfter, st.tip = 0, st.head.ID.Seq()
					}
					group = append(group, st)
					legs, err = r.shard.appendLegs(legs, now, st.name, c, st.tip)
					return err
				})
				return err
			})
			slices.SortFunc(legs, compareLegs)
			for i := 0; i < len(legs) && err == nil; i++ {
				at, _ := slices.BinarySearchFunc(group, legs[i].name, func(st standing, name string) int { return cmp.Compare(st.name, name) })
				err = r.follow(look, legs[i], &group[at])
			}
			for i := 0; i < len(group) && err == nil; i++ {
				err = r.theirs.add(group[i])
			}
		}
		return err
	})
}

// follow sends a leg page by page, or what retention leaves of it.
func (r *Refill) follow(look glance, l leg, st *standing) error {
	for st.tip < l.through {
		var run chain.Run
		err := look(func(now moment) error {
			c, err := r.shard.channel(now, l.name)
			if after := max(st.tip, c.gone.ID.Seq()); err == nil && after < l.through {
				run, err = r.shard.page(now, l.name, after, l.through)
			}
			return err
		})
		if err != nil || run.Len() == 0 {
			return err
		}
		if err := r.send(l.name, run); err != nil {
			return err
		}
		st.tip = run.Through()
	}
	return nil
}

// Approach sends what the seat lacks now. It can take hours, so it holds nothing still for longer than a page.
func (r *Refill) Approach() error {
	return r.sendLacking(func(read func(moment) error) error {
		now, err := r.shard.freeze()
		if err != nil {
			return err
		}
		defer now.close()
		return read(now)
	})
}

// Conclude sends the rest of a View. It passes sendMarks, in pages, the marks that then change, and those for the postponements
// and gaps. A later call goes on from those marks.
func (r *Refill) Conclude(v *View, sendMarks func([]*savepb.Mark) error) error {
	if err := r.sendLacking(func(read func(moment) error) error { return read(v.moment) }); err != nil {
		return err
	}
	var page []*savepb.Mark
	put := func(mark *savepb.Mark) (err error) {
		if len(page) == MarksPerPage {
			err, page = sendMarks(page), nil
		}
		page = append(page, mark)
		return err
	}
	err := r.eachChangedMark(v.moment, put)
	gaps, gapsErr := r.shard.readGaps(v.moment)
	postponed, postponedErr := r.shard.readPostponements(v.moment)
	if err := errors.Join(err, gapsErr, postponedErr); err != nil {
		return err
	}
	for some := range slices.Chunk(postponed, postponementsPerMark) {
		if err := put(&savepb.Mark{Channel: gapsMark, Gone: some.encode()}); err != nil {
			return err
		}
	}
	if err := put(&savepb.Mark{Channel: gapsMark, Head: encodeGaps(gaps)}); err != nil {
		return err
	}
	return sendMarks(page)
}

func (r *Refill) eachChangedMark(from moment, visit func(*savepb.Mark) error) error {
	return r.revise(func(channels *pairing) error {
		_, err := channels.advance(from, math.MaxInt, func(st standing, c channel) (err error) {
			switch seq := st.head.ID.Seq(); {
			case c.head.ID.Seq() > seq || c.head == st.head && c.tally != st.tally:
				st.head, st.tally = c.head, c.tally
				c.unstage()
				err = visit(c.mark(st.name))
			case c.head != st.head && seq > 0:
				// The other seat would skip whatever this one has put under numbers that it has already.
				err = r.dispute(st.name, seq)
			}
			return cmp.Or(err, r.theirs.add(st))
		})
		return err
	})
}
