package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// While the time is in dispute, a grant that is current by the earlier time and has ended by the later may be neither
// served nor denied. Its holder is sent away as unavailable, before any check or heartbeat can use the later time on it.

const (
	// disputeReview lies between the searches for such peers, and each looks that far ahead.
	disputeReview = 200 * time.Millisecond
	disputeWait   = time.Second
)

// disputes is when the peers were last held to a dispute, and its width then.
type disputes struct {
	reviewedAt time.Duration
	widthMs    int64
}

// TimeInDispute is the answer that takes the place of a denial.
func TimeInDispute(bridge string) *wire.Problem {
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s cannot tell whether the token has expired, since the bridges' clocks disagree", bridge).WithRetry(disputeWait)
}

// checkDispute returns nil unless the dispute decides what some rights allow.
func (s *surroundings) checkDispute(now time.Duration, rights access.Rights) *wire.Problem {
	earlyMs, lateMs := s.Feeds.EarliestMs(now), s.Feeds.NetworkMs(now)
	if earlyMs < lateMs && rights.EndsBetween(earlyMs, lateMs+2*disputeReview.Milliseconds()) {
		return TimeInDispute(s.Name)
	}
	return nil
}

func (rs *rights) reviewDispute(now time.Duration) {
	widthMs := rs.Feeds.NetworkMs(now) - rs.Feeds.EarliestMs(now)
	if last := rs.disputes; widthMs == 0 || now-last.reviewedAt < disputeReview && widthMs-last.widthMs < disputeReview.Milliseconds() {
		return
	}
	rs.disputes = disputes{now, widthMs}
	for peer := range rs.wheel.all {
		if problem := rs.checkDispute(now, peer.Rights); problem != nil {
			rs.dismiss(peer, problem)
		}
	}
}
