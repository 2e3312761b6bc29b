// Shardline runs bridges and peers, talks to them, and manages a network.
package main

import (
	"os"

	"github.com/shardline/shardline/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
