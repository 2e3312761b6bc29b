package serving

import (
	"bytes"
	"crypto/ed25519"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// receipts signs the acks for links without TLS, on whose path anyone could say that a post is saved.
// Every attempt that it is told of gets an answer, also after its link has ended. The zero value awaits none.
type receipts struct {
	awaited map[linkAttempt]signedSend
}

type linkAttempt struct {
	link   wire.LinkID
	number uint64
}

type signedSend struct {
	signature []byte
	epoch     uint32
	later     []*wire.LaterWrite
}

func (r *receipts) await(link wire.LinkID, send *wire.Send) {
	if r.awaited == nil {
		r.awaited = map[linkAttempt]signedSend{}
	}
	r.awaited[linkAttempt{link, send.Attempt}] = signedSend{bytes.Clone(send.Signature), send.Epoch, send.Later()}
}

func (r *receipts) sign(key ed25519.PrivateKey, link wire.LinkID, ack *wire.Ack) {
	name := linkAttempt{link, ack.Attempt}
	send, awaited := r.awaited[name]
	if !awaited || ack.Held {
		return
	}
	if delete(r.awaited, name); ack.Problem == nil {
		ack.Signature = ed25519.Sign(key, chain.ReceiptStatement(send.signature, send.epoch, ack, send.later...))
	}
}

// numbering checks the attempts of one link. If two had one number, the ack of one could be signed for the other.
type numbering struct {
	highest       uint64
	wantsReceipts bool
}

func (n *numbering) check(send *wire.Send) error {
	if n.wantsReceipts = n.wantsReceipts || send.WantsReceipt; n.wantsReceipts && send.Attempt <= n.highest {
		return wire.Problemf(wire.Code_CODE_INVALID, "attempt %d came after attempt %d", send.Attempt, n.highest)
	}
	n.highest = max(n.highest, send.Attempt)
	return nil
}
