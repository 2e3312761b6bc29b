package operate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// twins names each bridge whose key the others hear from two processes at once.
func (s Survey) twins(m *netmap.Map) (faults []string) {
	for _, listed := range m.Bridges {
		var hosts []string
		for _, report := range s {
			if report.Status != nil {
				hosts = append(hosts, report.Status.Twins[listed.Name]...)
			}
		}
		if len(hosts) > 0 {
			slices.Sort(hosts)
			faults = append(faults, fmt.Sprintf("%s has a twin: two processes use its key, and call from %s: stop the one that is not at %s, or replace the bridge if its key was stolen",
				listed.Name, strings.Join(slices.Compact(hosts), " and "), listed.Address))
		}
	}
	return faults
}
