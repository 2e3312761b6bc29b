package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// denialTime shows whether the primary still answers, and spares a peer that renews promptly its channels.
const denialTime = 3 * time.Second

// denial is a bridge's word that the peer has no current grant. Only the primary ends channels one by
// one, so without it they would wait in silence.
type denial struct {
	problem  *wire.Problem
	standsAt time.Duration
}

func (u *Uplink) noteDenial(now time.Duration, c *conn, problem *wire.Problem) {
	if problem.Code == wire.Code_CODE_DENIED && !u.mayHaveMissedGrant(now, c) && u.denial.problem == nil {
		u.denial = denial{problem, now + denialTime}
	}
}

func (d denial) deadline() time.Duration {
	if d.problem == nil {
		return wire.Never
	}
	return d.standsAt
}

func (u *Uplink) tickDenial(now time.Duration) {
	if now < u.denial.deadline() {
		return
	}
	problem := u.denial.problem
	if u.denial = (denial{}); !u.Answering() {
		u.Effects.ShutOut(now, problem)
	}
}
