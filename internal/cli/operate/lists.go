package operate

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const listsFile = MapFile + ".lists.1"

// Lists are the settings that a command replaces whole, as the folder's operator last gave them or first found them.
// The folder's map cannot say that, since any command brings it up to date unseen.
type Lists struct {
	Issuers    []identity.Key `json:"issuers"`
	DialRanges []netip.Prefix `json:"dial_ranges"`
}

func listsOf(m *netmap.Map) Lists { return Lists{Issuers: m.Issuers, DialRanges: m.DialRanges} }

// KnownLists returns empty lists if their file is damaged, so that nothing is dropped unasked.
func (n *Network) KnownLists() (known Lists) {
	text, err := os.ReadFile(filepath.Join(n.Dir, listsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return listsOf(n.Map)
	}
	if err != nil || json.Unmarshal(text, &known) != nil {
		return Lists{}
	}
	return known
}

// NoteLists replaces the known lists.
func (n *Network) NoteLists(known Lists) error {
	text, err := json.Marshal(known)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(n.Dir, listsFile), text, 0o644)
}

// noteFirstLists comes before the folder's map is replaced.
func (n *Network) noteFirstLists(stored *netmap.Map) error {
	if _, err := os.Stat(filepath.Join(n.Dir, listsFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return n.NoteLists(listsOf(stored))
}
