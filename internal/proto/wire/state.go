package wire

import (
	"strings"
	"time"
)

// StateLogPrefix begins the name of the log in which a channel's state is saved. It is not UTF-8, so no peer can name such a log.
const StateLogPrefix = "\xff"

// StateWait is the longest that a bridge holds a request for changes.
const StateWait = 20 * time.Second

// StateLog returns the name of a channel's state log.
func StateLog(channel string) string { return StateLogPrefix + channel }

// IsStateLog tells a state log's name from a channel's.
func IsStateLog(name string) bool { return strings.HasPrefix(name, StateLogPrefix) }

// ChannelOf returns the channel to which a log belongs.
func ChannelOf(log string) string { return strings.TrimPrefix(log, StateLogPrefix) }

// ShownName is a channel's or a state log's name, for an operator.
func ShownName(log string) string {
	if IsStateLog(log) {
		return ChannelOf(log) + " (state)"
	}
	return log
}

// HasText reports whether a record of the kind holds what a user wrote, which a purge may have to take off the disks.
func (k Kind) HasText() bool { return k == Kind_KIND_POST || k == Kind_KIND_STATE }

func (m *StatePage) kind() isFrame_Kind { return &Frame_StatePage{m} }
