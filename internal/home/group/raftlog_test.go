package group

import (
	"log/slog"
	"strings"
	"testing"
)

func TestRaftsErrorsAreLoggedAndItsRoutineIsNot(t *testing.T) {
	var log strings.Builder
	logger := newRaftLogger(slog.New(slog.NewTextHandler(&log, nil)))
	logger.Infof("%d became follower", 1)
	logger.Errorf("%d is out of range", 2)
	if got := log.String(); strings.Contains(got, "follower") || !strings.Contains(got, `level=ERROR msg="raft: 2 is out of range"`) {
		t.Errorf("the log has %q", got)
	}
}
