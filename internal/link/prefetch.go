package link

import "runtime"

// FlushAll flushes some links. In a round none of their memory is in a cache, and each write would wait for
// one part after another. A first pass over all of them lets the processor fetch those parts at the same time.
func FlushAll(links []*Link) {
	parts := 0
	for _, l := range links {
		parts += l.touch()
	}
	runtime.KeepAlive(parts)
	for _, l := range links {
		l.Flush()
	}
}

// touch takes no lock, so it reads only what is set before a link is served.
func (l *Link) touch() (parts int) {
	if l.socket.direct.touch() {
		parts++
	}
	if frames, ok := l.stream.(*webFrames); ok && frames.below != nil {
		parts++
	}
	if l.lookahead != nil && l.lookahead.ReadWriter != nil {
		parts++
	}
	if l.flow != nil && l.flow.scheduler != nil {
		parts++
	}
	return parts
}
