package testnet

// Dir returns a bridge's data folder.
func (n *Network) Dir(i int) string { return n.configs[i].Dir }
