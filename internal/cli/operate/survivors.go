package operate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// copyAt says how far a bridge's log of a shard goes, if the bridge has told.
func (s Survey) copyAt(name string, shard uint32) (held replica.Copy, known bool) {
	report := s.Of(name)
	if report.Status == nil {
		return held, false
	}
	held, known = report.Status.Copies[shard]
	seat := report.Seat(shard)
	return held, known || report.Status.Copies != nil || seat != nil && seat.Applied == 0
}

// LaterCopies names the bridges that are seen to hold more of a shard than one does, in the same history.
func (s Survey) LaterCopies(shard uint32, than string) (names []string) {
	own, known := s.copyAt(than, shard)
	apart := s.OtherHistories(shard, than)
	for _, report := range s {
		if theirs, _ := s.copyAt(report.Name, shard); known && theirs.Later(own) && !slices.Contains(apart, report.Name) {
			names = append(names, report.Name)
		}
	}
	return names
}

// ForceFromBest is Force, from the seated survivor that is seen to hold the most.
func (s Survey) ForceFromBest(shards []uint32, survivors []string) Edit {
	return func(m *netmap.Map) error {
		before := slices.Clone(m.Shards)
		for _, number := range shards {
			if err := checkShard(m, number); err != nil {
				return err
			}
			if err := s.checkOneSide(m, number, survivors); err != nil {
				return err
			}
			s.keepHolders(m, number, survivors)
			s.seatChosenSide(m, number, survivors)
		}
		if err := Force(shards, survivors)(m); err != nil {
			return err
		}
		for _, number := range shards {
			shard := &m.Shards[number]
			// The folder and the hosts may all have lost the map of a force that a restored copy has seen.
			shard.Epoch = max(shard.Epoch, s.latestEpoch(number)+1)
			if s.neverBegan(number, before[number]) {
				shard.Unbegun = before[number].Unbegun + 1
			}
			var err error
			if shard.Survivor, err = s.bestOf(m, number, survivors); err != nil {
				return err
			}
			shard.SurvivorDisk = s.diskOf(shard.Survivor)
			seatSurvivorAgain(shard, before[number])
		}
		return nil
	}
}

// seatSurvivorAgain lets a force inherit the choice of an old copy, which the force that it repeats made by giving the seat back.
func seatSurvivorAgain(shard *netmap.Shard, cutShort netmap.Shard) {
	seat := slices.Index(shard.Seats[:], shard.Survivor)
	if shard.Unbegun > 0 && shard.Survivor == cutShort.Survivor && cutShort.Since[seat] == cutShort.Forced {
		shard.Since[seat] = shard.Forced
	}
}

// MadeByLastForce reports whether a force that is not known to have begun has made the move, so that its repeat need not.
func (move Move) MadeByLastForce(m *netmap.Map) bool {
	if checkShard(m, move.Shard) != nil || checkNamed(m, move.From) != nil {
		return false
	}
	shard := m.Shards[move.Shard]
	seat := slices.Index(shard.Seats[:], move.To)
	// Only the survivor's seat keeps the force's version over a repeat.
	return shard.Epoch > 0 && !shard.Begun() && seat >= 0 && !m.HasSeat(move.From, move.Shard) && (shard.Since[seat] == shard.Forced || shard.Unbegun > 0)
}

// bestOf returns the first of the seated candidates that has the latest copy. It passes over those in doubt while another is not.
func (s Survey) bestOf(m *netmap.Map, shard uint32, candidates []string) (best string, _ error) {
	seated := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool { return !m.HasSeat(name, shard) })
	sound := slices.DeleteFunc(slices.Clone(seated), func(name string) bool {
		return slices.ContainsFunc(seated, func(other string) bool { return s.sounder(shard, other, name) })
	})
	for _, name := range sound {
		if best == "" || slices.Contains(s.LaterCopies(shard, best), name) {
			best = name
		}
	}
	return best, s.checkOneHistory(shard, best, seated)
}

// checkOneSide refuses survivors from both sides of a contested shard. The map seats only one side.
func (s Survey) checkOneSide(m *netmap.Map, number uint32, survivors []string) error {
	bySeated := map[bool]string{}
	for _, name := range survivors {
		if held, _ := s.copyAt(name, number); m.Shards[number].Contested && held.Index > 0 && held.Epoch >= m.Shards[number].Rivalled {
			bySeated[m.HasSeat(name, number)] = name
		}
	}
	if len(bySeated) > 1 {
		return twoHistories(number, bySeated[true], bySeated[false])
	}
	return nil
}

func twoHistories(shard uint32, one, other string) error {
	return fmt.Errorf("nothing was changed: %s and %s hold different histories of shard %d, and each may have messages that the other lacks: "+
		"name only the one whose messages are to stay, with --empty if its data is in doubt", one, other, shard)
}

// keepHolders takes back each move away from a survivor that the shard has not carried out, since the map's bridge has no full copy yet.
func (s Survey) keepHolders(m *netmap.Map, number uint32, survivors []string) {
	holders, seats := s.Holders(m, number), &m.Shards[number].Seats
	for seat, holder := range holders {
		// A backup or an old disk still names the holders from before a move that has long been carried out.
		held, _ := s.copyAt(holder, number)
		stale := held.Restored || m.Shards[number].Settled()
		if slices.Contains(survivors, holder) && !m.HasSeat(holder, number) && !stale {
			if slices.Contains(holders[:], seats[seat]) {
				seat = slices.IndexFunc(seats[:], func(wanted string) bool { return !slices.Contains(holders[:], wanted) })
			}
			seats[seat] = holder
		}
	}
}

