package uplink

import "time"

// Tally counts a peer's dials of bridges, its moves and its timeouts, by cause.
type Tally struct {
	// A hedge is dialled beside a slow primary, and an urgent standby beside one in doubt.
	DialsForMap     uint64 `json:"dials_for_map"`
	DialsPrimary    uint64 `json:"dials_primary"`
	DialsHedge      uint64 `json:"dials_hedge"`
	DialsStandby    uint64 `json:"dials_standby"`
	DialsUrgent     uint64 `json:"dials_urgent"`
	DialsThirdSeat  uint64 `json:"dials_third_seat"`
	DialsKeptInLine uint64 `json:"dials_kept_in_line"`
	DialsRefused    uint64 `json:"dials_refused"`
	DialsFailed     uint64 `json:"dials_failed"`

	MovesClosed   uint64 `json:"moves_closed"`
	MovesSilent   uint64 `json:"moves_silent"`
	MovesStale    uint64 `json:"moves_stale"`
	MovesHandover uint64 `json:"moves_handover"`

	TimeoutsDial    uint64 `json:"timeouts_dial"`
	TimeoutsStandby uint64 `json:"timeouts_standby"`
	// TimeoutsPrimary counts those that no standby could replace.
	TimeoutsPrimary uint64 `json:"timeouts_primary"`
}

// ending is why a link is dropped.
type ending int

const (
	givenUp ending = iota
	closed
	refused
	handedOver
)

func (u *Uplink) countDial(c *conn) {
	switch t := &u.Tally; {
	case c == &u.primary:
		t.DialsPrimary++
	case c == &u.third:
		t.DialsThirdSeat++
	case !u.primary.welcomed:
		t.DialsHedge++
	case c.urgent:
		t.DialsUrgent++
	default:
		t.DialsStandby++
	}
}

func (u *Uplink) countDrop(now time.Duration, c *conn) {
	switch t := &u.Tally; {
	case !c.welcomed && c.end == refused:
		t.DialsRefused++
	case !c.welcomed && c.end == closed:
		t.DialsFailed++
	case !c.welcomed:
		t.TimeoutsDial++
	case c != &u.primary:
		if c.end == givenUp {
			t.TimeoutsStandby++
		}
	case c.end == handedOver:
		t.MovesHandover++
	case c.end != givenUp:
		t.MovesClosed++
	case !u.standby.welcomed:
		t.TimeoutsPrimary++
	case now >= u.doubtAt():
		t.MovesSilent++
	default:
		t.MovesStale++
	}
}
