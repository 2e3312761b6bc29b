package wire

import "strings"

// Slow reports whether work is to leave a seat.
func (f Finding) Slow() bool { return f >= Finding_FINDING_SLOW_DISK }

// Label names a finding in a status or a metric.
func (f Finding) Label() string { return strings.ToLower(strings.TrimPrefix(f.String(), "FINDING_")) }

// Of returns the finding about a bridge.
func (v *Verdict) Of(bridge string) Finding {
	if v.GetBridge() != bridge {
		return Finding_FINDING_SOUND
	}
	return v.GetFinding()
}
