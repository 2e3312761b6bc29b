package wire

// MaxWindow is the most that a sender has in flight to one home, counted by HeldBytes. It holds a burst of 1,000 posts.
const MaxWindow = 2 << 20
