package replica

import "github.com/shardline/shardline/internal/home/replica/savepb"

// Manifest makes the records that were streamed ahead of it visible.
type Manifest struct {
	Progress *savepb.Progress
	Marks    MarkPages
	// MarkBytes is about what those take when encoded.
	MarkBytes int
}

// MarkPages passes take some channels' marks, a page at a time, since a shard can have millions. Nil has none.
type MarkPages func(take func([]*savepb.Mark) error) error

// Each visits one mark after another.
func (pages MarkPages) Each(visit func(*savepb.Mark) error) error {
	if pages == nil {
		return nil
	}
	return pages(func(page []*savepb.Mark) error {
		for _, mark := range page {
			if err := visit(mark); err != nil {
				return err
			}
		}
		return nil
	})
}

// OnePage is for marks that are at hand.
func OnePage(marks []*savepb.Mark) MarkPages {
	return func(take func([]*savepb.Mark) error) error { return take(marks) }
}
