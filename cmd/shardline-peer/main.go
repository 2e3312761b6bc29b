// Shardline-peer is the shardline command without bridges and their store, at half the size.
package main

import "github.com/shardline/shardline/internal/cli"

func main() { cli.Main("shardline-peer") }
