package replica

import (
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
)

// guest is a bridge that a Fill in an answering seat's log names. The caller may have committed that Fill, saved messages
// with the guest alone, and then gone back to an old disk. So its roll call needs the guest's answer too.
type guest struct {
	key    identity.Key
	answer *savepb.Answer
}

func (rc *rollCall) noteInvited(answer *savepb.Answer) {
	for _, invited := range answer.Invited {
		var key identity.Key
		copy(key[:], invited)
		if !rc.invites(key) && rc.members.record.SeatOf(key) == Nobody {
			rc.guests = append(rc.guests, guest{key: key})
		}
	}
}

func (rc *rollCall) invites(bridge identity.Key) bool {
	return slices.ContainsFunc(rc.guests, func(g guest) bool { return g.key == bridge })
}

// awaitedGuest returns one that has yet to answer, or the zero key.
func (rc *rollCall) awaitedGuest() identity.Key {
	for _, g := range rc.guests {
		if g.answer == nil {
			return g.key
		}
	}
	return identity.Key{}
}

// callGuests sends the record along. A guest with a newer one sends that instead of an answer.
func (rc *rollCall) callGuests() {
	if key := rc.awaitedGuest(); key != (identity.Key{}) {
		rc.sender.sendTo(key, 0, &savepb.Envelope{SeatRecord: rc.members.record.Encode(), Kind: &savepb.Envelope_Call{Call: &savepb.Call{Again: rc.again()}}})
	}
}

func (rc *rollCall) takeGuestAnswer(from identity.Key, answer *savepb.Answer) {
	if i := slices.IndexFunc(rc.guests, func(g guest) bool { return g.key == from }); i >= 0 && rc.calling && answer.Again == rc.again() {
		rc.guests[i].answer = answer
		rc.conclude()
	}
}
