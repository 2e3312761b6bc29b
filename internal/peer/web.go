package peer

import (
	"bytes"
	"compress/flate"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Web is for a peer that reaches bridges at their WebSocket URLs.
type Web struct {
	Roots          *x509.CertPool
	TrustedNetwork bool
}

// Dialer opens links to bridges, by their addresses in the map. The zero key accepts whoever answers.
type Dialer interface {
	Dial(ctx context.Context, address string, want identity.Key) (*link.Link, error)
}

var errNoURL = errors.New("the map gives it no WebSocket URL")

// webLinks is a peer's WebSockets. One may end at a proxy, so it proves neither end's key for every byte, as a TLS link does.
// The peer therefore signs its sends, and checks the seals of what is pushed.
type webLinks struct {
	peer     *Peer
	endpoint *link.WebEndpoint
	warned   atomic.Bool
	// receipts has the links without TLS. The hub's lock guards it.
	receipts map[wire.LinkID]*receipts
}

func newWebLinks(p *Peer) *webLinks {
	endpoint := link.NewWebEndpoint(p.config.Key, p.config.Dial)
	endpoint.Roots, endpoint.TrustedNetwork = p.config.Web.Roots, p.config.Web.TrustedNetwork
	return &webLinks{peer: p, endpoint: endpoint, receipts: map[wire.LinkID]*receipts{}}
}

// urlOf returns "" for a bridge that has none. It needs the lock.
func (w *webLinks) urlOf(address string) string {
	if link.IsURL(address) {
		return address
	}
	bridges := w.peer.core.Map.Bridges
	if i := slices.IndexFunc(bridges, func(b netmap.Bridge) bool { return b.Address == address }); i >= 0 {
		return bridges[i].Web
	}
	return ""
}

// Dial is for a guest. A gateway stands in for a bridge that has no URL or is out of reach, and passes the request on.
func (w *webLinks) Dial(ctx context.Context, address string, want identity.Key) (*link.Link, error) {
	l, _, err := w.open(ctx, address, want)
	w.peer.hub.Lock()
	entrances := w.peer.core.Uplink.Entrances()
	w.peer.hub.Unlock()
	if err != nil && len(entrances) > 0 {
		l, _, err = w.open(ctx, entrances[rand.IntN(len(entrances))], identity.Key{})
	}
	return l, err
}

func (w *webLinks) open(ctx context.Context, address string, want identity.Key) (*link.Link, *wire.Challenge, error) {
	p, sendersPort := w.peer, uint32(0)
	p.hub.Lock()
	url, up := w.urlOf(address), p.core.Uplink
	switch {
	case !up.Stranded() || want == identity.Key{} && link.IsURL(address):
	case link.IsURL(address):
		sendersPort = up.SendersPortAt(url)
	case up.Membership.SendersPort:
		sendersPort = portOf(address)
	}
	p.hub.Unlock()
	if link.IsURL(address) {
		// The uplink judges a gateway's key, before anything but the proof is sent.
		want = identity.Key{}
	}
	if url == "" {
		return nil, nil, fmt.Errorf("the bridge at %s is out of reach: %w", address, errNoURL)
	}
	l, challenge, err := w.endpoint.Dial(ctx, url, want, sendersPort)
	if err != nil {
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if (untrusted || errors.Is(err, link.ErrCleartext)) && !w.warned.Swap(true) {
			p.config.Logger.Warn("cannot use a bridge", "error", err)
		}
		return nil, nil, err
	}
	p.hub.Lock()
	defer p.hub.Unlock()
	if !link.IsURL(address) {
		p.core.Uplink.Membership.SendersPort = challenge.SendersPort == portOf(address)
	}
	return l, challenge, nil
}

// challenged needs the lock.
func (w *webLinks) challenged(now time.Duration, id wire.LinkID, server identity.Key, challenge *wire.Challenge) {
	if r := w.receipts[id]; r != nil {
		r.bridge = server
	}
	w.peer.core.Receive(now, id, wire.Wrap(challenge))
	w.peer.signal()
	w.peer.review(now)
}

func portOf(address string) uint32 {
	port, _ := netip.ParseAddrPort("0.0.0.0" + address[max(strings.LastIndex(address, ":"), 0):])
	return uint32(port.Port())
}

// dialled needs the lock.
func (w *webLinks) dialled(id wire.LinkID, address string) {
	for old := range w.receipts {
		if !w.peer.hub.Has(old) {
			delete(w.receipts, old)
		}
	}
	if strings.HasPrefix(strings.ToLower(w.urlOf(address)), "ws:") {
		w.receipts[id] = &receipts{awaited: map[uint64]awaitedReceipt{}}
	}
}

// sign needs the lock.
func (w *webLinks) sign(id wire.LinkID, send *wire.Send) {
	config := &w.peer.config
	send.Signature = ed25519.Sign(config.Key, chain.SendStatement(config.Network, send.Content))
	if r := w.receipts[id]; r != nil {
		send.WantsReceipt, r.awaited[send.Attempt] = true, awaitedReceipt{send.Signature, send.Epoch, send.Later()}
	}
}

// admit reports whether a frame counts. An error ends the link. It needs the lock.
func (w *webLinks) admit(id wire.LinkID, frame *wire.Frame) (bool, error) {
	if pushed := frame.GetRun(); pushed != nil {
		run, err := chain.ParseRun(pushed)
		if m := w.peer.core.Map; err != nil || m == nil || !w.peer.checker.Seal(m, pushed.Channel, run, pushed.Seal) {
			return false, errors.New("a pushed run does not match its seal")
		}
	}
	if r, ack := w.receipts[id], frame.GetAck(); r != nil && ack != nil && !ack.Held {
		return r.admit(ack)
	}
	return true, nil
}

// receipts are for a link without TLS, on whose path anyone could say that a post is saved.
type receipts struct {
	bridge  identity.Key
	awaited map[uint64]awaitedReceipt
}

type awaitedReceipt struct {
	sendSignature []byte
	epoch         uint32
	later         []*wire.LaterWrite
}

// admit counts only an attempt's first answer.
func (r *receipts) admit(ack *wire.Ack) (bool, error) {
	send, awaited := r.awaited[ack.Attempt]
	delete(r.awaited, ack.Attempt)
	if awaited && ack.Problem == nil && !r.bridge.Verify(chain.ReceiptStatement(send.sendSignature, send.epoch, ack, send.later...), ack.Signature) {
		return false, errors.New("a receipt is forged, or its bridge needs an upgrade to sign it")
	}
	return awaited, nil
}

// inflate returns the records of a compressed page.
func inflate(deflated []byte, size uint32) ([]byte, error) {
	if size > wire.MaxFrameBytes {
		return nil, reading.ErrBadPage
	}
	records := make([]byte, size)
	if _, err := io.ReadFull(flate.NewReader(bytes.NewReader(deflated)), records); err != nil {
		return nil, reading.ErrBadPage
	}
	return records, nil
}
