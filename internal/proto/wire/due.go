package wire

import "time"

// DueTime is how long a send may take from its sender's app to the log, besides the path's own time.
// The rest of the 5 s is left for the commit and the delivery.
const DueTime = 2500 * time.Millisecond

// DoubtSlack is how far a home takes a post's stamp to lie before its Send.DoubtedMs, at most.
const DoubtSlack = 15 * time.Second

// Overdue reports whether an attempt was turned away for its Send.DueMs.
func (p *Problem) Overdue() bool { return p.GetCode() == Code_CODE_EXPIRED && p.RetryMs > 0 }

// PastRefusing reports whether the sender says that an earlier attempt is lost, so that only saving this one can settle the send.
func (s *Send) PastRefusing() bool { return s.InDoubt && s.DueMs == 0 }

// IsPatient reports whether the attempt may wait for others. Only a write to state can.
func (s *Send) IsPatient() bool { return s.Patient && s.Content.Kind == Kind_KIND_STATE }
