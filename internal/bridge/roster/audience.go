package roster

// Peers returns how many have this bridge as their primary.
func (r *Roster) Peers() (peers int) {
	for _, count := range r.counts {
		peers += count.own
	}
	return peers
}
