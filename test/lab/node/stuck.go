package node

import (
	"fmt"
	"sync/atomic"
)

// joinProgress is how far a peer has got before the clock starts.
type joinProgress struct {
	session   atomic.Pointer[session]
	attempts  atomic.Int64
	lastError atomic.Pointer[error]
}

func (j *joinProgress) noteAttempt(err error) {
	j.attempts.Add(1)
	j.lastError.Store(&err)
}

// explain says why the peer has not joined.
func (j *joinProgress) explain() string {
	s := j.session.Load()
	if s == nil {
		return "no bridge has welcomed it"
	}
	var last error
	if failed := j.lastError.Load(); failed != nil {
		last = *failed
	}
	return fmt.Sprintf("%d attempts to subscribe have ended, the last with the error %v, and its status is %+v", j.attempts.Load(), last, s.client.Status())
}
