package replica

import "github.com/shardline/shardline/internal/home/marks"

// A map that raises a shard's epoch only stops the old one, which loses nothing. The survivor begins the new epoch on
// an order, which lasts as long as the operator's command. So no force waits on a disk while its consent goes stale.

// WaitingForOrder is Status.Waiting on a survivor that has no order.
const WaitingForOrder = WaitingForOperator + "no command is forcing this shard, and its new epoch has not begun, so force it again"

// Order is the operator's word that an epoch may begin from one copy. The zero value is none.
type Order struct {
	Epoch uint32 `json:"epoch"`
	// LogEnd is the survivor's copy as the operator saw it.
	LogEnd Copy `json:"log_end"`
	// Marks are what the bridges remember of that copy's epoch.
	Marks []marks.Mark `json:"marks"`
	// SkipsSearch lets the epoch begin during WaitingForTraceSearch, and so withhold older history until its seats have searched that.
	SkipsSearch bool `json:"skips_search,omitempty"`
}

// WantsOrder reports whether this seat is a survivor that may have to begin its epoch.
func (r *Replica) WantsOrder() bool {
	return r.roll.calling && r.members.layout.Epoch > 0 && r.members.survivor()
}

// SetOrder says which order is in effect. It comes before each round of events in which the seat wants one.
func (r *Replica) SetOrder(order Order) { r.roll.order = order }

// LogEnd returns how far this seat's log goes.
func (r *Replica) LogEnd() Copy { return CopyOf(r.disk.hard, r.disk.tail) }

// ordered reports whether the operator has asked for this epoch, from the very copy that the seat has.
func (rc *rollCall) ordered() bool {
	own, seen := CopyOf(rc.disk.hard, rc.disk.tail), rc.order.LogEnd
	return rc.order.Epoch == rc.members.layout.Epoch && !own.Later(seen) && !seen.Later(own)
}
