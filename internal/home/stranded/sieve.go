package stranded

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// One question to the holders is about this many posts, or this many bytes of them.
const pagePosts, pageBytes = 1024, 4 << 20

// Ask says of each post whether the shard's holders have it, or have expired it. It fails if too few of them answer.
type Ask func([]Post) (held []bool, _ error)

func (ask Ask) noteHeld(posts []Post, into map[digest]bool) error {
	for some := range slices.Chunk(posts, pagePosts) {
		held, err := ask(some)
		if err != nil {
			return err
		}
		for i, post := range some {
			if held[i] {
				into[post.digest()] = true
			}
		}
	}
	return nil
}

// Sieve takes the posts of an idle copy, and keeps those that are not settled. All of them count only once Flush has succeeded.
type Sieve struct {
	Ask Ask
	// IsGone reports whether a post has been deleted or has expired, as far as the bridge knows.
	IsGone func(Post) (bool, error)
	// Keep gets the stranded posts.
	Keep func([]Post) error

	page  []Post
	bytes int
}

// Take keeps none of the post's memory.
func (s *Sieve) Take(post Post) error {
	post.Record = slices.Clone(post.Record)
	if s.page, s.bytes = append(s.page, post), s.bytes+len(post.Record); len(s.page) < pagePosts && s.bytes < pageBytes {
		return nil
	}
	return s.Flush()
}

// Flush settles or keeps the posts that have been taken.
func (s *Sieve) Flush() error {
	page := s.page
	if s.page, s.bytes = nil, 0; len(page) == 0 {
		return nil
	}
	held, err := s.Ask(page)
	if err != nil {
		return err
	}
	var lacking []Post
	for i, post := range page {
		if held[i] {
			continue
		}
		if gone, err := s.IsGone(post); err != nil {
			return err
		} else if !gone {
			lacking = append(lacking, post)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return s.Keep(lacking)
}

// DropHeld asks about every post again, and drops those that the holders have by now.
func (f *Files) DropHeld(ask Ask) error {
	settled := map[digest]bool{}
	for after := (Place{}); ; {
		page, err := f.Page(after, pageBytes)
		if err != nil {
			return err
		} else if len(page) == 0 {
			break
		}
		if err := ask.noteHeld(page, settled); err != nil {
			return err
		}
		after = page[len(page)-1].Place()
	}
	if len(settled) == 0 {
		return nil
	}
	return f.Drop(func(post Post) bool { return post.Standing != givenUp && settled[post.digest()] })
}

// IsGone reports whether the post lies before a cutoff, or is covered by a tombstone, an erasure or a trace.
func (p Post) IsGone(cutoff expiry.Cutoff, tombstones func(apply.Name) ([]apply.Tombstone, error)) (bool, error) {
	if p.Record.ID().Stamp() < cutoff.Over(expiry.Scope{Name: p.Channel}) {
		return true, nil
	}
	record := p.Record.AsFirst()
	name := apply.NameOfRecord(p.Channel, record)
	trace := apply.NewTombstone(p.Channel, record, nil).Under(record.ID().Stamp() + 1)
	for _, under := range []apply.Name{name, {User: name.User}, trace.Name()} {
		known, err := tombstones(under)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(known, func(t apply.Tombstone) bool { return t.IsTrace() || t.CoversUnder(record, cutoff) }) {
			return true, nil
		}
	}
	return false, nil
}
