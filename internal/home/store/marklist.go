package store

import (
	"hash/crc32"
	"io"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// MarkList keeps the marks that another seat has sent out of memory, until they can be used.
type MarkList struct {
	scratch scratch
	// pages has each one's size and checksum.
	pages []markPage
	bytes int
}

type markPage struct{ bytes, sum uint32 }

// NewMarkList returns an empty one, which must be closed.
func (s *Shard) NewMarkList() *MarkList {
	const mostBytes = 256 << 10
	return &MarkList{scratch: scratch{folder: s.store.folder, mostBytes: mostBytes}}
}

// Add appends a page.
func (l *MarkList) Add(marks []*savepb.Mark) error {
	if len(marks) == 0 {
		return nil
	}
	page := savepb.Encode(&savepb.Marks{Marks: marks})
	l.pages, l.bytes = append(l.pages, markPage{uint32(len(page)), crc32.ChecksumIEEE(page)}), l.bytes+len(page)
	l.scratch.unwritten = append(l.scratch.unwritten, page...)
	return l.scratch.spill()
}

// Bytes is the size of all pages.
func (l *MarkList) Bytes() int { return l.bytes }

// Pages is a replica.MarkPages.
func (l *MarkList) Pages(take func([]*savepb.Mark) error) error {
	from := l.scratch.read()
	for _, p := range l.pages {
		var page savepb.Marks
		data := make([]byte, p.bytes)
		if _, err := io.ReadFull(from, data); err != nil {
			return err
		}
		if crc32.ChecksumIEEE(data) != p.sum || page.UnmarshalVTUnsafe(data) != nil {
			return errGarbledScratch
		}
		if err := take(page.Marks); err != nil {
			return err
		}
	}
	return nil
}

// Close frees its scratch file.
func (l *MarkList) Close() { l.scratch.close() }
