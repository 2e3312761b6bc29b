package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

// witnessLine is the room for each shard's line: a sector, so that a power cut tears none.
const witnessLine = 512

// Witness is a small file outside the data folder that says how far each seat has come. It stays
// when that folder is emptied or put back from a copy, and so shows that it has been.
//
// One that is missing or behind only proves less, so a fault of the file stops nothing. One that says
// too much would stall its shards, so only an intact line that this bridge wrote is believed.
type Witness struct {
	path            string
	network, bridge identity.Key
	logger          *slog.Logger

	mu    sync.Mutex
	noted reached
	// file is nil before the first write, and after a failure. lines says where it has each shard.
	file    *os.File
	lines   map[uint32]int64
	failing bool
}

// reached is how far the seat of each shard has come.
type reached map[uint32]replica.Witnessed

// testimony is one line of the file.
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
	w.Recall(path)
	return w
}

// Recall adds what a file of this bridge's says, if there is one. It comes before any other call.
func (w *Witness) Recall(path string) {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		err = cmp.Or(w.believe(line), err)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.logger.Warn("passing over some or all of the witness", "error", err)
	}
}

func (w *Witness) believe(line []byte) error {
	var found testimony
	if json.Unmarshal(line, &found) != nil || found.Checksum != found.checksum() {
		return errors.New("the file is damaged")
	}
	if found.Network != w.network || found.Bridge != w.bridge {
		return fmt.Errorf("the file is that of bridge %s in network %s, and each bridge needs a map file of its own", found.Bridge, found.Network)
	}
	for shard, entry := range found.Shards {
		if entry.After(w.noted[shard]) {
			w.noted[shard] = entry
		}
	}
	return nil
}

// Of returns how far a shard's seat has ever come on this bridge.
func (w *Witness) Of(shard uint32) replica.Witnessed {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.noted[shard]
}

// Note writes an entry that is about to be applied, which then outlasts the process. An epoch's first
// also outlasts a power cut, and the rest do once Save has returned.
func (w *Witness) Note(shard uint32, entry replica.Witnessed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.noted[shard]
	if !entry.After(before) {
		return
	}
	w.noted[shard] = entry
	switch at, placed := w.lines[shard]; {
	case w.failing:
	case !placed || before.Epoch != entry.Epoch:
		w.rewrite()
	default:
		_, err := w.file.WriteAt(w.line(shard), at)
		w.check(err)
	}
}

// Save makes all that has been noted durable. A failure is logged, and the next Save tries again.
func (w *Witness) Save() {
	w.mu.Lock()
	file, failing := w.file, w.failing
	w.mu.Unlock()
	// Other seats go on noting during the sync.
	if file == nil && !failing || file != nil && file.Sync() == nil && isAt(file, w.path) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rewrite()
}

// isAt reports whether an open file has not been deleted or replaced.
func isAt(file *os.File, path string) bool {
	open, err := file.Stat()
	named, missing := os.Stat(path)
	return err == nil && missing == nil && os.SameFile(open, named)
}

// Close releases the file.
func (w *Witness) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.release()
}

func (w *Witness) release() {
	if w.file != nil {
		_ = w.file.Close()
	}
	w.file, w.lines = nil, nil
}

func (w *Witness) line(shard uint32) []byte {
	content := testimony{Network: w.network, Bridge: w.bridge, Shards: reached{shard: w.noted[shard]}}
	content.Checksum = content.checksum()
	return fmt.Appendf(nil, "%-*s\n", witnessLine-1, bytes.TrimSpace(content.encode()))
}

// rewrite replaces the file durably, with a line for each shard.
func (w *Witness) rewrite() {
	if w.release(); w.path == "" {
		return
	}
	var text []byte
	w.lines = map[uint32]int64{}
	for _, shard := range slices.Sorted(maps.Keys(w.noted)) {
		w.lines[shard] = int64(len(text))
		text = append(text, w.line(shard)...)
	}
	err := durable.WriteFile(w.path, text, 0o644)
	if err == nil {
		w.file, err = os.OpenFile(w.path, os.O_WRONLY, 0)
	}
	w.check(err)
}

func (w *Witness) check(err error) {
	if err != nil && !w.failing {
		w.logger.Error("the witness cannot be written, so an old or emptied data folder could go unnoticed", "error", err)
	}
	if w.failing = err != nil; w.failing {
		w.release()
	}
}
