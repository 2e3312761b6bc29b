package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"sync"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Witness is a small file outside the data folder that says how far each seat has come. It stays
// when that folder is emptied or put back from a copy, and so shows that it has been.
//
// One that is missing or behind only proves less, so a fault of the file stops nothing. One that says
// too much would stall its shards, so only an intact file that this bridge wrote is believed.
type Witness struct {
	path            string
	network, bridge identity.Key
	logger          *slog.Logger

	// saving keeps an older content from overtaking a newer. It guards saved and failing.
	saving  sync.Mutex
	saved   reached
	failing bool

	mu sync.Mutex
	// tried is what the last Save wrote, or failed to.
	noted, tried reached
}

// reached is how far the seat of each shard has come.
type reached map[uint32]replica.Witnessed

// testimony is the file's content.
type testimony struct {
	Network  identity.Key `json:"network"`
	Bridge   identity.Key `json:"bridge"`
	Shards   reached      `json:"shards"`
	Checksum uint32       `json:"checksum,omitempty"`
}

// checksum covers the rest of the JSON.
func (t testimony) checksum() uint32 {
	t.Checksum = 0
	return crc32.ChecksumIEEE(t.encode())
}

func (t testimony) encode() []byte {
	text, _ := json.Marshal(t) // Keys and numbers always encode.
	return append(text, '\n')
}

// OpenWitness reads the file, if there is one. With no path, nothing is stored.
func OpenWitness(path string, network, bridge identity.Key, logger *slog.Logger) *Witness {
	w := &Witness{path: path, network: network, bridge: bridge, logger: logger.With("file", path), noted: reached{}}
	found, err := w.read()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.logger.Warn("starting a new witness", "error", err)
	}
	w.saved, w.tried = found, found
	maps.Copy(w.noted, found)
	return w
}

func (w *Witness) read() (reached, error) {
	text, err := os.ReadFile(w.path)
	if err != nil {
		return nil, err
	}
	var found testimony
	if json.Unmarshal(text, &found) != nil || found.Checksum != found.checksum() {
		return nil, errors.New("the file is damaged")
	}
	if found.Network != w.network || found.Bridge != w.bridge {
		return nil, fmt.Errorf("the file is that of bridge %s in network %s, and each bridge needs a map file of its own", found.Bridge, found.Network)
	}
	return found.Shards, nil
}

// Of returns how far a shard's seat has ever come on this bridge.
func (w *Witness) Of(shard uint32) replica.Witnessed {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.noted[shard]
}

// Note takes an entry that is about to be applied. An epoch's first is saved at once, so that the
// epoch is on record before anyone has seen a message of it. The rest wait for Save.
func (w *Witness) Note(shard uint32, entry replica.Witnessed) {
	w.mu.Lock()
	if entry.After(w.noted[shard]) {
		w.noted[shard] = entry
	}
	first := !w.tried[shard].After(replica.Witnessed{Epoch: entry.Epoch})
	w.mu.Unlock()
	if first {
		w.Save()
	}
}

// Save makes all that has been noted durable. A failure is logged, and the next Save tries again.
func (w *Witness) Save() {
	w.saving.Lock()
	defer w.saving.Unlock()
	w.mu.Lock()
	next := maps.Clone(w.noted)
	w.mu.Unlock()
	if w.path != "" && !maps.Equal(next, w.saved) {
		w.write(next)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tried = next
}

func (w *Witness) write(shards reached) {
	content := testimony{Network: w.network, Bridge: w.bridge, Shards: shards}
	content.Checksum = content.checksum()
	err := durable.WriteFile(w.path, content.encode(), 0o644)
	if err == nil {
		w.saved = shards
	} else if !w.failing {
		w.logger.Error("the witness cannot be written, so an old or emptied data folder could go unnoticed", "error", err)
	}
	w.failing = err != nil
}
