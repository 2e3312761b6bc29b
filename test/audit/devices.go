package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/phone"
)

const openTime = time.Minute

// devices are the peers that `audit load` runs itself. Those of the Go package last as long as the process.
type devices struct {
	*loadFlags
	key     ed25519.PrivateKey
	flooder *load.Peer
	phones  []*load.Phone
	// storage holds the phones' folders.
	storage string
	// err is the first failure to open a peer.
	err error
}

func (d *devices) openAll(ctx context.Context) error {
	if d.key, d.err = keyfile.Read(d.issuer); d.err != nil {
		return d.err
	}
	ctx, cancel := context.WithTimeout(ctx, openTime)
	defer cancel()
	for i := range d.peers {
		name := fmt.Sprint("device-", i)
		d.Peers = append(d.Peers, d.open(ctx, name, d.grant(name, fmt.Sprint("user-", i/2), i, false), i))
	}
	for i := range d.lurkers {
		name := fmt.Sprint("lurker-", i)
		d.Lurkers = append(d.Lurkers, d.open(ctx, name, d.backend(name, d.prefix).Grant, i))
	}
	d.Stranger = d.open(ctx, "stranger", d.backend("stranger", "not-"+d.prefix).Grant, 0)
	if d.flood > 0 {
		d.flooder = d.open(ctx, "flooder", d.backend("flooder", d.prefix).Grant, 0)
	}
	if d.err == nil && len(d.webs) > 0 {
		return d.openPhones()
	}
	return d.err
}

func (d *devices) backend(user, prefix string) load.Backend {
	return load.Backend{Issuer: d.key, User: d.Name + "/" + user, Prefix: prefix, Lifetime: load.GrantLifetime}
}

func (d *devices) grant(name, user string, index int, phone bool) load.GrantFunc {
	backend := d.backend(user, d.prefix)
	if !d.lapses || index > 0 {
		return backend.Grant
	}
	lapsing := backend.Lapsing(d.Out, d.Name+"/"+name, phone)
	d.Lapsing = append(d.Lapsing, lapsing)
	return lapsing.Grant
}

func (d *devices) open(ctx context.Context, name string, grant load.GrantFunc, index int) *load.Peer {
	options := shardline.Options{Network: d.network, Bridges: d.bridges, Channels: []string{d.Channels[index%len(d.Channels)]}, Grant: grant}
	if index%3 != 0 && d.err == nil {
		options.Listener, d.err = net.Listen("tcp", ":0")
	}
	var peer *shardline.Peer
	if d.err == nil {
		peer, d.err = shardline.Open(ctx, options)
	}
	if d.err != nil {
		return nil
	}
	return load.Library(d.Name+"/"+name, peer)
}

func (d *devices) openPhones() error {
	program, errProgram := os.Executable()
	storage, errStorage := os.MkdirTemp("", "shardline-audit-phones-")
	if err := errors.Join(errProgram, errStorage); err != nil {
		return err
	}
	d.storage = storage
	for i := range d.phoneCount {
		name, user := fmt.Sprint("phone-", i), fmt.Sprint("user-", i)
		p, err := load.OpenPhone(d.Name+"/"+name, d.Name+"/"+user, i, phone.Config{
			Bin: filepath.Dir(program), Dir: filepath.Join(storage, name), User: d.Name + "/" + user, Network: d.network, Bridges: d.webs,
			Channels: []string{d.Channels[i%len(d.Channels)]}, Grant: d.grant(name, user, i, true),
		}, d.Out)
		if err != nil {
			return err
		}
		d.phones, d.Peers = append(d.phones, p), append(d.Peers, p.Peer)
	}
	return nil
}

// close keeps the phones' folders and logs if one has failed.
func (d *devices) close() (err error) {
	for _, p := range d.phones {
		err = cmp.Or(err, p.Close())
	}
	if err != nil {
		return fmt.Errorf("%w: see %s", err, d.storage)
	}
	return os.RemoveAll(d.storage)
}
