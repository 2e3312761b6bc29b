package bridge

import "github.com/shardline/shardline/internal/bridge/history"

// Served is for tests outside the package, which alone can import testnet.
func (b *Bridge) Served(shard uint32) bool { return b.served(shard) }

// Homes is the history server's way to the homes.
func (b *Bridge) Homes() history.Home { return homes{b, b.notary} }
