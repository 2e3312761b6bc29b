package group

import (
	"sync/atomic"

	"github.com/shardline/shardline/internal/home/admit"
)

// backlogs is the sum of what a bridge's seats have yet to answer.
type backlogs struct{ seats, logBytes, queueBytes atomic.Int64 }

// replace changes one seat's part, and returns the sum of the others'.
func (b *backlogs) replace(before, now admit.Backlog) admit.Backlog {
	others := func(sum *atomic.Int64, before, now int) int { return int(sum.Add(int64(now-before))) - now }
	return admit.Backlog{
		Seats:      others(&b.seats, before.Seats, now.Seats),
		LogBytes:   others(&b.logBytes, before.LogBytes, now.LogBytes),
		QueueBytes: others(&b.queueBytes, before.QueueBytes, now.QueueBytes),
	}
}

func (s *seat) shareBacklog() {
	before := s.backlog
	s.backlog = s.desk.Backlog()
	s.desk.SetOthers(s.host.backlogs.replace(before, s.backlog))
}
