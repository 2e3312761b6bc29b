package schedule

const (
	// A door invites a little more than its pace, so that the pace is tested and can rise.
	inviteMargin = 1.5
	// It invites fewer while callers wait, so that their line is gone in this many seconds.
	lineSeconds = 0.3
)

// SpareHandshakes returns how many callers a second the door can take without a long line.
func (s *Scheduler) SpareHandshakes() float64 {
	waiting := 0.0
	for _, q := range s.queues {
		if len(q) > 0 {
			waiting += float64(len(q)) * q[0].handshakes
		}
	}
	return max(inviteMargin*max(s.handshakes.rate, overloadedRate)-waiting/lineSeconds, 0)
}
