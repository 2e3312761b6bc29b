// Package shardline is a peer of a Shardline network: it posts messages, receives those of its
// channels exactly once and in order, reads history, and relays to its neighbours.
//
// A [Peer] is an ordinary value with no global state, and is safe for concurrent use.
package shardline

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/shardline/shardline/internal/base/logqueue"
	"github.com/shardline/shardline/internal/base/underway"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Limits on what a caller may ask.
const (
	MaxPayloadBytes = chain.MaxPayloadBytes
	// MaxNameBytes bounds a channel name and a send key.
	MaxNameBytes = chain.MaxNameBytes
	// MaxChannels bounds the channels that a peer joins, and those that one call names.
	MaxChannels = wire.MaxChannels
)

// Options configure a peer. Network, Grant and, on a first start, Bridges are required.
type Options struct {
	// Network is the network's public key, in text form.
	Network string
	// Bridges are host:port addresses of bridges, any one of which can supply the map.
	//
	// If they are wss:// URLs instead, the peer reaches every bridge at its URL in the map, as a browser does. That is for
	// networks where only port 443 is open. It heeds HTTPS_PROXY unless Dial is set, and cannot relay. Give the URLs at every start.
	Bridges []string
	// RootCAs vouch for the certificates of wss:// URLs. The default is the system's.
	RootCAs *x509.CertPool
	// TrustedNetwork allows ws:// URLs of other machines. Anyone on such a path can read messages, and cut some out of an answer.
	TrustedNetwork bool
	// Grant returns a JWT for the peer's identity, from the app's backend. It is called at the
	// start, before each grant expires, and when a bridge denies the last one. It must return once ctx
	// ends. A call whose ctx has ended may overlap the next, or outlast Close.
	Grant func(ctx context.Context, identity string) (string, error)

	// Dir keeps the identity key, the map, the peer's place in its shard, the order of its unsaved writes and its [Outbox].
	// It is locked while the peer is open. Without one, nothing is kept.
	Dir string
	// Identity replaces the key in Dir. With neither, the peer makes a new key.
	Identity ed25519.PrivateKey

	// Channels are those that the peer expects to join, smallest first. It lives in the home
	// shard of the first that has room.
	Channels []string
	// Shard, if set, is the only shard that the peer tries.
	Shard *int

	// Listener makes the peer a relay, if a bridge can reach it there. The peer closes it.
	// Relays carry most of a large channel's deliveries in the bridges' place (journal/mesh.md). Without
	// one the peer is a leaf, since relaying costs upload and an open port: set it on servers and desktops.
	Listener net.Listener
	// ForwardedPort is for a peer behind NAT, whose router forwards a port of another number to the Listener.
	// Others then connect to that port, at the address from which the peer calls. [Status.Relay] says whether they can.
	ForwardedPort int
	// MaxChildren caps how many copies a relay sends, over all its channels, and with that its upload.
	// Zero means 96. A relay whose link or processor lags takes no more, whatever the cap.
	MaxChildren int
	// Dial opens TCP connections. The default is a plain net.Dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// NoWait has Open return without waiting for a bridge.
	NoWait bool
	// Logger gets changes of state, and warnings. The default discards them. One that blocks loses
	// lines, and holds nothing up.
	Logger *slog.Logger
}

// Peer is one device's membership of a network.
type Peer struct {
	node    *peer.Peer
	folder  *peer.Folder
	writes  *peer.WriteLog
	key     ed25519.PrivateKey
	network identity.Key
	log     logqueue.Handler
	// followers counts the calls of FollowState that run.
	followers  atomic.Int32
	stateReads stateReads

	// keeping guards what follows it.
	keeping sync.Mutex
	outbox  *Outbox
	closed  bool
}

// Open starts a peer and waits until a bridge has welcomed it. ctx bounds only that wait; from
// then on the peer reconnects by itself until Close.
func Open(ctx context.Context, options Options) (*Peer, error) {
	p := &Peer{key: options.Identity}
	if err := p.start(options, access.CheckerOf(ctx)); err != nil {
		if options.Listener != nil {
			_ = options.Listener.Close()
		}
		return nil, errors.Join(err, p.folder.Close())
	}
	underway.Tell(ctx, p.node)
	if underway.Tell(ctx, p); options.NoWait {
		return p, nil
	}
	if err := p.node.Connected(ctx); err != nil {
		return nil, errors.Join(publicError(err), p.Close())
	}
	return p, nil
}

