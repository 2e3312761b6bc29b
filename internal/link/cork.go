package link

// corkBytes fill several packets, so waiting for more would save none.
const corkBytes = 64 << 10

// Cork has the link's frames gather until Uncork, so that they leave in one write. An Ack waits for nothing, and takes them along.
func (l *Link) Cork() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.corked = true
}

// Uncork writes what has gathered.
func (l *Link) Uncork() {
	l.mu.Lock()
	l.corked = false
	l.mu.Unlock()
	l.Flush()
}

// gathering reports whether the queued frames are to wait for more. It needs the lock.
func (l *Link) gathering() bool { return l.corked && l.queued.size() < corkBytes }
