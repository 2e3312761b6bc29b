package operate

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Warnings lists what an operator should know, though it is no fault.
func (s Survey) Warnings(m *netmap.Map) []string {
	m = s.InForce(m)
	return slices.Concat(Weaknesses(m), s.nearlyFull(m), s.weakNotes(), s.SlowSeats(), s.valuesAwaitingUpgrade(), s.Doubtful(), s.siftingsAwaitingUpgrade())
}

func (s Survey) weakNotes() (warnings []string) {
	for _, report := range s {
		if report.Status != nil && report.Status.NotesWeakness != "" {
			warnings = append(warnings, report.Name+" "+report.Status.NotesWeakness)
		}
	}
	return warnings
}
