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
}

// Names is a list in a scope.
type Names []string

// Everything returns the scope of all channels.
func Everything() Scope { return Scope{Prefixes: []string{""}} }

// Covers reports whether the channel is in a user's scope.
func (s Scope) Covers(user, channel string) bool {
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
