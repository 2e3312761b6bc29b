package group

import "github.com/shardline/shardline/internal/home/replica"

// shareLog holds the seats' logs to their part of the bridge's memory. Each keeps up to twice its share at rest,
// which comes to half of that part. The rest goes to whichever have a seat that is behind.
func (s *seat) shareLog() {
	s.logBytes.Store(int64(s.core.LogBytes()))
	room, seats := s.host.config.Memory.Logs(), *s.host.seats.Load()
	spare := room
	for _, other := range seats {
		spare -= int(other.logBytes.Load())
	}
	s.core.ShareLog(min(room/4/max(len(seats), 1), replica.MostKeepBytes), spare)
}
