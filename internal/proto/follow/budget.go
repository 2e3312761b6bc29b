package follow

import "time"

// WindowBytes bounds one window. A reader that is further behind goes to history.
const WindowBytes = 2 << 20

// Budget is the memory that a node's windows share.
type Budget struct {
	// Age and Limit are how long a run is kept, and the bytes of all windows together.
	Age   time.Duration
	Limit int
	// Keep, if it is longer, replaces Age while the windows fill less than half of the limit.
	Keep time.Duration
	used int
}

// Append adds a run to one of the windows. The caller trims it once the run has been passed on.
func (b *Budget) Append(now time.Duration, w *Window, run Sealed) {
	b.used -= w.bytes
	w.Append(now, run)
	b.used += w.bytes
}

// Trim brings one of the windows within the budget.
func (b *Budget) Trim(now time.Duration, w *Window) {
	others, age := b.used-w.bytes, b.Age
	if b.used < b.Limit/2 {
		age = max(age, b.Keep)
	}
	w.Trim(now-age, min(WindowBytes, b.Limit-others))
	b.used = others + w.bytes
}

// Full reports whether a window is over its share.
func (b *Budget) Full(w *Window) bool { return w.bytes > WindowBytes || b.used > b.Limit }

// Clear empties one of the windows, and forgets its head.
func (b *Budget) Clear(w *Window) {
	b.used -= w.bytes
	*w = Window{}
}
