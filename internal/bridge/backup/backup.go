// Package backup keeps a folder a few seconds behind a network, from outside it. The folder restores as a bridge's backup does.
package backup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	dialTime = 3 * time.Second
	// retryGap follows a turn in which no bridge would serve a shard.
	retryGap = time.Second
)

// Config is what a Backup starts from.
type Config struct {
	Key ed25519.PrivateKey
	// Grant returns one for Key that may tail. It is asked at each dial, so that a renewed one is used.
	Grant func() (string, error)
	// Map may be old.
	Map    *netmap.Map
	Dir    string
	Shards []uint32
	Memory memory.Budget
	Logger *slog.Logger
	// Halt is that of store.Folder.
	Halt func(cause error)
}

// Backup is an open folder.
type Backup struct {
	config   Config
	endpoint *link.Endpoint
	folder   *store.Folder
	news     *news
	follower *group.Follower
	progress progress
}

// Open makes the folder, or goes on with one that a Backup has left.
func Open(config Config) (b *Backup, err error) {
	b = &Backup{config: config}
	if b.endpoint, err = link.NewEndpoint(config.Key, nil); err != nil {
		return nil, err
	}
	if b.folder, err = store.LockFollowing(vfs.Default, config.Dir); err != nil {
		return nil, err
	}
	b.folder.Memory, b.folder.Halt = config.Memory, config.Halt
	if b.news, err = openNews(config.Dir, config.Map); err == nil {
		b.follower, err = group.OpenFollower(group.FollowerConfig{Folder: b.folder, Map: b.news.netmap, News: b.news, Logger: config.Logger})
	}
	if err != nil {
		return nil, errors.Join(withAdvice(err), b.folder.Close())
	}
	if err := errors.Join(b.checkNoneLeftOut(), b.news.recallBans()); err != nil {
		return nil, errors.Join(err, b.follower.Close(), b.folder.Close())
	}
	return b, nil
}

// checkNoneLeftOut refuses to keep a copy that would grow old unseen, with its deleted text.
func (b *Backup) checkNoneLeftOut() error {
	for shard := range uint32(len(b.config.Map.Shards)) {
		if held, err := b.follower.Holds(shard); err != nil {
			return err
		} else if held && !slices.Contains(b.config.Shards, shard) {
			return fmt.Errorf("backup folder %s has a copy of shard %d, which no deletion would reach: follow that shard too, or use a new folder", b.config.Dir, shard)
		}
	}
	return nil
}

func withAdvice(err error) error {
	if errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("%w: follow into a new folder, and keep this one until that has caught up", err)
	}
	return err
}

// Run follows the shards until ctx ends, and closes the folder. After an error the process must exit, since its disk may hang.
func (b *Backup) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var following sync.WaitGroup
	for _, shard := range b.config.Shards {
		following.Go(func() { b.keepFollowing(ctx, shard) })
	}
	if err := b.follower.Tend(ctx); err != nil {
		return withAdvice(err)
	}
	following.Wait()
	return errors.Join(b.follower.Close(), b.folder.Close())
}

// keepFollowing logs each failure once, until the copy has caught up again.
func (b *Backup) keepFollowing(ctx context.Context, shard uint32) {
	logger, logged := b.config.Logger.With("shard", shard), map[string]string{}
	for {
		for _, source := range sourcesOf(b.news.netmap(), shard) {
			announce := sync.OnceFunc(func() { logger.Info("the copy has caught up", "from", source.Name) })
			err := b.followFrom(ctx, source, shard, func(asOf time.Time) {
				b.progress.note(shard, asOf)
				announce()
				clear(logged)
			})
			if ctx.Err() != nil {
				return
			}
			if logged[source.Name] != err.Error() {
				logged[source.Name] = err.Error()
				logger.Warn("cannot copy from a bridge", "from", source.Name, "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryGap):
		}
	}
}

// sourcesOf puts the first seat, which should lead, behind the other two. Last comes any bridge, which can say where the shard has gone.
func sourcesOf(m *netmap.Map, shard uint32) (sources []*netmap.Bridge) {
	for _, name := range slices.Backward(m.Shards[shard].Seats[:]) {
		sources = append(sources, m.Named(name))
	}
	if other := &m.Bridges[rand.N(len(m.Bridges))]; !m.HasSeat(other.Name, shard) {
		sources = append(sources, other)
	}
	return sources
}

func (b *Backup) followFrom(ctx context.Context, source *netmap.Bridge, shard uint32, level func(time.Time)) error {
	grant, err := b.config.Grant()
	if err != nil {
		return err
	}
	dialling, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	l, err := b.endpoint.Dial(dialling, source.Address, source.Key)
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	m := b.news.netmap()
	l.Send(&wire.Hello{
		Version: wire.Role_ROLE_BACKUP.Version(), Network: m.Network[:], Role: wire.Role_ROLE_BACKUP, Grants: []string{grant},
		MapVersion: m.Version, MapDigest: m.Digest, Bans: b.news.banQuery(),
	})
	return b.follower.Follow(ctx, l, shard, level)
}
