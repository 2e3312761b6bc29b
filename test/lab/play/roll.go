//go:build linux

package play

import "time"

// absenteeTime is how long a meeting waits for those who missed the one before. A lost machine would
// otherwise keep all the others idle at every stage.
const absenteeTime = 5 * time.Second

// roll has the machines that have come to a meeting.
type roll map[string]bool

// patience returns how long to wait for the next machine. It takes the roll of the meeting before, if its end was heard.
func (r roll) patience(before roll, usual time.Duration) time.Duration {
	for machine := range before {
		if !r[machine] {
			return usual
		}
	}
	if len(before) == 0 {
		return usual
	}
	return min(usual, absenteeTime)
}
