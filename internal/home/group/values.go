package group

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Seats whose chains agree have the same entries, unless one has erased or trimmed a value that had not ended. Each seat finds the first
// in its own index, and borrows the text. The leader finds the second by comparing, and saves the value again.

const (
	// valuesRest follows each look, and valuesRests times as long as that took if this is longer.
	valuesRest, valuesRests = time.Second, 10
	mostValuesRest          = time.Minute
	// borrowRest follows a search that has left values lost.
	borrowRest = 10 * time.Second
)

// valueCheck is a seat's part in that.
type valueCheck struct {
	// due signals that the other copies may have changed.
	due chan struct{}

	mu      sync.Mutex
	checked bool
	epoch   uint32
	found   ValuesStatus
	// trimmed has how far a following backup has trimmed some logs, if that has taken a value which is current.
	trimmed map[string]chain.ID
}

func (c *valueCheck) shownIn(epoch uint32) ValuesStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.checked || c.epoch != epoch {
		return ValuesStatus{Unchecked: true}
	}
	return c.found
}

func (c *valueCheck) show(epoch uint32, found ValuesStatus, checked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch, c.found, c.checked = epoch, found, checked
}

func (s *seat) keepCheckingValues() {
	var turns valueTurns
	for pause := valuesRest; ; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.values.due:
			turns = valueTurns{}
		case <-time.After(pause):
		}
		began, status := time.Now(), s.status()
		if !status.Cleared || status.Copying {
			s.values.show(status.Epoch, ValuesStatus{}, false)
		} else if err := s.checkValues(status, &turns); err != nil {
			s.logger.Debug("could not check the values of the state", "error", err)
		}
		pause = max(valuesRest, min(valuesRests*time.Since(began), mostValuesRest))
	}
}

// valueTurns says when the seat next asks other bridges.
type valueTurns struct {
	borrowAt, compareAt time.Time
	retry               time.Duration
}

func (s *seat) checkValues(status Status, turns *valueTurns) error {
	before, now := s.values.shownIn(status.Epoch), time.Now()
	if before.Unchecked {
		if err := s.disk.IndexAll(s.ctx); err != nil {
			return err
		}
	}
	lenders := s.openLenders(s.ctx)
	defer lenders.close()
	borrows := now.After(turns.borrowAt)
	found, err := mendAllValues(s.ctx, s.disk, func(wanted []store.Post) []store.OldValue {
		if !borrows {
			return nil
		}
		return lenders.borrow(wanted)
	})
	if err != nil {
		return err
	}
	if found.Lost > 0 && borrows && lenders.unheardSeats() == nil {
		turns.borrowAt = now.Add(borrowRest)
	}
	if found.Lost > before.Lost {
		s.logger.Error("values of the state are lost, and reads that need them fail", "count", found.Lost, "first_in", found.FirstIn)
	}
	if found.Trimmed = before.Trimmed && status.leads; status.leads && now.After(turns.compareAt) {
		turns.compareAt = now.Add(scrubRest)
		if found.Trimmed, err = s.saveTrimmed(status.Epoch); err != nil || found.Trimmed {
			turns.retry = min(max(2*turns.retry, valuesRest), compareRetry)
			turns.compareAt = now.Add(turns.retry)
		}
	}
	s.values.show(status.Epoch, found, true)
	s.remindLeader(status, lenders)
	return err
}

func mendAllValues(ctx context.Context, disk *store.Shard, borrow store.Borrow) (found ValuesStatus, _ error) {
	for from := []byte(nil); ; {
		lost, next, err := disk.MendValues(ctx, from, borrow)
		if err = cmp.Or(err, ctx.Err()); err == nil && len(lost) > 0 {
			found.Lost, found.FirstIn = found.Lost+len(lost), cmp.Or(found.FirstIn, wire.ChannelOf(lost[0].Channel))
		}
		if from = next; err != nil || next == nil {
			return found, err
		}
	}
}

func eachPageOfTrims(disk *store.Shard, visit func([]store.Post) error) error {
	for after := ""; ; {
		trims, err := disk.TrimsAfter(after)
		if err != nil || len(trims) == 0 {
			return err
		}
		if err := visit(trims); err != nil {
			return err
		}
		after = trims[len(trims)-1].Channel
	}
}

