// Package operate is the operator's side of a network: its keys, changes to its map, and
// questions to its bridges.
package operate

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/base/files"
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
)

// Network is a network's folder and the newest map in it. Each key is read only when it is
// needed, so a folder without the network's key still serves to grant and inspect.
type Network struct {
	Dir string
	Map *netmap.Map
	// Unstored says why the folder's file lacks what has been learnt from the bridges, or is nil.
	Unstored error
	// Unnoted is set if a read-only folder lacks a revocation or an erasure that the bridges have.
	Unnoted error
	// DiscardsCopies lets a move overwrite a copy from before a force.
	DiscardsCopies bool
	// SkipsSearch is as in the replica.Order of a force.
	SkipsSearch bool
}

// unlessReadOnly takes the error of writing a note. A folder that is meant to be read-only fails no command,
// but one that refuses only the note's file does.
func (n *Network) unlessReadOnly(err error) error {
	refused := func(err error) bool { return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) }
	if refused(err) && refused(files.CheckWritable(n.Dir)) {
		n.Unnoted, err = err, nil
	}
	return err
}

// Create makes a network's keys and signs the draft as its first map. It never uses an existing network key, since
// any peer of that key's earlier network could then merge its retention, forces and retirements into the new one.
func Create(dir string, draft netmap.Map) (*Network, error) {
	if _, err := os.Stat(filepath.Join(dir, MapFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a network", dir)
	}
	if err := cmp.Or(checkNoKey(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	issuer, err := keyfile.ReadOrCreate(filepath.Join(dir, IssuerKeyFile))
	if err != nil {
		return nil, err
	}
	key := identity.Generate()
	draft.Version, draft.Issuers = 1, []identity.Key{identity.Of(issuer)}
	m, err := netmap.Sign(draft, key)
	if err != nil {
		return nil, err
	}
	if err := keyfile.Create(filepath.Join(dir, NetworkKeyFile), key); err != nil {
		return nil, err
	}
	n := &Network{Dir: dir}
	return n, cmp.Or(n.store(m), n.NoteLists(listsOf(m)))
}

// checkNoKey is for a folder without a map.
func checkNoKey(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, NetworkKeyFile)); err == nil {
		return fmt.Errorf("%s has a network's key and no %s: copy that from any bridge, or move %s away if you want a new network",
			dir, MapFile, NetworkKeyFile)
	}
	return nil
}

// Open reads a network's folder.
func Open(dir string) (*Network, error) {
	m, err := ReadMap(filepath.Join(dir, MapFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(checkNoKey(dir), fmt.Errorf("%s holds no network (make one with `shardline up` or `shardline network create`): %w", dir, err))
	}
	return &Network{Dir: dir, Map: m}, err
}

// store merges a map into the folder's, to which another command may have added since.
func (n *Network) store(m *netmap.Map) (err error) {
	path := filepath.Join(n.Dir, MapFile)
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if stored, unreadable := ReadMap(path); unreadable == nil {
		if m, err = m.Merge(stored); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err := n.noteFirstLists(stored); err != nil {
			return err
		}
	}
	n.Map = m
	return WriteMap(path, m)
}

// Learn keeps the facts of a bridge's map that the folder lacks. The command goes on if the folder cannot store them,
// since the bridge has them.
func (n *Network) Learn(m *netmap.Map) error {
	if m.Network != n.Map.Network {
		return nil
	}
	merged, err := n.Map.Merge(m)
	if err != nil || merged == n.Map {
		return err
	}
	n.Map = merged
	n.Unstored = n.store(merged)
	return nil
}

// Edit changes a draft of the next map.
type Edit func(draft *netmap.Map) error

// cloneOf returns a copy that may be edited.
func cloneOf(m *netmap.Map) *netmap.Map {
	draft := *m
	draft.Bridges, draft.Shards = slices.Clone(draft.Bridges), slices.Clone(draft.Shards)
	draft.Issuers, draft.DialRanges = slices.Clone(draft.Issuers), slices.Clone(draft.DialRanges)
	draft.Retired, draft.Credentials = slices.Clone(draft.Retired), slices.Clone(draft.Credentials)
	return &draft
}

// nextVersion follows the clock, so that a change wins over the earlier ones that this folder has missed.
// It counts milliseconds, since changes can come faster than seconds and would run ahead of the clock.
func nextVersion(m *netmap.Map) uint64 { return max(m.Version+1, uint64(time.Now().UnixMilli())) }

// Preview returns the next map, unsigned. The edit sees the holders that the survey has found, and only the seats that
// it changes become requests to move.
func (n *Network) Preview(survey Survey, edit Edit) (*netmap.Map, error) {
	held := survey.InForce(n.Map)
	draft := cloneOf(held)
	draft.Version = nextVersion(n.Map)
	if err := edit(draft); err != nil {
		return nil, err
	}
	for _, move := range movesBetween(held, draft) {
		shard := &draft.Shards[move.Shard]
		seat := slices.Index(shard.Seats[:], move.To)
		shard.Before[seat], shard.Since[seat] = shard.Since[seat], draft.Version
	}
	for number, signed := range n.Map.Shards {
		// The holders of a shard that does not run may be known only from an old disk, and are not worth recording.
		if draft.Shards[number] == held.Shards[number] && !survey.runs(held, uint32(number)) && checkNamed(draft, signed.Seats[:]...) == nil {
			draft.Shards[number] = signed
		}
	}
	return draft, nil
}

// Sign makes the next map and stores it, and asks no bridge.
func (n *Network) Sign(edit Edit) error {
	draft, err := n.Preview(nil, edit)
	if err != nil {
		return err
	}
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
