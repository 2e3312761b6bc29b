// Package operate is the operator's side of a network: its keys, changes to its map, and
// questions to its bridges.
package operate

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// The files of a network's folder.
const (
	MapFile        = "network.map"
	NetworkKeyFile = "network.pem"
	IssuerKeyFile  = "issuer.pem"
	droppedMapFile = MapFile + ".dropped"
)

// Network is a network's folder and the newest map in it. Each key is read only when it is
// needed, so a folder without the network's key still serves to grant and inspect.
type Network struct {
	Dir string
	Map *netmap.Map
}

// Create makes a network's keys and signs the draft as its first map.
func Create(dir string, draft netmap.Map) (*Network, error) {
	if _, err := os.Stat(filepath.Join(dir, MapFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a network", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	key, err := keyfile.ReadOrCreate(filepath.Join(dir, NetworkKeyFile))
	if err != nil {
		return nil, err
	}
	issuer, err := keyfile.ReadOrCreate(filepath.Join(dir, IssuerKeyFile))
	if err != nil {
		return nil, err
	}
	draft.Version, draft.Issuers = 1, []identity.Key{identity.Of(issuer)}
	m, err := netmap.Sign(draft, key)
	if err != nil {
		return nil, err
	}
	n := &Network{Dir: dir}
	return n, n.store(m)
}

// Open reads a network's folder.
func Open(dir string) (*Network, error) {
	m, err := ReadMap(filepath.Join(dir, MapFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no network (make one with `shardline up` or `shardline network create`): %w", dir, err)
	}
	return &Network{Dir: dir, Map: m}, err
}

// store replaces the folder's map, unless another command has stored a different one since.
func (n *Network) store(m *netmap.Map) error {
	path := filepath.Join(n.Dir, MapFile)
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	stored, err := ReadMap(path)
	switch {
	case err != nil || m.Includes(stored) || n.Map != nil && stored.Signed == n.Map.Signed:
		n.Map = m
		return WriteMap(path, m)
	case stored.Replaces(m):
		n.Map = stored
		return nil
	}
	return fmt.Errorf("another command has just changed %s: try again", path)
}

// Learn keeps a bridge's map if it follows the folder's, and fails if the two have forked.
func (n *Network) Learn(m *netmap.Map) error {
	switch {
	case m.Network != n.Map.Network || n.Map.Includes(m):
		return nil
	case m.Replaces(n.Map):
		return n.store(m)
	}
	return fmt.Errorf("a bridge holds map %s, which has forked from %s in this folder: start the bridges, and %s", m.ID(), n.Map.ID(), wayOutOfFork)
}

// Edit changes a draft of the next map.
type Edit func(draft *netmap.Map) error

// Preview returns the next map, unsigned.
func (n *Network) Preview(edit Edit) (*netmap.Map, error) {
	return n.draft(n.Map.Version+1, edit)
}

// cloneOf returns a copy that may be edited.
func cloneOf(m *netmap.Map) *netmap.Map {
	draft := *m
	draft.Bridges, draft.Shards = slices.Clone(draft.Bridges), slices.Clone(draft.Shards)
	draft.Issuers, draft.DialRanges = slices.Clone(draft.Issuers), slices.Clone(draft.DialRanges)
	draft.Retired = slices.Clone(draft.Retired)
	return &draft
}

func (n *Network) draft(version uint64, edit Edit) (*netmap.Map, error) {
	draft := cloneOf(n.Map)
	draft.Version, draft.Lineage = version, netmap.LineageOf(n.Map)
	if err := edit(draft); err != nil {
		return nil, err
	}
	draft.NoteChanges(n.Map)
	for _, move := range movesBetween(n.Map, draft) {
		shard := &draft.Shards[move.Shard]
		seat := slices.Index(shard.Seats[:], move.To)
		shard.Before[seat], shard.Since[seat] = shard.Since[seat], draft.Version
	}
	return draft, nil
}

// Sign makes the next map and stores it, and asks no bridge.
func (n *Network) Sign(edit Edit) error { return n.signAs(n.Map.Version+1, edit) }

func (n *Network) signAs(version uint64, edit Edit) error {
	draft, err := n.draft(version, edit)
	if err != nil {
		return err
	}
	return n.signDraft(draft)
}

// signDraft stores the map before any bridge sees it, so that one folder never signs a version twice.
func (n *Network) signDraft(draft *netmap.Map) error {
	next, err := n.signed(draft)
	if err != nil {
		return err
	}
	return n.store(next)
}

func (n *Network) signed(draft *netmap.Map) (*netmap.Map, error) {
	key, err := n.networkKey()
	if err != nil {
		return nil, err
	}
	return netmap.Sign(*draft, key)
}

func (n *Network) networkKey() (ed25519.PrivateKey, error) {
	path := filepath.Join(n.Dir, NetworkKeyFile)
	key, err := keyfile.Read(path)
	if err == nil && identity.Of(key) != n.Map.Network {
		return nil, fmt.Errorf("%s is not the key of network %s", path, n.Map.Network)
	}
	return key, err
}

func (n *Network) issuer() (ed25519.PrivateKey, error) {
	path := filepath.Join(n.Dir, IssuerKeyFile)
	key, err := keyfile.Read(path)
	if err == nil && !slices.Contains(n.Map.Issuers, identity.Of(key)) {
		return nil, fmt.Errorf("%s is not the key of an issuer in the map", path)
	}
	return key, err
}

// Grant issues a grant with the folder's issuer key.
func (n *Network) Grant(user string, grant access.Grant, lifetime time.Duration) (string, error) {
	issuer, err := n.issuer()
	if err != nil {
		return "", err
	}
	return access.Issue(issuer, user, grant, time.Now(), lifetime)
}
