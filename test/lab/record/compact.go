package record

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"unicode/utf8"
)

// channelsPerDigest share one in a compact record. A wrong head still shows, but not in which of them it was.
const channelsPerDigest = 64

// compactRead has its CompleteUntil counted from Asked, and Asked from that of the read before it.
type compactRead struct {
	// Place is that of its peer in the record.
	Place uint
	Read
}

// compact rewrites a packed record so that it compresses to half. Of the returns it keeps only those of several peers.
func (r *Record) compact() {
	for place, peer := range r.Peers {
		for _, read := range peer.Reads {
			r.Reads = append(r.Reads, compactRead{uint(place), read})
		}
		posts := slices.Clone(peer.Posts)
		for i, p := range posts {
			posts[i].Tried, posts[i].Time, posts[i].Acked = p.Tried-p.Clock, p.Time-p.Clock, p.Acked-p.Clock
		}
		r.Peers[place].Reads, r.Peers[place].Posts = nil, posts
	}
	slices.SortStableFunc(r.Reads, func(a, b compactRead) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Asked, b.Asked))
	})
	var asked int64
	for i, read := range r.Reads {
		r.Reads[i].CompleteUntil, r.Reads[i].Asked, asked = read.CompleteUntil-read.Asked, read.Asked-asked, read.Asked
	}
	r.Watched, r.Figures.Returns = compactHeads(r.Watched), maps.Clone(r.Figures.Returns)
	maps.DeleteFunc(r.Figures.Returns, func(_ int64, back Return) bool { return back.Peers == 1 })
}

func compactHeads(plain []Heads) []Heads {
	all := slices.Clone(plain)
	for i := 1; i < len(all); i++ {
		name, before, shared := plain[i].Channel, plain[i-1].Channel, uint(0)
		for int(shared) < min(len(name), len(before)) && name[shared] == before[shared] && name[shared] < utf8.RuneSelf {
			shared++
		}
		if all[i].Channel, all[i].Prefix = name[shared:], shared; i%channelsPerDigest != 0 {
			all[i].Digest += all[i-1].Digest
			all[i-1].Digest, all[i-1].Carried = 0, true
		}
	}
	return all
}

// expand undoes compact, as far as that can be.
func (r *Record) expand() error {
	var asked int64
	for _, read := range r.Reads {
		if read.Place >= uint(len(r.Peers)) {
			return errors.New("a read belongs to no peer")
		}
		asked += read.Asked
		read.Asked, read.CompleteUntil = asked, asked+read.CompleteUntil
		r.Peers[read.Place].Reads = append(r.Peers[read.Place].Reads, read.Read)
	}
	for _, peer := range r.Peers {
		for i, p := range peer.Posts {
			peer.Posts[i].Tried, peer.Posts[i].Time, peer.Posts[i].Acked = p.Tried+p.Clock, p.Time+p.Clock, p.Acked+p.Clock
		}
	}
	name := ""
	for i, heads := range r.Watched {
		if heads.Prefix > uint(len(name)) {
			return errors.New("a watched channel has no name")
		}
		name = name[:heads.Prefix] + heads.Channel
		r.Watched[i].Channel, r.Watched[i].Prefix = name, 0
	}
	r.Reads, r.Compact = nil, false
	return nil
}
