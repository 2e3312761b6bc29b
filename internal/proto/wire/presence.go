package wire

import "time"

const (
	// MaxPresenceUsers bounds those that one Presence names.
	MaxPresenceUsers = 1000
	// MaxDevices bounds what is told of each.
	MaxDevices = 16
	// HailedTime is how long a peer speaks with its beats after a Hail. Those wake a phone's radio anyway, and it then
	// needs no further Hail however often it is asked about.
	HailedTime = 2 * time.Minute
	// HailedGap is the silence after which it does so.
	HailedGap = 2 * time.Second
	// PresenceTime is how long a server waits for the others' answers.
	PresenceTime = 5 * time.Second
)

func (m *Presence) kind() isFrame_Kind { return &Frame_Presence{m} }
func (m *Present) kind() isFrame_Kind  { return &Frame_Present{m} }
func (m *Hail) kind() isFrame_Kind     { return &Frame_Hail{m} }
