package access

import (
	"slices"
	"strings"
)

// Separator divides a channel's name into the parts that Members looks at.
const Separator = "/"

// Scope is a set of channels.
type Scope struct {
	Channels Names `json:"channels,omitempty"`
	// Prefixes cover every channel that begins with one, so "" covers them all.
	Prefixes Names `json:"prefixes,omitempty"`
	// Members are prefixes that cover a channel only if the user is one of its whole parts after the prefix.
	// A user whose name holds the separator is no part of any.
	Members Names `json:"members,omitempty"`
	// Except is left out, whatever the other fields say.
	Except *Scope `json:"except,omitempty"`
}

// Names is a list in a scope.
type Names []string

// Everything returns the scope of all channels.
func Everything() Scope { return Scope{Prefixes: []string{""}} }

// Covers reports whether the channel is in a user's scope. The channel "" stands for all of them at once.
func (s Scope) Covers(user, channel string) bool {
	return s.names(user, channel) && !s.Except.touches(user, channel)
}

// touches is Covers for an exception, which may be nil. One channel is enough to keep a scope from covering all.
func (s *Scope) touches(user, channel string) bool {
	if s == nil {
		return false
	}
	if channel == "" {
		return len(s.Channels)+len(s.Prefixes)+len(s.Members) > 0
	}
	return s.Covers(user, channel)
}

// mayReachUnder is false if no channel of the scope begins with the prefix.
func (s Scope) mayReachUnder(prefix string) bool {
	under := func(name string) bool { return strings.HasPrefix(name, prefix) }
	overlaps := func(own string) bool { return under(own) || strings.HasPrefix(prefix, own) }
	return slices.ContainsFunc(s.Channels, under) || slices.ContainsFunc(s.Prefixes, overlaps) || slices.ContainsFunc(s.Members, overlaps)
}

func (s Scope) names(user, channel string) bool {
	return channel != "" && slices.Contains(s.Channels, channel) ||
		slices.ContainsFunc(s.Prefixes, func(prefix string) bool { return strings.HasPrefix(channel, prefix) }) ||
		slices.ContainsFunc(s.Members, func(prefix string) bool {
			parts, under := strings.CutPrefix(channel, prefix)
			if prefix != "" && !strings.HasSuffix(prefix, Separator) {
				// The rest of the part in which the prefix ends is no whole one.
				_, parts, _ = strings.Cut(parts, Separator)
			}
			return under && slices.Contains(strings.Split(parts, Separator), user)
		})
}
