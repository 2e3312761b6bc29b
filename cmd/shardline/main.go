// Shardline runs bridges and peers, talks to them, and manages a network.
package main

import (
	"os"

	"github.com/shardline/shardline/internal/base/slack"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/netcli"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "bridge" {
		slack.Loosen()
	}
}

func main() { cli.Main("shardline", netcli.Commands()) }
