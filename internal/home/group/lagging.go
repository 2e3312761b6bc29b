package group

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// lagPatience is how long a seat may fail to follow its log before its deleted text counts as stray.
const lagPatience = 10 * time.Second

// laggards are the seats that are being refilled, are too full for entries, or wait for their shard.
type laggards map[uint32]*laggard

type laggard struct {
	seat  *seat
	epoch uint32
	since time.Time
	// done is what its copy was last purged by.
	done purgedBy
}

// survey returns the shards of those that have lagged for long. It leaves out a copy that a force is about to replace or to begin from.
func (all laggards) survey(h *Host) (shards []uint32) {
	before, m := maps.Clone(all), h.netmap.Load()
	clear(all)
	for shard, s := range *h.seats.Load() {
		epoch := s.disk.Epoch()
		if !s.lags() || epoch != m.Shards[shard].Epoch {
			continue
		}
		if all[shard] = before[shard]; all[shard] == nil || all[shard].seat != s || all[shard].epoch != epoch {
			all[shard] = &laggard{seat: s, epoch: epoch, since: time.Now()}
		} else if time.Since(all[shard].since) >= lagPatience {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

func (s *seat) lags() bool {
	status := s.status()
	return !status.Cleared || status.OutOfTouch || status.Copying ||
		status.DiskLow && s.host.folder.Space() == savepb.Space_SPACE_EXHAUSTED
}

// purge takes the last place of the shard's set.
func (l *laggard) purge(end store.Place) error {
	s := l.seat
	if _, running := s.enter(); !running {
		return nil
	}
	defer s.users.Done()
	held, err := s.store.Copy(s.shard)
	by := purgedBy{end, s.host.toldCutoffOf(s.shard)}
	if isBackup(held) && !s.status().Copying {
		// It may be about to undo a retention that was too short.
		by.cutoff = expiry.Cutoff{}
	}
	if err == nil && l.done.end == (store.Place{}) {
		l.done.end, err = s.store.Deletions(s.shard).Honoured()
	}
	if err != nil || by == l.done {
		return err
	}
	if err = s.disk.EraseAheadOfLog(s.ctx, l.done.end, by.cutoff); err == nil {
		l.done = by
	} else if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// toldCutoffOf returns what the other seats have last said of a shard's present epoch, as far as the map's retention accounts for it.
func (h *Host) toldCutoffOf(shard uint32) expiry.Cutoff {
	if told, ok := h.cutoffs.Load(shard); ok && told.(toldCutoff).epoch == h.netmap.Load().Shards[shard].Epoch {
		return told.(toldCutoff).cutoff.Within(h.cutoffByMap(shard))
	}
	return expiry.Cutoff{}
}
