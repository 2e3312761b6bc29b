package feed

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A home's words carry its seats' verdict on each other. A feed leaves a seat that they find slow, and the bridge's
// reads and tails go with it. It returns once that seat has rested.

// Verdict returns a home's, or nil if its seats are sound.
func (r *Reader) Verdict(shard uint32) *wire.Verdict { return r.homes[shard].verdict() }

// SetOwnVerdict takes that of the bridge's own seat, which need not wait for a quorum's word.
func (r *Reader) SetOwnVerdict(shard uint32, verdict *wire.Verdict) { r.homes[shard].own = verdict }

// verdicts are a home's by the last word, and by the bridge's own seat.
type verdicts struct{ heard, own *wire.Verdict }

func (v verdicts) verdict() *wire.Verdict {
	if v.own.GetFinding() > v.heard.GetFinding() {
		return v.own
	}
	return v.heard
}

// noteVerdict lets only the source take one back, since a slow seat may be the last to hear of it.
func (h *home) noteVerdict(from string, fresh *wire.Fresh) {
	if from == h.source || fresh.Verdict.GetFinding() > h.heard.GetFinding() {
		h.heard = fresh.Verdict
	}
}

// preferred returns the seat from which a home is best read now.
func (r *Reader) preferred(h *home) string {
	if h.verdict().Of(h.chosen) == wire.Finding_FINDING_SOUND {
		return h.chosen
	}
	others := r.netmap.Shards[h.shard].Seats
	sound := slices.DeleteFunc(others[:], func(seat string) bool { return seat == h.chosen })
	if slices.Contains(sound, h.source) {
		return h.source
	}
	// Bridges choose differently, so that both get a share.
	return sound[int(crc32.ChecksumIEEE([]byte(r.name)))%len(sound)]
}

// relieves reports whether a seat that has just answered is to take over from a slow source.
func (r *Reader) relieves(h *home, seat string) bool {
	return h.verdict().Of(h.source).Slow() && seat == r.preferred(h)
}

// seekRelief asks that seat for a word.
func (r *Reader) seekRelief(now time.Duration, h *home) {
	if h.verdict().Of(h.source).Slow() && now >= h.retryAt {
		h.retryAt = now + retryEvery
		r.probeOther(now, h, r.preferred(h))
	}
}
