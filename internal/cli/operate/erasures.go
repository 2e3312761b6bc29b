package operate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// erasuresFile keeps the orders to erase outside the bridges, all of which a restore can take back to before an order.
const erasuresFile = MapFile + ".erasures.1"

// erasure says that in an epoch a shard has deleted a user's messages through a group time.
type erasure struct {
	User      string `json:"user"`
	Shard     uint32 `json:"shard"`
	Epoch     uint32 `json:"epoch"`
	ThroughMs int64  `json:"through_ms"`
	// Undone was set by earlier releases, in which a folder could give an epoch up, whose number may then be used again.
	Undone bool `json:"undone,omitempty"`
	// Sum is the checksum of the other fields. Releases up to 0.8.0 wrote none.
	Sum string `json:"sum"`
}

func (e erasure) checksum() string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Appendf(nil, "%s %d %d %d %t", e.User, e.Shard, e.Epoch, e.ThroughMs, e.Undone)))
}

func (e erasure) lacksSum() bool { return e.Sum == "" }

func (e erasure) damaged() bool { return !e.lacksSum() && e.Sum != e.checksum() }

// replaces needs the epoch as well as the time, since a force can take a shard's time back.
func (e erasure) replaces(other erasure) bool {
	return e.User == other.User && e.Shard == other.Shard && !e.damaged() && !other.damaged() &&
		e.ThroughMs >= other.ThroughMs && (e.Epoch >= other.Epoch || e.Undone || other.Undone)
}

// due reports whether the shard may have the messages back.
func (e erasure) due(m *netmap.Map) bool {
	return int(e.Shard) < len(m.Shards) && (e.Undone || e.Epoch < m.Shards[e.Shard].Epoch)
}

// encode gives one of an epoch that was given up an epoch that no shard has, so that it counts in every other.
func (e erasure) encode() *wire.Erasure {
	encoded := &wire.Erasure{User: e.User, Shard: e.Shard, Epoch: e.Epoch, ThroughMs: e.ThroughMs}
	if e.Undone {
		encoded.Epoch = chain.MaxEpoch
	}
	return encoded
}

// loadErasures returns the file's entries, with any that are damaged.
func (n *Network) loadErasures() (all []erasure, err error) {
	path := filepath.Join(n.Dir, erasuresFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	// Only Unmarshal refuses text after the list, and only a decoder refuses a field whose name is damaged.
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err = cmp.Or(err, json.Unmarshal(text, new(json.RawMessage)), decoder.Decode(&all)); err != nil {
		return nil, fmt.Errorf("cannot read the users who were erased from %s: %w", path, err)
	}
	return all, nil
}

// readErasures returns the sound entries, even with an error that names the others. It gives checksums to those that have none.
func (n *Network) readErasures() ([]erasure, error) {
	all, err := n.loadErasures()
	if slices.ContainsFunc(all, erasure.lacksSum) {
		_ = n.rewriteErasures(nil) // A folder that is read-only still serves.
	}
	for i, e := range all {
		if e.damaged() {
			err = errors.Join(err, fmt.Errorf("entry %d of %s, which now names %q, is damaged and was left out: restore the file, or delete the entry and erase the right user again",
				i+1, filepath.Join(n.Dir, erasuresFile), e.User))
		}
	}
	return slices.DeleteFunc(all, erasure.damaged), err
}

func (n *Network) noteErasures(done []erasure) error {
	if len(done) == 0 {
		return nil
	}
	if err := n.rewriteErasures(done); err != nil {
		return fmt.Errorf("bridges have the erasure, but this folder cannot keep it: %w", err)
	}
	return nil
}

// rewriteErasures adds entries and drops those that they replace. A damaged one stays, so that it is still reported.
func (n *Network) rewriteErasures(added []erasure) error {
	lock := flock.New(filepath.Join(n.Dir, MapFile) + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	all, err := n.loadErasures()
	if err != nil {
		return err
	}
	for _, e := range added {
		if !slices.ContainsFunc(all, func(known erasure) bool { return known.replaces(e) }) {
			all = append(slices.DeleteFunc(all, e.replaces), e)
		}
	}
	for i, e := range all {
		all[i].Sum = cmp.Or(e.Sum, e.checksum())
	}
	text, err := json.Marshal(all)
	return cmp.Or(err, durable.WriteFile(filepath.Join(n.Dir, erasuresFile), text, 0o600))
}
