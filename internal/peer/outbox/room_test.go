package outbox

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

// postPictures makes a large send to each of so many homes, and answers those of the homes from a given one on as an
// uplink of a given rate would let it. It returns the most that has waited for one link.
func postPictures(homes, firstSound, bytesPerMs int) (r *rig, mostQueued int) {
	r = newRig(0, true)
	r.SetHomes(0, func(channel string) Home {
		shard, _ := strconv.Atoi(channel)
		return Home{Shard: uint32(shard)}
	})
	next := 0
	r.Backlog = func(over wire.LinkID) (bytes int) {
		for _, made := range r.sent[next:] {
			if made.link == over {
				bytes += len(made.Content.Payload)
			}
		}
		return bytes
	}
	for shard := range homes {
		frame := &wire.Content{Channel: strconv.Itoa(shard), Payload: make([]byte, 100_000)}
		r.Add(0, &Send{Content: frame, Done: func(ack *wire.Ack) { r.outcomes = append(r.outcomes, ack) }})
	}
	for carried := 0; r.sends > 0; r.pass(time.Millisecond) {
		mostQueued = max(mostQueued, r.Backlog(primary), r.Backlog(standby))
		if carried += bytesPerMs; next == len(r.sent) {
			carried = 0
		} else if made := r.sent[next]; carried >= len(made.Content.Payload) {
			if next, carried = next+1, 0; r.homeOf(made.Content.Channel).Shard >= uint32(firstSound) {
				r.Ack(r.now, &wire.Ack{Attempt: made.Attempt, Term: 1})
			}
		}
	}
	return r, mostQueued
}

func TestLargeSendsToManyHomesWaitTheirTurnAndAreAllSaved(t *testing.T) {
	for name, c := range map[string]struct{ homes, stalled, bytesPerMs int }{
		"100 Mbit/s":           {150, 0, 12_500},
		"16 Mbit/s":            {150, 0, 2000},
		"beside stalled homes": {150, 64, 12_500},
	} {
		r, mostQueued := postPictures(c.homes, c.stalled, c.bytesPerMs)
		saved := 0
		for _, outcome := range r.outcomes {
			if outcome.Problem == nil {
				saved++
			}
		}
		if saved != c.homes-c.stalled || mostQueued > link.DefaultQueueBytes {
			t.Errorf("%s: %d were saved, and %d bytes waited for the link", name, saved, mostQueued)
		}
	}
}

func TestAPauseInTheWordsOfASlowUploadIsNoLossUntilItsRateSaysSo(t *testing.T) {
	for kbit, want := range map[time.Duration]time.Duration{4000: 1600 * time.Millisecond, 320: 3500 * time.Millisecond, 128: 5600 * time.Millisecond} {
		r := newRig(0, true)
		r.Add(0, &Send{Content: &wire.Content{Channel: "album", Payload: make([]byte, 100_000)}, Done: func(*wire.Ack) {}})
		r.uploadSpokenOfUntil, r.byteTime = 1600*time.Millisecond, 8*time.Millisecond/kbit
		r.pass(7 * time.Second)
		if len(r.sent) < 2 || (r.sent[1].at-want).Abs() > 100*time.Millisecond {
			t.Errorf("at %d kbit/s the picture was not first repeated after %v: %d attempts, the last at %v", kbit, want, len(r.sent), r.sent[len(r.sent)-1].at)
		}
	}
}
