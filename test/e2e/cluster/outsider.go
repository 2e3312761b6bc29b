package cluster

import "github.com/shardline/shardline/internal/cli/localnet"

// Outsider returns a node for a process that `up` knows nothing of. Once launched, it ends with the test.
func (c *Cluster) Outsider(entry localnet.Node) *Node {
	node := &Node{Node: entry, t: c.t}
	c.t.Cleanup(func() {
		if node.restarted != nil {
			node.restarted.Stop()
		}
	})
	return node
}
