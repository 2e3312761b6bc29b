package netcli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/importer"
	"github.com/shardline/shardline/internal/cli/operate"
)

const (
	idTableFile  = "import-ids.jsonl"
	progressTime = 2 * time.Second
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Load an export into a network that has saved nothing",
		Long: "Load an export, or another system's history in that form, into a running network that has saved nothing else. " +
			"It checks the whole file first. The network is closed to sends and reads until the import is whole. If it is stopped, run it again.",
		Example: "  shardline export --state --dir old > history.jsonl\n  shardline import history.jsonl --dir new",
		Args:    cli.Arguments(1, 1),
	}
	table := cmd.Flags().String("ids", "", "write the old and new IDs to this `file` (default "+idTableFile+" in the network's folder)")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		leaders, err := network.Leaders(cmd.Context())
		if err != nil {
			return err
		}
		defer leaders.Close()
		run := importer.Import{Map: network.Map, Ask: leaders.Ask, Table: cmp.Or(*table, filepath.Join(network.Dir, idTableFile)), Progress: progressLines()}
		result, err := run.Run(cmd.Context(), args[0])
		if err == nil {
			reportImport(result, run.Table, time.Duration(network.Map.Limits.RetentionSeconds)*time.Second)
		}
		return err
	})
}

func progressLines() func(stage string, done, total uint64) {
	shown := time.Now()
	return func(stage string, done, total uint64) {
		if time.Since(shown) >= progressTime {
			shown = time.Now()
			fmt.Fprintf(os.Stderr, "%d of %d %s (%d%%)\n", done, total, stage, done*100/total)
		}
	}
}

func reportImport(r importer.Result, table string, retention time.Duration) {
	if r.Repeated {
		say("the network has imported this file already, so nothing was changed")
		return
	}
	say(fmt.Sprintf("imported %d messages and %d entries of state in %d channels, and the network is open", r.Messages, r.Entries, r.Channels))
	if r.Renamed > 0 {
		say(fmt.Sprintf("%d messages have new IDs, which are listed in %s", r.Renamed, table))
	}
	if r.Skipped > 0 {
		say(fmt.Sprintf("%d entries were left out, since their messages are deleted", r.Skipped))
	}
	if retention > 0 {
		say(fmt.Sprintf("the network's retention now removes the messages that are older than %v", retention))
	}
}
