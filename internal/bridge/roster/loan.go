package roster

// A member may borrow channels from its standby, which pushes them and gives it no place in their meshes (journal/bugs/K33.md).

type userInShard struct {
	user  string
	shard uint32
}

// beginLoan lets a standby join and watch channels if it has a pass. A user may borrow on as many as could fail over to this seat.
func (a *admission) beginLoan(peer *member) {
	if peer.primary || peer.borrows || !peer.Returning {
		return
	}
	if user := (userInShard{peer.user, peer.Shard}); peer.UserPlaces == 0 || a.directory.borrowers[user] < userShare(peer, true) {
		peer.borrows = true
		a.directory.borrowers[user]++
	}
}

// endLoan also precedes a standby's promotion, after which it asks for all the channels that it still wants.
func (a *admission) endLoan(peer *member) {
	if !peer.borrows {
		return
	}
	for m := range peer.joined.All {
		a.channels.leave(m)
	}
	a.watches.forget(peer)
	peer.borrows = false
	user := userInShard{peer.user, peer.Shard}
	a.directory.borrowers[user]--
	if a.directory.borrowers[user] == 0 {
		delete(a.directory.borrowers, user)
	}
}
