package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"strings"
	"sync"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// uncountedNote keeps, outside the data folder, the last cutoff that a format without tallies has logged in each shard.
// A backup from before the upgrade has an earlier one, and would by itself come to other counts of posts than readers have seen.
// The operator's check copies it into the map, for a restore on a new host.
type uncountedNote struct {
	path    string
	network identity.Key
	// latest has a netmap.Cutoff for some shards. A status must not wait for the file's disk.
	latest *sync.Map
	folder *Folder
}

func (f *Folder) openUncounted(network identity.Key) uncountedNote {
	n := uncountedNote{path: f.UncountedFile, network: network, latest: new(sync.Map), folder: f}
	for shard, cutoff := range n.lines() {
		n.remember(shard, cutoff)
	}
	return n
}

func (n uncountedNote) line(shard, epoch uint32, cutoff chain.Stamp) string {
	text := fmt.Sprintf("%d %d %d", shard, epoch, uint64(cutoff))
	return fmt.Sprintf("%s %08x", text, crc32.ChecksumIEEE(append(n.network[:], text...)))
}

// lines passes over those that are torn, or of another network.
func (n uncountedNote) lines() iter.Seq2[uint32, netmap.Cutoff] {
	return func(yield func(uint32, netmap.Cutoff) bool) {
		text, _ := os.ReadFile(n.path)
		for line := range strings.SplitSeq(string(text), "\n") {
			var shard uint32
			var c netmap.Cutoff
			if _, err := fmt.Sscan(line, &shard, &c.Epoch, &c.Stamp); err == nil && line == n.line(shard, c.Epoch, chain.Stamp(c.Stamp)) && !yield(shard, c) {
				return
			}
		}
	}
}

func (n uncountedNote) noted(shard, epoch uint32) (latest chain.Stamp) {
	for number, cutoff := range n.lines() {
		if number == shard && cutoff.Epoch == epoch {
			latest = max(latest, chain.Stamp(cutoff.Stamp))
		}
	}
	return latest
}

// of also asks the map.
func (n uncountedNote) of(shard, epoch uint32) chain.Stamp {
	latest := n.noted(shard, epoch)
	if n.folder.Map != nil {
		if mapped := n.folder.Map().Shards[shard].Uncounted; mapped.Epoch == epoch {
			latest = max(latest, chain.Stamp(mapped.Stamp))
		}
	}
	return latest
}

func (n uncountedNote) latestOf(shard uint32) netmap.Cutoff {
	value, _ := n.latest.Load(shard)
	cutoff, _ := value.(netmap.Cutoff)
	return cutoff
}

func (n uncountedNote) remember(shard uint32, cutoff netmap.Cutoff) {
	if cutoff.Stamp > n.latestOf(shard).Stamp {
		n.latest.Store(shard, cutoff)
	}
}

// Uncounted returns the last cutoff that the bridge knows a format without counts of posts to have logged in the shard.
func (s *Shard) Uncounted() netmap.Cutoff { return s.store.uncounted.latestOf(s.number) }

func (n uncountedNote) raise(shard, epoch uint32, cutoff chain.Stamp) error {
	n.remember(shard, netmap.Cutoff{Epoch: epoch, Stamp: uint64(cutoff)})
	if n.path == "" || cutoff <= n.noted(shard, epoch) {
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
