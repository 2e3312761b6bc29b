package bridge

// Served is for tests outside the package, which alone can import testnet.
func (b *Bridge) Served(shard uint32) bool { return b.served(shard) }
