package link

// ResetOnClose has Close cost one packet, which TCP never repeats, and end the repeats of what was written before.
// An orderly close costs four or more, just when a full host sheds its links.
func (l *Link) ResetOnClose() { l.socket.resetOnClose() }
