package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"sync"

	"github.com/shardline/shardline/internal/durable"
	"github.com/shardline/shardline/internal/identity"
	"github.com/shardline/shardline/internal/replica"
)

// Witness is a small file outside the data folder that says how far each seat has come. It stays
// when that folder is emptied or put back from a copy, and so shows that it has been.
type Witness struct {
	path string
	// saving keeps an older content from overtaking a newer.
	saving sync.Mutex

	mu           sync.Mutex
	noted, saved testimony
}

// testimony is the file's content.
type testimony struct {
	Network identity.Key                 `json:"network"`
	Shards  map[uint32]replica.Witnessed `json:"shards"`
}

// OpenWitness reads the file, if there is one and it is this network's. With no path, nothing is stored.
func OpenWitness(path string, network identity.Key) (*Witness, error) {
	w := &Witness{path: path, noted: testimony{network, map[uint32]replica.Witnessed{}}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return w, nil
	} else if err != nil {
		return nil, err
	}
	var found testimony
	if err := json.Unmarshal(text, &found); err != nil {
		return nil, fmt.Errorf("%s is garbled; delete it, and the bridge writes another: %w", path, err)
	}
	if found.Network == network {
		w.saved = found
		maps.Copy(w.noted.Shards, found.Shards)
	}
	return w, nil
}

// Of returns how far a shard's seat has ever come on this bridge.
func (w *Witness) Of(shard uint32) replica.Witnessed {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.noted.Shards[shard]
}

// Note takes an entry that is about to be applied. An epoch's first is saved at once, so that the
// epoch is on record before anyone has seen a message of it. The rest wait for Save.
func (w *Witness) Note(shard uint32, entry replica.Witnessed) error {
	w.mu.Lock()
	if entry.After(w.noted.Shards[shard]) {
		w.noted.Shards[shard] = entry
	}
	onRecord := w.saved.Shards[shard].After(replica.Witnessed{Epoch: entry.Epoch})
	w.mu.Unlock()
	if onRecord {
		return nil
	}
	return w.Save()
}

// Save makes all that has been noted durable.
func (w *Witness) Save() error {
	w.saving.Lock()
	defer w.saving.Unlock()
	w.mu.Lock()
	next := testimony{w.noted.Network, maps.Clone(w.noted.Shards)}
	w.mu.Unlock()
	if w.path != "" && !maps.Equal(next.Shards, w.saved.Shards) {
		text, err := json.Marshal(next)
		if err == nil {
			err = durable.WriteFile(w.path, append(text, '\n'), 0o644)
		}
		if err != nil {
			return fmt.Errorf("writing %s: %w", w.path, err)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.saved = next
	return nil
}
