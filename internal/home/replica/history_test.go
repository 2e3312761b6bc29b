package replica

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

const minute = 1 << 32

// survivorOf has a copy of epoch 1 that ends at minute 500, with a gap from 100 to 110.
func survivorOf(backup bool) *rollCall {
	d := &disk{hard: &savepb.Hard{Epoch: 1, ClearedAt: 1}, progress: &savepb.Progress{Stamp: 500 * minute}, tail: Position{Term: 3, Index: 50}}
	if backup {
		d.hard.ClearedAt = 0
	}
	return &rollCall{disk: d, config: &Config{Gaps: func() apply.Gaps { return apply.Gaps{{After: 100 * minute, Until: 110 * minute}} }}}
}

func TestASurvivorFindsTheForkThoughTheOtherHistoryHasBeenForcedSince(t *testing.T) {
	for theirEpoch, want := range []chain.Stamp{0, 200 * minute, 200 * minute} {
		rc := survivorOf(false)
		rc.answers[1] = &savepb.Answer{Gaps: []uint64{200 * minute, 600 * minute}, GapsEpoch: uint32(theirEpoch)}
		if forked, _ := rc.findFork(); forked != want {
			t.Errorf("the gaps of epoch %d put the fork at %d, not %d", theirEpoch, forked, want)
		}
	}
}

func TestWhereABackupPutsTheFork(t *testing.T) {
	const pastEnd = 500*minute + 1
	for name, c := range map[string]struct {
		heard            []uint64
		forked, replaced chain.Stamp
	}{
		"no bridge remembers the shard":  {nil, 0, pastEnd},
		"one has heard no gap":           {[]uint64{0, 0}, 0, 0},
		"one has heard the same history": {[]uint64{100 * minute, 110 * minute, 500 * minute, 700 * minute}, 0, 0},
		"the clocks went back too":       {[]uint64{100 * minute, 110 * minute, 200 * minute, 201 * minute}, 200 * minute, 201 * minute},
		"a second rollback came since":   {[]uint64{100 * minute, 110 * minute, 200 * minute, 900 * minute}, 200 * minute, pastEnd},
	} {
		rc := survivorOf(true)
		// A holder that has been given the same backup knows no more than the survivor.
		rc.answers[1] = &savepb.Answer{Gaps: []uint64{100 * minute, 110 * minute}, GapsEpoch: 1, Copy: CopyOf(rc.disk.hard, rc.disk.tail).encode()}
		rc.hearsay.gaps = map[identity.Key]*savepb.Answer{{4}: {Gaps: c.heard, GapsEpoch: 1}}
		if forked, replaced := rc.findFork(); forked != c.forked || replaced != c.replaced {
			t.Errorf("%s: places from %d go back to %d, and not from %d to %d", name, replaced, forked, c.replaced, c.forked)
		}
	}
}

func TestWhoMayHaveHadAHistoryThatNoBridgeTellsOf(t *testing.T) {
	pause := span(leastRollbackPause)
	heard := func(epoch uint32, until chain.Stamp) Heard {
		return Heard{Epoch: epoch, Gaps: []uint64{0, 0}, Until: until}
	}
	for name, c := range map[string]struct {
		presentSince chain.Stamp
		heard        Heard
		want         chain.Stamp
	}{
		"the survivor has kept running":            {400 * minute, Heard{}, 0},
		"it has restarted":                         {0, heard(1, 499*minute), 500*minute + pause},
		"it has been cleared again, and no more":   {600 * minute, Heard{}, 500*minute + pause},
		"a bridge has heard the shard go on":       {0, heard(1, 700*minute), 700*minute + pause},
		"one has heard a later epoch":              {0, heard(2, 700*minute), 700*minute + pause},
		"one has heard only an earlier epoch":      {0, heard(0, 700*minute), 500*minute + pause},
		"one has a time, and has lost the history": {0, Heard{Epoch: 1, Until: 700 * minute}, 500*minute + pause},
	} {
		rc := survivorOf(false)
		r := &Replica{roll: *rc, disk: *rc.disk}
		rc = &r.roll
		rc.presentSince, rc.disk.log = c.presentSince, new(log)
		if r.Hear(identity.Key{4}, c.heard); rc.firstUnheard() != c.want {
			t.Errorf("%s: places from %d go back to the start, and not from %d", name, rc.firstUnheard(), c.want)
		}
	}
}
