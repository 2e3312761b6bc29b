package peer

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	quickjson "github.com/go-json-experiment/json"
	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	folderFormat = 1
	networkFile  = "network.json"
)

// Folder is what a peer keeps between runs: its key, the map and its pass. Old or lost ones
// only cost time.
type Folder struct {
	dir     string
	lock    *flock.Flock
	writing sync.Mutex
}

// remembered is the file network.json.
type remembered struct {
	Format     int               `json:"format"`
	Map        string            `json:"map"`
	Identity   identity.Key      `json:"identity"`
	Membership uplink.Membership `json:"membership"`
}

// OpenFolder creates the folder if need be, and locks it.
func OpenFolder(dir string) (*Folder, error) {
	// The program may change its working directory later.
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "LOCK"))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("the folder %s is in use by another peer", dir)
	}
	return &Folder{dir: dir, lock: lock}, nil
}

// Close releases the lock. A nil folder has none.
func (f *Folder) Close() error {
	if f == nil {
		return nil
	}
	return f.lock.Close()
}

// Key returns the folder's identity key, which the first call makes.
func (f *Folder) Key() (ed25519.PrivateKey, error) {
	return keyfile.ReadOrCreate(filepath.Join(f.dir, "identity.pem"))
}

// OutboxDir is where unsent posts are kept, if the program asks for that.
func (f *Folder) OutboxDir() string { return filepath.Join(f.dir, "outbox") }

func (f *Folder) path() string { return filepath.Join(f.dir, networkFile) }

// ForgetMap makes the next peer of a folder begin with the addresses that it is given.
func ForgetMap(dir string) error { return os.RemoveAll(filepath.Join(dir, networkFile)) }

func (f *Folder) load(network, self identity.Key, logger *slog.Logger) (*netmap.Map, uplink.Membership, error) {
	if f == nil {
		return nil, uplink.Membership{}, nil
	}
	text, err := os.ReadFile(f.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, uplink.Membership{}, nil
	}
	var stored remembered
	var m *netmap.Map
	if err == nil {
		// The standard library would pass over the map's text three times.
		err = quickjson.Unmarshal(text, &stored)
	}
	if err == nil && stored.Format != folderFormat {
		err = fmt.Errorf("it has format %d, and this version reads format %d", stored.Format, folderFormat)
	}
	if err == nil {
		m, err = netmap.Parse(stored.Map, network)
	}
	if err != nil {
		return nil, uplink.Membership{}, fmt.Errorf("%s: %w (the file is only a cache, and can be deleted)", f.path(), err)
	}
	if stored.Identity != self {
		// A key file has no checksum, so damage to it can make another good key.
		logger.Warn("the peer's key is not the one that it last ran with", "was", stored.Identity, "is", self)
		return m, uplink.Membership{}, nil
	}
	return m, stored.Membership, nil
}

// leave notes that the peer was connected until now. Only its place at a bridge's door depends on that.
func (f *Folder) leave() {
	if f != nil {
		_ = os.Chtimes(f.path(), time.Time{}, time.Now())
	}
}

// away returns the time since the peer is known to have been connected, or 0.
func (f *Folder) away() time.Duration {
	if f != nil {
		if info, err := os.Stat(f.path()); err == nil {
			return time.Since(info.ModTime())
		}
	}
	return 0
}

// store asks for the state once it may write, so that an older state never overwrites a newer.
func (f *Folder) store(self identity.Key, current func() (*netmap.Map, uplink.Membership)) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	m, membership := current()
	text, err := json.Marshal(remembered{Format: folderFormat, Map: m.Signed, Identity: self, Membership: membership})
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path(), text, 0o600)
}
