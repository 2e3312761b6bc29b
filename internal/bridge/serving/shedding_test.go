package serving

import (
	"testing"
	"time"
)

func TestOneUsersDevicesLeaveACongestedBridgesPassesToOthers(t *testing.T) {
	var s shedding
	budgets := newUserBudgets()
	for now := time.Second; now < 20*time.Second; now += time.Second {
		s.setCongested(now, true)
		for range 64 {
			_ = s.judge(now, budgets.of("mallory").pass)
		}
		if problem := s.judge(now, budgets.of("ada").pass); problem != nil {
			t.Fatalf("at %v, another user got %v", now, problem)
		}
	}
}
