package wire

import "time"

// Limits of signals.
const (
	MaxSignalBytes    = 256
	MaxSignalLifetime = time.Minute
	// MaxListenings lets a link have the signals of all that it joins, and the online counts of all that it watches.
	MaxListenings = 2 * MaxChannels
)

func (m *Signal) kind() isFrame_Kind    { return &Frame_Signal{m} }
func (m *Signalled) kind() isFrame_Kind { return &Frame_Signalled{m} }
func (m *Listen) kind() isFrame_Kind    { return &Frame_Listen{m} }
func (m *Heard) kind() isFrame_Kind     { return &Frame_Heard{m} }
func (m *Pins) kind() isFrame_Kind      { return &Frame_Pins{m} }
func (m *Boards) kind() isFrame_Kind    { return &Frame_Boards{m} }
