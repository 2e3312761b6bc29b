// Shardline runs bridges and peers, talks to them, and manages a network.
package main

import (
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/netcli"
)

func main() { cli.Main("shardline", netcli.Commands()) }
