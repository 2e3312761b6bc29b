package uplink

import "time"

// A read is asked again if its spans or its next page take this long, besides round trips and other reads' pages.
const (
	SpansTime = 3 * time.Second
	PageTime  = 8 * time.Second
	// StandbyHold is how long a request for changes stays at the standby, since nothing watches that link closely.
	StandbyHold = 1500 * time.Millisecond

	firstRetry = 50 * time.Millisecond
	maxRetry   = time.Second
)

// ReadTries decides when and where a read that has failed is asked again. It stays with the bridge that answers.
type ReadTries struct {
	// Standby is whether the next try prefers the standby.
	Standby  bool
	failures int
}

// Failed returns the most that the next try waits beyond the bridge's hint. One failure is most likely an election, and the
// standby may be the bridge that caused it. So only a bridge that is overloaded is left at once.
func (t *ReadTries) Failed(overloaded bool) (spread time.Duration) {
	spread = min(firstRetry<<min(t.failures, 10), maxRetry)
	t.Standby, t.failures = !t.Standby && (t.failures > 0 || overloaded), t.failures+1
	return spread
}

// Progressed forgets the failures.
func (t *ReadTries) Progressed() { t.failures = 0 }
