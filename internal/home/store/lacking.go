package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// channelEnd is the last message of a channel from before its epoch's end.
type channelEnd struct {
	channel string
	id      chain.ID
}

// holed returns the channels in which the new epoch lacks a message from before the old one's end,
// as it can after a force from damaged data.
func (r Stranded) holed(ctx context.Context, from *Shard, logged []apply.ChannelRun) (map[string]bool, error) {
	holed := map[string]bool{}
	if r.Lacking == nil {
		return holed, nil
	}
	for next, _ := from.bounds(kindRecord); next != nil; {
		var ends []channelEnd
		first := next
		next = nil
		err := from.eachRecordFrom(ctx, first, func(channel string, record chain.Record) error {
			switch last := len(ends) - 1; {
			case !r.passesForShared(record.ID()):
			case last >= 0 && ends[last].channel == channel:
				ends[last].id = record.ID()
			case len(ends) == MarksPerPage:
				next = from.keyOf(channel, record.ID())
				return errPageFull
			default:
				ends = append(ends, channelEnd{channel, record.ID()})
			}
			return nil
		})
		if err != nil && !errors.Is(err, errPageFull) {
			return nil, err
		}
		marks, err := from.marksAt(ends)
		if err = cmp.Or(err, r.addLacking(holed, marks)); err != nil {
			return nil, err
		}
	}
	return holed, r.addLacking(holed, r.loggedEnds(logged))
}

func (r Stranded) passesForShared(id chain.ID) bool { return !r.MayLack(id) && id.Epoch() < r.Epoch }

func (r Stranded) addLacking(holed map[string]bool, marks []*savepb.Mark) error {
	for page := range slices.Chunk(marks, MarksPerPage) {
		lacking, err := r.Lacking(page)
		if err != nil {
			return err
		}
		for _, channel := range lacking {
			holed[channel] = true
		}
	}
	return nil
}

// loggedEnds has the last such messages that the copy has yet to apply.
func (r Stranded) loggedEnds(runs []apply.ChannelRun) (marks []*savepb.Mark) {
	for _, added := range runs {
		for seq := added.Run.Through(); seq > added.Run.After(); seq-- {
			if r.passesForShared(added.Run.Record(seq).ID()) {
				marks = append(marks, channel{head: lastOf(added.Run.Slice(seq-1, seq))}.mark(added.Channel))
				break
			}
		}
	}
	return marks
}

func (s *Shard) marksAt(ends []channelEnd) (marks []*savepb.Mark, _ error) {
	for _, end := range ends {
		record, mark, err := s.recordInPlaceOf(end.channel, end.id)
		if err != nil {
			return nil, err
		} else if record != nil {
			marks = append(marks, channel{head: mark}.mark(end.channel))
		}
	}
	return marks, nil
}

// Keeps reports whether the seat has a message under its ID, deleted or not.
func (s *Shard) Keeps(channel string, id chain.ID) (bool, error) {
	record, _, err := s.recordInPlaceOf(channel, id)
	return record != nil && record.ID() == id && !record.Lost(), err
}
