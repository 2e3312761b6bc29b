package serving

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/token"
	"github.com/shardline/shardline/internal/proto/wire"
)

// renewalSpread keeps new tokens for devices that still have a good one out of the crowd in which they have come.
const renewalSpread = 15 * time.Second

// acceptToken returns nil for a token that is absent or not good. The device's signatures are then checked instead.
func (srv *Server) acceptToken(shown *wire.ShownToken, device identity.Key, statement []byte) *token.Accepted {
	if shown == nil {
		return nil
	}
	var accepted *token.Accepted
	// A bridge that is starting may have missed the retirement of the token's maker.
	if now, known := srv.NetworkTime(); known && srv.HasBans() {
		accepted = srv.mint.Accept(shown, device, statement, srv.Maps.Heard(), now.UnixMilli())
	}
	srv.metrics.countToken(accepted != nil)
	return accepted
}

// sparedCheck is a signature that has been taken on a token's word. Any bridge can make a token that lies, so the check
// is made up for before this bridge repeats that word, and when the token's maker is retired.
type sparedCheck struct {
	// digest is nil for a proof.
	digest token.Digest
	holds  func() bool
}

// tokenProof is a token that has stood in for a WebSocket's signature.
type tokenProof struct {
	token *token.Accepted
	check sparedCheck
}

func (srv *Server) acceptProof(proof *wire.Proof, device identity.Key, statement []byte) *tokenProof {
	accepted := srv.acceptToken(proof.Token, device, statement)
	if accepted == nil {
		return nil
	}
	signature := slices.Clone(proof.Signature)
	return &tokenProof{accepted, sparedCheck{holds: func() bool { return device.Verify(statement, signature) }}}
}

// doubtRetiredTokens checks one link after another. To end them all would make a crowd of every retirement.
func (srv *Server) doubtRetiredTokens() {
	for v := range srv.vouchers.Range {
		v.(*voucher).doubtIfRetired()
	}
}

// voucher spares a link the checks that its device's token vouches for, and keeps that token up to date.
// A nil one checks everything.
type voucher struct {
	session *session
	shard   uint32

	mu     sync.Mutex
	held   *token.Accepted
	spared []sparedCheck
	// wanted is whether the device takes tokens, and renewing whether a new one is planned.
	wanted, renewing bool
	grants           []token.Digest
	pass             token.Digest
	// die is ready if a token is to follow the first Welcome.
	die *token.Die
}

func (v *voucher) vouches(digest token.Digest) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.held.Vouches(digest)
}

// vouchesGrant notes the check that it spares.
func (v *voucher) vouchesGrant(issuer identity.Key, text string) bool {
	digest := token.OfGrant(issuer, text)
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.held.Vouches(digest) {
		return false
	}
	if !slices.ContainsFunc(v.spared, func(c sparedCheck) bool { return bytes.Equal(c.digest, digest) }) {
		signed := strings.Clone(strings.TrimSpace(text))
		v.spared = append(v.spared, sparedCheck{digest, func() bool { return issuer.SignedToken(signed) }})
	}
	return true
}

// enrol has the link hear of the retirement of its token's maker, even if that has just come.
func (v *voucher) enrol() {
	if v.held != nil {
		v.session.server.vouchers.Store(v, nil)
		v.doubtIfRetired()
	}
}

func (v *voucher) withdraw() { v.session.server.vouchers.Delete(v) }

func (v *voucher) doubtIfRetired() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.held == nil {
		return
	}
	if _, listed := v.session.server.Maps.Heard().ServerKey(v.held.Maker()); !listed {
		v.held = nil
		v.makeUpChecks()
	}
}

// makeUpChecks ends the link if its token has lied. It needs mu.
func (v *voucher) makeUpChecks() (hold bool) {
	if slices.ContainsFunc(v.spared, func(c sparedCheck) bool { return !c.holds() }) {
		v.session.link.Close()
		return false
	}
	v.spared = nil
	return true
}

func (v *voucher) parseGrant(text string, m *netmap.Map, holder identity.Key, now time.Time) (*access.Grant, error) {
	if v == nil {
		return access.ParseGrant(text, m, holder, now)
	}
	grant, err := access.ParseVouchedGrant(text, m, holder, now, func(issuer identity.Key) bool { return v.vouchesGrant(issuer, text) })
	if err == nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.grants = token.Newest(append(v.grants, token.OfGrant(grant.Signer(), text)))
	}
	return grant, err
}

// checkPass also returns a copy of a pass that the device may keep, so that none need be signed.
func (v *voucher) checkPass(pass *wire.Ticket) (genuine bool, kept *wire.Ticket) {
	srv, m := v.session.server, v.session.server.Maps.Current()
	switch device := v.session.link.Remote; {
	case pass == nil:
		return false, nil
	case v.vouches(token.OfPass(v.shard, pass)):
		genuine = true
	case srv.isGateway():
		genuine = srv.checker.PassBy(identity.Of(srv.config.Key), m, v.shard, device, pass)
	default:
		genuine = srv.checker.Pass(m, v.shard, device, pass)
	}
	if _, listed := m.ServerKey(pass.Signer); genuine && listed {
		kept = proto.CloneOf(pass)
	}
	return genuine, kept
}

// prepare does the slow part of making a first token, which must not be left to the hub's lock.
func (v *voucher) prepare() {
	if v.wanted && v.held == nil {
		v.die = v.session.server.mint.For(v.session.link.Remote)
	}
}

// welcomed needs the hub's lock.
func (v *voucher) welcomed(pass *wire.Ticket, networkMs int64) {
	v.mu.Lock()
	v.pass = token.OfPass(v.shard, pass)
	if v.die != nil {
		v.session.server.Hub.Send(v.session.id, v.make(v.die, networkMs))
		v.die = nil
	}
	v.mu.Unlock()
	v.review(networkMs)
}

// review plans a new token if the one that is held lacks something, or is growing old.
func (v *voucher) review(networkMs int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.wanted && !v.renewing && v.pass != nil && !v.held.Serves(v.digests(), networkMs) {
		v.renewing = true
		time.AfterFunc(renewalSpread+rand.N(renewalSpread), v.renew)
	}
}

func (v *voucher) renew() {
	s := v.session
	if s.ctx.Err() != nil {
		return
	}
	now, _ := s.server.NetworkTime()
	die := s.server.mint.For(s.link.Remote)
	var made *wire.Token
	v.mu.Lock()
	if die != nil && v.makeUpChecks() {
		made = v.make(die, now.UnixMilli())
	}
	v.mu.Unlock()
	if made != nil {
		s.reply(made)
	}
}

// make needs mu, and that no check is spared.
func (v *voucher) make(die *token.Die, networkMs int64) (made *wire.Token) {
	made, v.held = die.Make(v.digests(), v.session.server.takersOfTokens(v.shard), networkMs)
	v.renewing = false
	return made
}

// takersOfTokens returns a shard's bridges, or the one key of all that a gateway's peer can move to.
func (srv *Server) takersOfTokens(shard uint32) []*netmap.Bridge {
	if srv.isGateway() {
		return []*netmap.Bridge{{Key: identity.Of(srv.config.Key)}}
	}
	seats := srv.Maps.Current().Seated(shard)
	return seats[:]
}

func (v *voucher) digests() []token.Digest { return append(slices.Clip(v.grants), v.pass) }
