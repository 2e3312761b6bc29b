package operate

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// hostName wants a letter in the last label, since resolvers differ on what 10.1 or 010.0.0.1 means.
var hostName = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)*[a-z0-9_-]*[a-z][a-z0-9_-]*$`)

// CheckAddresses refuses an address or URL of the listed bridges that cannot lead to exactly one bridge.
// The others are only compared with, so that an old map's faults can be mended one at a time.
func CheckAddresses(listed, all []netmap.Bridge) error {
	users := map[string][]string{}
	for _, bridge := range all {
		places, _ := placesOf(bridge)
		for _, place := range places {
			users[place] = append(users[place], bridge.Name)
		}
	}
	for _, bridge := range listed {
		places, err := placesOf(bridge)
		if err != nil {
			return fmt.Errorf("%s: %w", bridge.Name, err)
		}
		for _, place := range places {
			if names := users[place]; len(names) > 1 {
				return fmt.Errorf("%.80q is listed twice, for %s: each address and each web URL must lead to one port of one bridge",
					place, strings.Join(slices.Compact(names), " and "))
			}
		}
	}
	return nil
}

// placesOf returns where a bridge is dialled, in a form in which two spellings of one place are equal.
func placesOf(bridge netmap.Bridge) ([]string, error) {
	host, port, _ := net.SplitHostPort(bridge.Address)
	address, err := canonicalAddress(host, port)
	if err != nil {
		return nil, fmt.Errorf("%.80q is not HOST:PORT of one bridge: %w", bridge.Address, err)
	}
	if bridge.Web == "" {
		return []string{address}, nil
	}
	web, err := canonicalURL(bridge.Web)
	if err != nil {
		return []string{address}, fmt.Errorf("%.80q is not a ws:// or wss:// URL of one bridge: %w", bridge.Web, err)
	}
	return []string{address, web}, nil
}

// CheckWebURL checks a flag's value, which may be empty.
func CheckWebURL(flag, text string) error {
	if _, err := canonicalURL(text); err != nil && text != "" {
		return fmt.Errorf("%s: %.80q is not a ws:// or wss:// URL: %w", flag, text, err)
	}
	return nil
}

// CheckAddress is the same for HOST:PORT.
func CheckAddress(flag, text string) error {
	host, port, _ := net.SplitHostPort(text)
	if _, err := canonicalAddress(host, port); err != nil && text != "" {
		return fmt.Errorf("%s: %.80q is not HOST:PORT: %w", flag, text, err)
	}
	return nil
}

// canonicalURL keeps the path and the query, by which a proxy may tell bridges apart.
func canonicalURL(text string) (string, error) {
	web, err := url.Parse(text)
	if err != nil {
		return "", errors.Unwrap(err)
	}
	defaultPort := map[string]string{"ws": "80", "wss": "443"}[web.Scheme]
	if defaultPort == "" {
		return "", errors.New("it has another scheme")
	}
	if web.User != nil {
		return "", errors.New("it has a user name, and the map is public")
	}
	address, err := canonicalAddress(web.Hostname(), cmp.Or(web.Port(), defaultPort))
	return address + strings.TrimSuffix(web.RequestURI(), "/"), err
}

func canonicalAddress(host, port string) (string, error) {
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 {
		return "", errors.New("it needs a port from 1 to 65535")
	}
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	ip, err := netip.ParseAddr(host)
	switch ip = ip.Unmap(); {
	case err != nil && !hostName.MatchString(host):
		return "", errors.New("its host is neither an IP address nor a DNS name in ASCII")
	case ip.IsUnspecified():
		return "", errors.New("a server can listen there, but others need the host's own address")
	case ip.IsMulticast() || ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		return "", errors.New("that address stands for many hosts")
	case err == nil:
		host = ip.String()
	}
	return net.JoinHostPort(host, strconv.FormatUint(number, 10)), nil
}
