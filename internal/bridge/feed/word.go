package feed

// AskWord asks for a quorum check at a home, whose outcome Covers shows.
func (r *Reader) AskWord(shard uint32) { r.wantWord(&r.homes[shard]) }
