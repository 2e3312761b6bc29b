// Shardline-lab-peer is the lab's peer process without the rest of the lab, and so the size of an
// app that uses the Go package. `shardline-lab run --peer-program` starts it.
package main

import "github.com/shardline/shardline/test/lab/node"

func main() {
	if err := node.Main(nil); err != nil {
		node.Fatal(err)
	}
}
