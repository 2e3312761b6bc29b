// Package pipeline lets one step of some work run while its caller prepares the next.
package pipeline

import "sync"

// Stage runs steps in order, one at a time, on another goroutine than its caller's. The zero value is ready for use.
type Stage struct {
	running sync.WaitGroup
	failure error
}

// Next waits for the last step, and starts another. Once a step has failed, it only returns that error.
func (s *Stage) Next(step func() error) error {
	if err := s.Wait(); err != nil {
		return err
	}
	s.running.Go(func() { s.failure = step() })
	return nil
}

// Wait waits for the last step, and returns its error.
func (s *Stage) Wait() error {
	s.running.Wait()
	return s.failure
}
