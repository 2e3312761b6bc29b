package group

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// lackingOf returns the channels in which a shard lacks a message up to some marks. Any current holder can say that.
func (h *Host) lackingOf(ctx context.Context, m *netmap.Map, shard uint32, marks []*savepb.Mark) ([]string, error) {
	question, err := &savepb.Vouch{Epoch: m.Shards[shard].Epoch, MayExpire: math.MaxUint64}, errNoLeader
	for _, holder := range m.Seated(shard) {
		if holder.Key == h.self {
			continue
		}
		var lacking []string
		err = h.withVoucher(ctx, holder, shard, question, func(st stream) (err error) {
			lacking, err = st.askLacking(marks)
			return err
		})
		if err == nil {
			return lacking, nil
		}
	}
	return nil, err
}

// askLacking goes on after each verdict, which names only the first such channel.
func (st stream) askLacking(marks []*savepb.Mark) (lacking []string, _ error) {
	for len(marks) > 0 {
		channel, err := st.askVerdict(marksPacket(marks))
		if err != nil || channel == "" {
			return lacking, err
		}
		at := slices.IndexFunc(marks, func(mark *savepb.Mark) bool { return mark.Channel == channel })
		if at < 0 {
			return nil, errors.New("the verdict names a channel that was not asked about")
		}
		lacking, marks = append(lacking, marks[at].Channel), marks[at+1:]
	}
	return lacking, nil
}
