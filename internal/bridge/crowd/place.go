package crowd

import "time"

const (
	// fairShare is the most places that a user keeps while another, who has fewer, waits.
	fairShare = Places / 16
	// idleTime is how long a read may wait for its reader while others wait for its place.
	idleTime = 3 * time.Second
)

// Place is a read that has passed the Gate.
type Place struct {
	User    string
	Entered time.Duration
	// Idle is whether it waits for its reader, as it has since IdleAt.
	Idle   bool
	IdleAt time.Duration
	// End ends the read, which may come back after the wait.
	End func(wait time.Duration)
}

// Holders are the places that are taken. The zero value has none.
type Holders struct {
	places map[*Place]bool
	byUser map[string]int
}

// Enter admits a read, if need be in the place of one whose user has over its share, or else of the
// one that has been idle for longest. Otherwise it returns how long the read should wait.
func (h *Holders) Enter(now time.Duration, gate *Gate, place *Place) (wait time.Duration) {
	if gate.Inside() >= Places {
		if loser := h.loser(now, place.User); loser != nil {
			h.Leave(now, gate, loser)
			loser.End(gate.book(now))
		}
	}
	wait, admitted := gate.Enter(now)
	if !admitted {
		return wait
	}
	if h.places == nil {
		h.places, h.byUser = map[*Place]bool{}, map[string]int{}
	}
	place.Entered, h.places[place] = now, true
	h.byUser[place.User]++
	return 0
}

func (h *Holders) loser(now time.Duration, to string) (loser *Place) {
	greediest, most := "", max(fairShare, h.byUser[to]+1)
	for user, places := range h.byUser {
		if places > most {
			greediest, most = user, places
		}
	}
	for place := range h.places {
		switch {
		case greediest != "":
			if place.User == greediest && (loser == nil || place.Entered < loser.Entered) {
				loser = place
			}
		case place.Idle && now-place.IdleAt >= idleTime && (loser == nil || place.IdleAt < loser.IdleAt):
			loser = place
		}
	}
	return loser
}

// Has reports whether a read holds its place.
func (h *Holders) Has(place *Place) bool { return h.places[place] }

// Leave gives a place back, unless it has been taken away or was never had.
func (h *Holders) Leave(now time.Duration, gate *Gate, place *Place) {
	if !h.places[place] {
		return
	}
	delete(h.places, place)
	if h.byUser[place.User]--; h.byUser[place.User] == 0 {
		delete(h.byUser, place.User)
	}
	gate.Leave(now, place.Entered)
}
