package link

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"

	"github.com/coder/websocket"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// AcceptWebSocket upgrades a browser's request and has it prove its key. The link lasts until ctx ends.
func AcceptWebSocket(ctx context.Context, w http.ResponseWriter, r *http.Request, bridge identity.Key) (*Link, error) {
	// Any origin may connect: a link carries no cookie, only what its key and grants allow.
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	socket := newSocket(websocket.NetConn(ctx, conn, websocket.MessageBinary))
	l := newLink(socket, socket)
	challenge := &wire.Challenge{Nonce: []byte(rand.Text()), Bridge: bridge[:]}
	l.Send(challenge)
	frame, err := l.ReadWithin(HandshakeTime)
	key, ok := identity.FromBytes(frame.GetProof().GetIdentity())
	if !ok || !key.Verify(ProofStatement(challenge), frame.GetProof().GetSignature()) {
		l.Close()
		return nil, errors.Join(errors.New("the WebSocket client did not prove its key"), err)
	}
	l.Remote = key
	return l, nil
}

// ProofStatement is what a WebSocket client signs. It names the bridge, so that a signature
// cannot be passed on to another.
func ProofStatement(challenge *wire.Challenge) []byte {
	return slices.Concat([]byte("shardline link\x00"), challenge.Bridge, challenge.Nonce)
}
