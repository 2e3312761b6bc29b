package operate

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// ParseHosts reads a list of bridges, one a line: NAME HOST:PORT KEY [zone=ZONE] [web=URL].
// A # begins a comment. A known bridge keeps each option that its line leaves out.
func ParseHosts(text string, known ...netmap.Bridge) (bridges []netmap.Bridge, err error) {
	if !utf8.ValidString(text) {
		return nil, errors.New("the list of hosts is not UTF-8")
	}
	for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		bridge, err := parseHost(fields, known)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if slices.ContainsFunc(bridges, func(b netmap.Bridge) bool {
			return b.Name == bridge.Name || b.Address == bridge.Address || b.Key == bridge.Key
		}) {
			return nil, fmt.Errorf("line %d: an earlier line has the same name, address or key", i+1)
		}
		bridges = append(bridges, bridge)
	}
	if len(bridges) == 0 {
		return nil, errors.New("the list names no host")
	}
	if err := CheckAddresses(bridges, bridges); err != nil {
		return nil, err
	}
	return bridges, nil
}

func parseHost(fields []string, known []netmap.Bridge) (bridge netmap.Bridge, err error) {
	if len(fields) < 3 {
		return bridge, errors.New("want NAME HOST:PORT KEY [zone=ZONE] [web=URL]")
	}
	bridge.Name, bridge.Address = fields[0], fields[1]
	if bridge.Key, err = identity.Parse(fields[2]); err != nil {
		return bridge, err
	}
	if i := slices.IndexFunc(known, func(b netmap.Bridge) bool { return b.Key == bridge.Key }); i >= 0 {
		bridge.Zone, bridge.Web = known[i].Zone, known[i].Web
	}
	for _, option := range fields[3:] {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "zone":
			bridge.Zone = value
		case "web":
			bridge.Web = value
		default:
			return bridge, fmt.Errorf("%.80q is neither zone=ZONE nor web=URL", option)
		}
	}
	_, err = placesOf(bridge)
	return bridge, err
}
