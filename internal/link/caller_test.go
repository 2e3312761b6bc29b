package link

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestADoorHangsUpOnAWebCallerThatItCannotLetIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(schedule.Fixed(1/time.Minute.Seconds(), 1), func() {})
		_ = scheduler.AwaitHandshake(t.Context(), schedule.Due)
		door := NewDoor(DoorLimits{Scheduler: scheduler, Connections: 10})
		near, _ := net.Pipe()
		began := time.Now()
		if err := door.arrive(near).waitAsWeb(t.Context()); !errors.Is(err, errTurnedAway) || time.Since(began).Round(time.Second) != wire.WebLine {
			t.Errorf("its wait ended after %v with: %v", time.Since(began), err)
		}
		if counts := door.Counts(); counts != (DoorCounts{GaveUp: 1}) {
			t.Errorf("the door did %+v", counts)
		}
	})
}
