package access

import (
	"slices"
	"strings"
)

// Separator divides a channel's name into the parts that Members looks at.
const Separator = "/"

// Scope is a set of channels.
type Scope struct {
	Channels []string `json:"channels,omitempty"`
	// Prefixes cover every channel that begins with one, so "" covers them all.
	Prefixes []string `json:"prefixes,omitempty"`
	// Members are prefixes that cover a channel only if the user is one of its parts after the prefix.
	// A user whose name holds the separator is no part of any.
	Members []string `json:"members,omitempty"`
}

// Everything returns the scope of all channels.
func Everything() Scope { return Scope{Prefixes: []string{""}} }

// Covers reports whether the channel is in a user's scope.
func (s Scope) Covers(user, channel string) bool {
	return slices.Contains(s.Channels, channel) ||
		slices.ContainsFunc(s.Prefixes, func(prefix string) bool { return strings.HasPrefix(channel, prefix) }) ||
		slices.ContainsFunc(s.Members, func(prefix string) bool {
			parts, under := strings.CutPrefix(channel, prefix)
			return under && slices.Contains(strings.Split(parts, Separator), user)
		})
}
