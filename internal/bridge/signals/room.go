package signals

const (
	// These are rough figures for a seat's memory. A reader's has the board of a channel that only it reads.
	readerBytes, hashBytes, markBytes = 600, 8, 1 << 10
	// A user who alone listens to over ordinaryChannels cannot take the second half of the room, so a few such keep nobody else out.
	ordinaryChannels = 200
)

// room holds a seat's readers to their part of the bridge's memory.
type room struct {
	mostBytes, bytes int
	// byUser counts the readers that serve only one.
	byUser map[uint64]int
}

func (r *room) admits(onlyUser uint64) bool {
	return r.bytes < r.mostBytes/2 || r.bytes < r.mostBytes && r.byUser[onlyUser] < ordinaryChannels
}

// refusals are the users whose listenings at one bridge have found no room. All who found it full count as user 0.
type refusals map[uint64]bool

func (r *room) refuse(onlyUser uint64, refused refusals) {
	if r.bytes >= r.mostBytes {
		refused[0] = true
	} else {
		refused[onlyUser] = true
	}
}

func (r *room) admitsAny(refused refusals) bool {
	for user := range refused {
		if r.admits(user) {
			return true
		}
	}
	return false
}

func (r *room) count(of *reader, change int) {
	r.bytes += change * (readerBytes + hashBytes*len(of.hashes))
	if r.byUser[of.onlyUser] += change; of.onlyUser == 0 || r.byUser[of.onlyUser] == 0 {
		delete(r.byUser, of.onlyUser)
	}
}