// seatChosenSide gives the survivors of a contested shard their seats back. The map has those of only one of the rival forces.
func (s Survey) seatChosenSide(m *netmap.Map, number uint32, survivors []string) {
	shard := &m.Shards[number]
	for _, name := range survivors {
		held, _ := s.copyAt(name, number)
		rivals := slices.DeleteFunc(slices.Clone(shard.Seats[:]), func(seated string) bool { return slices.Contains(survivors, seated) })
		if shard.Contested && held.Index > 0 && !m.HasSeat(name, number) && len(rivals) > 0 {
			shard.Seats[slices.Index(shard.Seats[:], s.rivalToUnseat(number, rivals))] = name
		}
	}
}

// rivalToUnseat returns the one that may have most posts, since a rival without a seat keeps its whole copy.
func (s Survey) rivalToUnseat(number uint32, rivals []string) string {
	if silent := slices.IndexFunc(rivals, func(name string) bool { return s.Of(name).Status == nil }); silent >= 0 {
		return rivals[silent]
	}
	return slices.MaxFunc(rivals, func(a, b string) int {
		one, _ := s.copyAt(a, number)
		other, _ := s.copyAt(b, number)
		return endOf(one).Compare(endOf(other))
	})
}

// CheckRunning refuses a force unless all three seats of each shard have said what they hold.
func (s Survey) CheckRunning(forced *netmap.Map, shards []uint32) error {
	if err := s.unanswered(forced, shards); err != nil {
		return fmt.Errorf("nothing was changed: a force needs the survivor and the shard's other two bridges to be running, so start them "+
			"(with --hold, if they must save nothing first), or --replace those that are dead:\n%w", err)
	}
	return nil
}

func (s Survey) unanswered(forced *netmap.Map, shards []uint32) (err error) {
	for _, listed := range forced.Bridges {
		switch report := s.Of(listed.Name); {
		case !slices.ContainsFunc(shards, func(shard uint32) bool { return forced.HasSeat(listed.Name, shard) }):
		case report.Status == nil:
			err = errors.Join(err, fmt.Errorf("%s does not answer: %s", listed.Name, report.Error))
		case report.Status.Copies == nil:
			err = errors.Join(err, fmt.Errorf("%s cannot say yet what it holds", listed.Name))
		}
	}
	return err
}

// CheckSurvivors refuses a force whose survivor is seen to hold nothing, to be outranked on any bridge, or to be in doubt beside a holder that is not.
func (s Survey) CheckSurvivors(before, forced *netmap.Map, shards []uint32) (err error) {
	for _, number := range shards {
		shard := forced.Shards[number]
		own, known := s.copyAt(shard.Survivor, number)
		if shard.Empty || !known {
			continue
		}
		// A copy stops growing when its seat is vacated, and so can be as old as a backup.
		own.Restored = own.Restored || !s.heldItsSeat(before, number, shard.Survivor)
		// A force that was cut short could have taken a better copy once the shard had stopped, so its repeat must not give that up.
		if shard.Unbegun > 0 && shard.Survivor == before.Shards[number].Survivor && s.lossFrom(number, shard.Survivor).ahead.Index > 0 {
			own.Restored = true
		}
		if own.Index == 0 {
			err = errors.Join(err, fmt.Errorf("%s holds nothing of shard %d", shard.Survivor, number))
		}
		for _, report := range s {
			if theirs, _ := s.copyAt(report.Name, number); theirs.Outranks(own) {
				err = errors.Join(err, fmt.Errorf("%s holds a later copy of shard %d than %s", report.Name, number, shard.Survivor))
			}
			if s.sounder(number, report.Name, shard.Survivor) && s.heldItsSeat(before, number, report.Name) {
				err = errors.Join(err, fmt.Errorf("the data of %s in shard %d is in doubt, and that of %s is not", shard.Survivor, number, report.Name))
			}
		}
	}
	if err != nil {
		return fmt.Errorf("nothing was changed: name a survivor that has the best copy, seating it with --move if need be, "+
			"or begin from what this one has with --empty:\n%w", err)
	}
	return nil
}

// heldItsSeat reports whether a bridge was a holder when the shard last ran. A force that was cut short has replaced the
// seat record, and vouches only for copies that go as far as its own survivor's.
func (s Survey) heldItsSeat(m *netmap.Map, number uint32, name string) bool {
	if shard := m.Shards[number]; !shard.Begun() && s.latestEpoch(number) < shard.Epoch {
		// The logs of rival forces cannot be compared.
		return shard.Contested || !slices.Contains(s.LaterCopies(number, name), shard.Survivor)
	}
	holders := s.Holders(m, number)
	return slices.Contains(holders[:], name)
}

// Stalled lists the shards in which fewer than two seats keep up.
func (s Survey) Stalled(m *netmap.Map) (shards []uint32) {
	m = s.InForce(m)
	for shard := range uint32(len(m.Shards)) {
		ready := 0
		for _, name := range s.Involved(m, shard) {
			if s.keepsUp(m, name, shard) {
				ready++
			}
		}
		if ready < 2 {
			shards = append(shards, shard)
		}
	}
	return shards
}
