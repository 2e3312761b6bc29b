package link

import (
	"github.com/shardline/shardline/internal/base/prefetch"
	"github.com/shardline/shardline/internal/link/records"
)

// FlushAll flushes some links. In a round none of their memory is in a cache, so while it writes to one, it asks for
// the parts of the next. Each step needs the one before, and reads only what is set before a link is served.
func FlushAll(links []*Link) {
	steps := [...]func(*Link){(*Link).Flush, (*Link).prefetchKeys, (*Link).prefetchStream, (*Link).Prefetch}
	for next := range len(links) + len(steps) - 1 {
		for step := len(steps) - 1; step >= 0; step-- {
			if i := next - (len(steps) - 1 - step); i >= 0 && i < len(links) {
				steps[step](links[i])
			}
		}
	}
}

// Prefetch asks for what queueing and flushing need first.
func (l *Link) Prefetch() {
	prefetch.Object(l.socket)
	prefetch.Object(l.flow)
	prefetch.Object(l.lookahead)
	prefetch.Behind(l.stream)
}

func (l *Link) prefetchStream() {
	if prefetch.Object(l.socket.direct); l.lookahead != nil {
		prefetch.Behind(l.lookahead.ReadWriter)
	}
}

func (l *Link) prefetchKeys() {
	if l.lookahead == nil {
		return
	}
	if own, ok := l.lookahead.ReadWriter.(*records.Conn); ok {
		own.Prefetch()
	}
}
