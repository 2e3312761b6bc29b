package signals

import (
	"fmt"
	"testing"
	"time"
)

func TestOneUsersListeningsStayInASeatsRoomAndKeepNobodyOut(t *testing.T) {
	const fit = 2000
	w, told := newWorld(3), Told{Online: true}
	w.seats["0"] = NewSeat(end{w, 0}, fit*readerBytes)
	var hers []*Channel
	for i := range 5 * fit {
		hers = append(hers, w.couriers[1].Listen(fmt.Sprint("own/", i), "mallory", told))
	}
	w.pass(time.Second)
	club := w.couriers[1].Listen("club", "ada", told)
	if w.pass(time.Second); len(w.seats["0"].boards) > fit/2+1 || club.online != 1 {
		t.Errorf("the seat has %d boards, and the club has %d online", len(w.seats["0"].boards), club.online)
	}
	last := len(hers) - 1
	for _, channel := range hers[:last] {
		w.couriers[1].Release(channel, "mallory", told)
	}
	if w.pass(retryGap); hers[last].online != 1 || w.seats["0"].room.bytes != 2*(readerBytes+hashBytes) {
		t.Errorf("once there is room, her last channel has %d online, and the seat counts %d bytes", hers[last].online, w.seats["0"].room.bytes)
	}
}

func TestARefusedListeningIsTakenOnceThereIsAnyRoom(t *testing.T) {
	const fit = 100
	w, told := newWorld(3), Told{Signals: true}
	w.seats["0"] = NewSeat(end{w, 0}, fit*readerBytes)
	var crowd []*Channel
	for i := range fit {
		crowd = append(crowd, w.couriers[1].Listen(fmt.Sprint(i), fmt.Sprint(i), told))
	}
	w.pass(time.Second)
	club := w.couriers[2].Listen("club", "ada", told)
	w.pass(time.Second)
	refused := w.seats["0"].askers.Get("2")
	if w.pass(3 * retryGap); club.hasSignals || w.seats["0"].askers.Get("2") != refused {
		t.Fatal("a full seat has taken the listening, or has had its bridge begin afresh")
	}
	w.couriers[1].Release(crowd[0], "0", told)
	if w.pass(2 * time.Second); !club.hasSignals {
		t.Error("the listening is still refused")
	}
}
