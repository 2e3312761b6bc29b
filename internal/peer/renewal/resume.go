package renewal

import "time"

// LeavePath is for a peer that has left its network path. If it needs a grant, its next Tick asks for one.
func (r *Renewal) LeavePath(now time.Duration) { r.startAfresh(now) }
