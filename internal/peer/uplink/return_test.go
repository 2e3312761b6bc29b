package uplink

import (
	"testing"
	"time"
)

func TestAReturnerWaitsForPostsOnlyUntilItHasOne(t *testing.T) {
	s := newStage(1)
	config := s.uplink.Config
	config.Away = time.Minute
	u := New(config)
	u.SetMap(0, s.netmap)
	u.SetGrants([]string{"grant"})
	if due := u.Deadline(); due != postsTime {
		t.Errorf("with nothing to send, it dials at %v", due)
	}
	s.sending = true
	if due := u.Deadline(); due != 0 {
		t.Errorf("with a post, it dials at %v", due)
	}
}
