package serving

import "testing"

func TestLinksGetFewerReadsAsTheRoomIsSpent(t *testing.T) {
	for running, want := range map[int32]int{99: 8, 100: assuredReads, 199: assuredReads, 200: 1} {
		room, reads := readRoom{most: 100}, 0
		room.running.Store(running)
		room.histories.Store(running)
		for reads < 8 && room.admitsHistory(reads) {
			reads++
		}
		if reads != want {
			t.Errorf("beside %d reads, a link gets %d", running, reads)
		}
	}
}

func TestHeldFollowersLeaveALinkItsAssuredReads(t *testing.T) {
	room := readRoom{most: 100}
	if room.running.Store(1000); !room.admitsHistory(assuredReads - 1) {
		t.Error("a link gets only one read")
	}
}
