package healer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/home/placement"
)

// Status is what healing does or waits for in the whole network, as one bridge sees it.
type Status struct {
	// Starting is set, and nothing else, until the bridge has had the time to hear from every other.
	Starting bool `json:"starting,omitempty"`
	Paused   bool `json:"paused,omitempty"`
	// Down are the bridges that have seats and are not heard.
	Down []string `json:"down,omitempty"`
	// Vacant and Moving count shards. Blocked counts the vacant seats and full disks that are overdue and lack a bridge with room.
	Vacant  int `json:"vacant"`
	Moving  int `json:"moving"`
	Blocked int `json:"blocked"`
	// Notes say it all in sentences.
	Notes []string `json:"notes,omitempty"`
}

// Status is as of the last Tick.
func (h *Healer) Status() Status {
	if h.now <= reportInterval(h.netmap)+TickInterval {
		return Status{Starting: true}
	}
	s := Status{Paused: h.paused && h.netmap.Limits.HealAfter() > 0, Down: h.down, Blocked: len(h.plan.Homeless) + len(h.cramped)}
	if s.Paused {
		s.Notes = append(s.Notes, fmt.Sprintf("paused, since over a quarter of the bridges are down (%s): start them, or replace those that are gone for good", strings.Join(h.down, ", ")))
	}
	for number := range h.fleet.Shards {
		c := &h.shards[number]
		if c.vacant {
			s.Vacant++
		}
		switch {
		case c.newcomer != "" && c.leaving != "":
			s.Moving++
			s.Notes = append(s.Notes, fmt.Sprintf("shard %d: %s is copying, to take over from %s", number, c.newcomer, c.leaving))
		case c.newcomer != "":
			s.Moving++
			s.Notes = append(s.Notes, fmt.Sprintf("shard %d: %s is copying, to take the vacant seat", number, c.newcomer))
		case c.vacant:
			s.Notes = append(s.Notes, fmt.Sprintf("shard %d: the seat of %s is vacant, and %s", number, c.absentee, h.whyVacant(number)))
		}
	}
	for _, name := range h.cramped {
		s.Notes = append(s.Notes, fmt.Sprintf("the disk of %s is full, and %s", name, noRoom))
	}
	return s
}

const noRoom = "no other bridge can take a seat, for lack of disk or of links, or because it is being replaced, keeps failing or keeps an old copy of the shard: add a bridge"

func (h *Healer) whyVacant(shard int) string {
	wait := h.netmap.Limits.HealAfter()
	switch left := wait - h.shards[shard].awayFor; {
	case wait == 0:
		return "healing is off"
	case h.paused:
		return "healing is paused"
	case h.fleet.Shards[shard].Leader == placement.Nobody:
		return "healing waits for the shard to have a leader, since it never forces"
	case slices.Contains(h.plan.Homeless, shard):
		return noRoom
	case left > 0:
		return fmt.Sprintf("another bridge gets it in %v", max(left.Round(time.Second), time.Second))
	}
	return "it waits its turn, since a bridge sends and takes one copy at a time"
}
