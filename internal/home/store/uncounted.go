package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// uncountedNote keeps, outside the data folder, the last cutoff that a format without tallies has logged in each shard.
// A backup from before the upgrade has an earlier one, and would by itself come to other counts of posts than readers have seen.
type uncountedNote struct {
	path    string
	network identity.Key
}

func (n uncountedNote) line(shard, epoch uint32, cutoff chain.Stamp) string {
	text := fmt.Sprintf("%d %d %d", shard, epoch, uint64(cutoff))
	return fmt.Sprintf("%s %08x", text, crc32.ChecksumIEEE(append(n.network[:], text...)))
}

// of passes over lines that are torn, or of another network.
func (n uncountedNote) of(shard, epoch uint32) (latest chain.Stamp) {
	text, _ := os.ReadFile(n.path)
	for line := range strings.SplitSeq(string(text), "\n") {
		var cutoff uint64
		if _, err := fmt.Sscan(line, new(uint32), new(uint32), &cutoff); err == nil && line == n.line(shard, epoch, chain.Stamp(cutoff)) {
			latest = max(latest, chain.Stamp(cutoff))
		}
	}
	return latest
}

func (n uncountedNote) raise(shard, epoch uint32, cutoff chain.Stamp) error {
	if n.path == "" || cutoff <= n.of(shard, epoch) {
		return nil
	}
	file, err := os.OpenFile(n.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// The line break comes first, to end a line that a crash has torn.
	_, err = file.WriteString("\n" + n.line(shard, epoch, cutoff))
	return errors.Join(err, file.Sync(), file.Close())
}

func (s *Shard) noteUncounted(epoch uint32, cutoff chain.Stamp) {
	if err := s.store.uncounted.raise(s.number, epoch, cutoff); err != nil {
		s.store.events.logger.Warn("a backup from before the upgrade may restore with other counts of posts", "shard", s.number, "error", err)
	}
}
