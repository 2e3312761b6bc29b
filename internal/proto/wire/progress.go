package wire

import "time"

// ProgressEvery is how often a frame that is slow to arrive is reported. It is shorter than the
// wait before a sender repeats itself.
const ProgressEvery = 150 * time.Millisecond

// Arriving is what a link's handler gets for the bytes of a frame that is not whole yet, and for a
// notice from the door. Like a frame of an unknown kind, it shows only that the other end is there.
func Arriving() *Frame { return &Frame{} }

// NoticeEvery is how often a caller that waits at a node's door is told that it still does.
const NoticeEvery = 4 * time.Second

// WebLine is how long a door keeps a WebSocket in line, at least, before it hangs up. No other sign can reach a browser.
const WebLine = 8 * time.Second
