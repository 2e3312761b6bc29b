package roster

// Peers returns how many have this bridge as their primary.
func (r *Roster) Peers() (peers int) {
	for _, count := range r.counts {
		peers += count.own
	}
	return peers
}

// countedEach is how many memberships of one user, over all its devices, count in audiences. Homes throttle
// by those, so a few accounts that join everything must not pass for a crowd.
const countedEach = 64

// Audience returns how many of the bridge's peers count as a channel's members.
func (r *Roster) Audience(channel string) int {
	if t := r.topics.Get(channel); t != nil {
		return t.audience
	}
	return 0
}

func (r *Roster) enterAudience(m *membership) {
	counted := r.count(m.peer.Shard).counted
	if m.counted = counted[m.peer.user] < countedEach; m.counted {
		counted[m.peer.user]++
		m.topic.audience++
	}
}

func (r *Roster) leaveAudience(m *membership) {
	if counted := r.count(m.peer.Shard).counted; m.counted {
		m.topic.audience--
		if counted[m.peer.user]--; counted[m.peer.user] == 0 {
			delete(counted, m.peer.user)
		}
	}
}