// noteBackupsTrims keeps them for the leader, which asks no backup.
func (s *seat) noteBackupsTrims(trims []store.Post) {
	s.values.mu.Lock()
	defer s.values.mu.Unlock()
	for _, trim := range trims {
		if head, err := s.disk.Head(trim.Channel); err == nil && !head.ID.IsZero() && trim.ID.Seq() > s.values.trimmed[trim.Channel].Seq() {
			s.values.trimmed[trim.Channel] = trim.ID
		}
	}
}

// remindLeader has it compare the trims, for as long as some of a backup's wait here.
func (s *seat) remindLeader(status Status, lenders lenders) {
	s.values.mu.Lock()
	waiting := len(s.values.trimmed) > 0
	s.values.mu.Unlock()
	if waiting && status.leads {
		signal(s.values.due)
	}
	for _, other := range lenders.all {
		if waiting && other.Name == status.Leader {
			lenders.ask(other, new(savepb.Loan))
		}
	}
}

// takeTrimmed returns what has been noted of some logs, once.
func (c *valueCheck) takeTrimmed(logs []store.Post) (trims []store.Post) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, log := range logs {
		if id, noted := c.trimmed[log.Channel]; noted {
			trims = append(trims, store.Post{Channel: log.Channel, ID: id})
			delete(c.trimmed, log.Channel)
		}
	}
	return trims
}

// compareTrims first catches up, so that it has every write for which the other copy may have trimmed an earlier one.
func (s *seat) compareTrims(epoch uint32, theirs []store.Post) (current []store.OldValue, further []store.Post, _ error) {
	_, problem := s.await(s.ctx, 0, upkeepConfirmTime)
	if problem == nil {
		problem = s.read(epoch, func() (err error) {
			current, further, err = s.disk.CompareTrims(s.ctx, theirs)
			return err
		})
	}
	if problem != nil {
		return nil, nil, problem
	}
	return current, further, nil
}

// saveTrimmed is for a leader. It reports whether it has left some values unsaved.
func (s *seat) saveTrimmed(epoch uint32) (left bool, _ error) {
	lenders := s.openLenders(s.ctx)
	defer lenders.close()
	err := eachPageOfTrims(s.disk, func(trims []store.Post) (err error) {
		further := s.values.takeTrimmed(trims)
		for _, other := range lenders.all {
			for more := other.isSeat; more; {
				answer := lenders.ask(other, &savepb.Loan{Trims: encodePlaces(trims)})
				values := decodeValues(answer.GetValues())
				further = append(further, decodePlaces(answer.GetTrims())...)
				saved, unsaved := s.saveAgain(values, false)
				more, left = saved > 0, left || saved == 0 && unsaved > 0
			}
		}
		for more := len(further) > 0; more; {
			var values []store.OldValue
			values, _, err = s.compareTrims(epoch, further)
			saved, unsaved := s.saveAgain(values, true)
			more, left = saved > 0, left || saved == 0 && unsaved > 0
		}
		return err
	})
	return left, cmp.Or(err, lenders.unheardSeats())
}

// saveAgain makes one attempt at each, and waits for the answers. With renews, this seat's index must have them as current.
// One that has ended meanwhile counts as neither saved nor unsaved.
func (s *seat) saveAgain(values []store.OldValue, renews bool) (saved, unsaved int) {
	if len(values) == 0 {
		return 0, 0
	}
	now, problem := s.await(s.ctx, 0, confirmTime)
	if problem != nil {
		return 0, len(values)
	}
	acks, asked := make(chan *wire.Ack, len(values)), 0
	for _, old := range values {
		again, err := apply.Judge{Tombstones: s.disk.Tombstones}.SendAgain(old.Log, old.Record)
		if again == nil && err == nil {
			continue
		} else if again != nil {
			again.ExpiresMs = now.groupMs + eraseLife.Milliseconds()
		}
		done := func(ack *wire.Ack) {
			if !ack.Held {
				acks <- ack
			}
		}
		if err == nil && s.request(admit.Request{Send: &wire.Send{Content: again, Epoch: now.Epoch}, Paid: true, Renews: renews, Done: done}) {
			asked++
		} else {
			unsaved++
		}
	}
	for range asked {
		switch ack := <-acks; {
		case ack.Problem == nil && chain.IDFromBytes(ack.Id).Stamp() >= s.disk.Horizon():
			saved++
		case ack.Problem.GetCode() != wire.Code_CODE_INVALID:
			unsaved++
		}
	}
	return saved, unsaved
}
