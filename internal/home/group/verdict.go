package group

import "github.com/shardline/shardline/internal/proto/wire"

// followVerdict names the seat that the core finds slow, and logs each change.
func (s *seat) followVerdict() {
	seat, finding := s.core.Verdict()
	switch name := s.names[seat]; {
	case finding != wire.Finding_FINDING_SOUND && name != "":
		if s.verdict.Of(name) != finding {
			s.logger.Warn("a seat is slower than the other two", "seat", name, "finding", finding.Label())
			s.setVerdict(&wire.Verdict{Bridge: name, Finding: finding})
		}
	case s.verdict != nil:
		s.logger.Info("no seat is slow any more", "seat", s.verdict.Bridge)
		s.setVerdict(nil)
	}
}

func (s *seat) setVerdict(verdict *wire.Verdict) {
	if paths := s.host.config.Paths; paths != nil && verdict != s.verdict {
		paths.Judged(s.shard, verdict)
	}
	s.verdict = verdict
}
