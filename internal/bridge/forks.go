package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	maxRivals = 4
	// backedUpMaps is the name of ForksFile's copy in a backup.
	backedUpMaps = "maps"
)

// succession is a bridge's part in keeping the network to one line of maps.
type succession struct {
	// reserver is the link of the operator's command that may sign the next map.
	reserver atomic.Pointer[link.Link]

	// signed is the bridge's own map. It goes by that less what the rivals have given up: see netmap.Map.HeededBy.
	signed atomic.Pointer[netmap.Map]
	// adopting puts the maps that arrive in order, and guards rivals.
	adopting sync.Mutex
	// rivals are maps that have forked from the bridge's. Only an operator can join them to it.
	rivals []*netmap.Map
	// shown is a copy of rivals that the hub's lock guards.
	shown []*netmap.Map
}

// showMaps sends another bridge this one's map and then its rivals, which every bridge has to heed. It needs the hub's lock.
func (b *Bridge) showMaps(id wire.LinkID) {
	b.hub.Send(id, wire.SignedMap(b.netmap.Load().Signed))
	for _, rival := range b.shown {
		b.hub.Send(id, wire.SignedMap(rival.Signed))
	}
}

func (b *Bridge) signedRivals() (signed []string) {
	b.adopting.Lock()
	defer b.adopting.Unlock()
	for _, rival := range b.rivals {
		signed = append(signed, rival.Signed)
	}
	return signed
}

func (b *Bridge) keepsRival(m *netmap.Map) bool {
	b.adopting.Lock()
	defer b.adopting.Unlock()
	return slices.Contains(b.rivals, m)
}

// noteRival needs adopting to be locked.
func (b *Bridge) noteRival(current, rival *netmap.Map) {
	tips := netmap.Tips(append(slices.DeleteFunc(slices.Clone(b.rivals), current.Includes), rival)...)
	if len(tips) <= maxRivals && slices.Contains(tips, rival) {
		b.rivals = tips
		b.config.Logger.Error("another node's map has forked from this bridge's: run `shardline network reconcile`", "ours", current.ID(), "theirs", rival.ID())
		b.goBy(current.HeededBy(identity.Of(b.config.Key), tips...))
		b.keepMaps()
	}
}

// knownMaps is the bridge's own map and then its rivals, one a line. It needs adopting to be locked.
func (b *Bridge) knownMaps() []byte {
	text := fmt.Appendln(nil, b.signed.Load().Signed)
	for _, rival := range b.rivals {
		text = fmt.Appendln(text, rival.Signed)
	}
	return text
}

// keepMaps makes them outlast a restart, since the peer that showed a rival may never come back, and the
// operator may overwrite the bridge's map with one from an old folder.
func (b *Bridge) keepMaps() {
	if b.config.ForksFile == "" {
		return
	}
	if err := durable.WriteFile(b.config.ForksFile, b.knownMaps(), 0o644); err != nil {
		b.config.Logger.Error("a fork of the map may go unnoticed after a restart", "error", err)
	}
}

func (b *Bridge) backUpMaps(dir string) error {
	b.adopting.Lock()
	text := b.knownMaps()
	b.adopting.Unlock()
	disk := cmp.Or(b.config.FS, vfs.Default)
	file, err := disk.Create(disk.PathJoin(dir, backedUpMaps), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// RecallMaps returns the newest map that follows the given one, of those that the bridge or its backup
// has known, and the rivals of that. It skips those of another network, such as an earlier one in the same place.
func RecallMaps(config Config) (own *netmap.Map, rivals []*netmap.Map, err error) {
	disk := cmp.Or(config.FS, vfs.Default)
	beside, errBeside := readMaps(vfs.Default, config.ForksFile)
	backedUp, errBackedUp := readMaps(disk, disk.PathJoin(config.Dir, backedUpMaps))
	if err := errors.Join(errBeside, errBackedUp); err != nil {
		config.Logger.Error("the maps that this bridge has known cannot be read", "error", err)
	}
	own = config.Map
	for _, signed := range slices.Concat(beside, backedUp) {
		switch known, err := netmap.Parse(signed, own.Network); {
		case err != nil || len(known.Shards) != len(own.Shards):
		case known.Replaces(own):
			own = known
		default:
			rivals = append(rivals, known)
		}
	}
	if own != config.Map && config.SaveMap != nil {
		config.Logger.Warn("going by a later map than the one given", "given", config.Map.Version, "version", own.Version)
		err = config.SaveMap(own)
	}
	return own, netmap.Tips(slices.DeleteFunc(rivals, own.Includes)...), err
}

func readMaps(disk vfs.FS, path string) (signed []string, err error) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	return strings.Fields(string(text)), errors.Join(err, file.Close())
}

// mayEndFork reports whether a guest is an operator whose issuer only a rival has dropped. It may still
// inspect the bridge, since the bridge may know no other issuer, and nothing else could find the rival.
func (b *Bridge) mayEndFork(holder identity.Key, tokens []string, now time.Time) bool {
	signed, heeding := b.signed.Load(), b.netmap.Load()
	if len(tokens) != 1 || len(signed.Issuers) == len(heeding.Issuers) {
		return false
	}
	_, distrusted := access.ParseGrant(tokens[0], heeding, holder, now)
	grant, err := access.ParseGrant(tokens[0], signed, holder, now)
	return distrusted != nil && err == nil && grant.Operator
}
