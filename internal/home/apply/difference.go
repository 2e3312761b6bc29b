package apply

// Difference is how this seat's heads compare with another's at one place in the log. Each field names
// a channel that shows it, or is empty.
type Difference struct {
	// This seat has fewer messages in Lacks, more in Exceeds, and as many but others in Forks.
	Lacks, Exceeds, Forks string
}

// Add compares one channel.
func (d *Difference) Add(channel string, here, there Mark) {
	switch mine, theirs := here.ID.Seq(), there.ID.Seq(); {
	case mine < theirs:
		d.Lacks = max(d.Lacks, channel)
	case mine > theirs:
		d.Exceeds = max(d.Exceeds, channel)
	case here != there:
		d.Forks = max(d.Forks, channel)
	}
}

// Against names a channel in which this seat may be the wrong one. A seat that skips a message gives
// other IDs to the next ones, so forks say nothing against the seat that has more.
func (d Difference) Against() string {
	if d.Lacks == "" && d.Exceeds == "" {
		return d.Forks
	}
	return d.Lacks
}

// Outdone reports whether the other seat has messages that this one lacks, and the reverse is not so.
func (d Difference) Outdone() bool { return d.Lacks != "" && d.Exceeds == "" }