func (p *Peer) start(options Options, checker access.Checker) (err error) {
	if p.network, err = identity.Parse(options.Network); err != nil {
		return invalid(fmt.Errorf("network key: %w", err))
	}
	if err := options.check(); err != nil {
		return invalid(err)
	}
	if options.Dir != "" {
		if p.folder, err = peer.OpenFolder(options.Dir); err != nil {
			return err
		}
	}
	if p.key == nil && p.folder == nil {
		p.key = identity.Generate()
	} else if p.key == nil {
		if p.key, err = p.folder.Key(); err != nil {
			return err
		}
	}
	p.log = logqueue.New(cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).Handler())
	config := peer.Config{
		Key: p.key, Network: p.network, Seeds: options.Bridges, Channels: options.Channels, Grant: options.Grant,
		Listener: options.Listener, MaxChildren: options.MaxChildren, Dial: options.Dial, Folder: p.folder,
		ForwardedPort: options.ForwardedPort, Checker: checker, Logger: slog.New(p.log),
	}
	if options.onWeb() {
		config.Web = &peer.Web{Roots: options.RootCAs, TrustedNetwork: options.TrustedNetwork}
	}
	if options.Shard != nil {
		config.Shard = new(uint32(*options.Shard))
	}
	if p.node, err = peer.Start(config); err != nil {
		return err
	}
	if p.writes, err = p.node.KeepWrites(); err != nil {
		p.node.Close()
	}
	return err
}

func (o *Options) onWeb() bool { return slices.ContainsFunc(o.Bridges, link.IsURL) }

func (o *Options) check() error {
	switch {
	case o.Grant == nil:
		return errors.New("Options.Grant is not set")
	case o.Identity != nil && len(o.Identity) != ed25519.PrivateKeySize:
		return errors.New("Options.Identity is not an Ed25519 private key")
	case o.onWeb() && o.Listener != nil:
		return errors.New("a peer whose bridges are URLs cannot relay, so it takes no address to listen at")
	case !o.onWeb() && (o.RootCAs != nil || o.TrustedNetwork):
		return errors.New("certificate authorities and a trusted network are only for bridges that are given as URLs")
	case o.ForwardedPort < 0 || o.ForwardedPort > math.MaxUint16:
		return fmt.Errorf("the forwarded port %d is not a number from 1 to 65535", o.ForwardedPort)
	case o.ForwardedPort != 0 && o.Listener == nil:
		return errors.New("a forwarded port needs an address to listen at")
	case o.MaxChildren < 0:
		return errors.New("the cap on children is negative")
	case o.Shard != nil && (*o.Shard < 0 || *o.Shard >= chain.MaxShards):
		return fmt.Errorf("there is no shard %d", *o.Shard)
	}
	for _, address := range o.Bridges {
		if err := o.checkBridge(address); err != nil {
			return fmt.Errorf("bridge %w", err)
		}
	}
	for _, channel := range o.Channels {
		if err := chain.CheckChannel(channel); err != nil {
			return err
		}
	}
	return nil
}

func (o *Options) checkBridge(address string) error {
	if !o.onWeb() {
		return checkAddress(address)
	}
	_, err := link.ParseURL(address, o.TrustedNetwork)
	return err
}

func checkAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	switch number, badPort := strconv.ParseUint(port, 10, 16); {
	case err != nil:
		return err
	case strings.ContainsFunc(address, unicode.IsSpace):
		return fmt.Errorf("address %q has a space in it", address)
	case badPort != nil || number == 0:
		return fmt.Errorf("address %s: the port is not a number from 1 to 65535", address)
	}
	return nil
}

// AddGrant widens the peer's rights with one more grant for the same user, until it expires.
func (p *Peer) AddGrant(token string) error {
	if err := p.node.AddGrant(token); err != nil {
		return &DeniedError{Reason: err.Error()}
	}
	return nil
}

// Close drops the peer's connections. Unsettled sends end as unknown, and loops end with [ErrClosed].
func (p *Peer) Close() error {
	p.node.Close()
	p.closeOutbox()
	p.writes.Close()
	p.log.Flush()
	return p.folder.Close()
}
