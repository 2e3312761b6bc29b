package netcli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/base/abrupt"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/bridge/backup"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

const maxGrantFileBytes = 1 << 20

type backupFlags struct {
	key, admin                      string
	follow                          bool
	mapFile, grant, metrics, memory string
	shards                          []uint
}

func backupCommand() *cobra.Command {
	var f backupFlags
	cmd := &cobra.Command{
		Use:   "backup --key FILE [--follow --map FILE --grant FILE] DESTINATION",
		Short: "Have a running bridge write a backup, or keep one that follows the network",
		Long: "Have the bridge on this host write a consistent copy of its folder to DESTINATION, which must be new or empty.\n" +
			"With --follow, run on any host, and keep a copy of the whole network there that stays a few seconds behind.\n" +
			"To restore either, make it a bridge's folder and run `shardline network force`.",
		Args: cli.Arguments(1, 1),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.key, "key", "", "the bridge's identity key, which authorises the request; with --follow, the backup's own")
	flags.StringVar(&f.admin, "admin", defaultAdmin, "the bridge's admin address")
	flags.BoolVar(&f.follow, "follow", false, "keep copying until stopped, and go on from what DESTINATION has")
	flags.StringVar(&f.mapFile, "map", "", "with --follow: the signed map, which may be old")
	flags.StringVar(&f.grant, "grant", "", "with --follow: a `file` with a grant for --key that may tail; it is read again when that ends")
	flags.UintSliceVar(&f.shards, "shard", nil, "with --follow: a `shard` to copy (default: all)")
	flags.StringVar(&f.metrics, "metrics", "", "with --follow: the `address` for /livez, /readyz and /metrics (default: none)")
	flags.StringVar(&f.memory, "memory", "", "with --follow: the most memory to use, as for a bridge")
	cli.Require(cmd, "key")
	cmd.MarkFlagsRequiredTogether("follow", "map", "grant")
	cmd.MarkFlagsMutuallyExclusive("follow", "admin")
	cli.RunAsNode(cmd, func(logger *slog.Logger) error {
		destination, err := filepath.Abs(flags.Arg(0))
		switch {
		case err != nil:
			return err
		case f.follow:
			return f.keepFollowing(cmd.Context(), destination, logger)
		case slices.ContainsFunc([]string{"shard", "metrics", "memory"}, flags.Changed):
			return errors.New("--shard, --metrics and --memory need --follow")
		}
		return f.request(cmd.Context(), destination)
	})
	return cmd
}

func (f backupFlags) request(ctx context.Context, destination string) error {
	key, err := keyfile.Read(f.key)
	if err != nil {
		return err
	}
	if err := operate.RequestBackup(ctx, f.admin, key, destination); err != nil {
		return err
	}
	say("backed up to " + destination)
	return nil
}

func (f backupFlags) readGrant() (string, error) {
	return keyfile.ReadToken(f.grant, maxGrantFileBytes)
}

func (f backupFlags) config() (config backup.Config, err error) {
	if config.Memory, err = memoryBudget(f.memory); err != nil {
		return config, err
	}
	if config.Key, err = keyfile.Read(f.key); err != nil {
		return config, err
	}
	if config.Map, err = operate.ReadMap(f.mapFile); err != nil {
		return config, err
	}
	if _, err := f.readGrant(); err != nil {
		return config, err
	}
	count := uint(len(config.Map.Shards))
	if len(f.shards) > 0 && slices.Max(f.shards) >= count {
		return config, fmt.Errorf("there is no shard %d: the shards are 0 to %d", slices.Max(f.shards), count-1)
	}
	for shard := range count {
		if len(f.shards) == 0 || slices.Contains(f.shards, shard) {
			config.Shards = append(config.Shards, uint32(shard))
		}
	}
	return config, config.Memory.Keep()
}

func (f backupFlags) keepFollowing(ctx context.Context, destination string, logger *slog.Logger) error {
	config, err := f.config()
	if err != nil {
		return err
	}
	listener, err := cli.Listen("metrics", f.metrics)
	if err != nil {
		return err
	}
	return abrupt.Run(func(halt func(error)) error {
		config.Dir, config.Grant, config.Logger, config.Halt = destination, f.readGrant, logger, halt
		context.AfterFunc(ctx, func() { haltAfter(closeTime, halt, nil, logger) })
		copies, err := backup.Open(config)
		if err != nil {
			return err
		}
		defer cli.ServeHTTP(listener, copies.Handler(), logger)()
		logger.Info("started", "shards", len(config.Shards), "release", cli.Version())
		return copies.Run(ctx)
	})
}
