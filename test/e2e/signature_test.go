package e2e

import (
	"bufio"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// bareWebSocket is a browser's link without the client, so that a test can write its own attempts.
func bareWebSocket(t *testing.T, c *cluster.Cluster, options shardline.Options) (write func(wire.Message), flush func(), read func() *wire.Frame) {
	socket, _, err := websocket.Dial(patient(t), c.Map().Bridges[0].Web, nil) //nolint:bodyclose // Dial does.
	must(err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	conn := websocket.NetConn(patient(t), socket, websocket.MessageBinary)
	out := bufio.NewWriter(conn)
	write = func(message wire.Message) {
		body := cluster.Must(wire.Wrap(message).MarshalVT())
		cluster.Must(out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)))
	}
	flush = func() { must(out.Flush()) }
	read = func() *wire.Frame {
		var size uint32
		must(binary.Read(conn, binary.BigEndian, &size))
		frame := new(wire.Frame)
		must(proto.Unmarshal(cluster.Must(io.ReadAll(io.LimitReader(conn, int64(size)))), frame))
		return frame
	}
	self, m := identity.Of(options.Identity), c.Map()
	write(&wire.Proof{Identity: self[:], Signature: ed25519.Sign(options.Identity, link.ProofStatement(read().GetChallenge()))})
	grant := cluster.Must(options.Grant(t.Context(), self.String()))
	write(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_STANDBY, MapVersion: m.Version, Grants: []string{grant}})
	if flush(); read().GetWelcome() == nil {
		t.Fatal("the bridge did not welcome the link")
	}
	return write, flush, read
}

func TestABridgeRefusesAWebSocketsSendWithABadSignature(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	options := c.Options("ada")
	key, network := options.Identity, c.Map().Network
	write, flush, read := bareWebSocket(t, c, options)
	spoilers := []func(*wire.Send){
		func(s *wire.Send) { s.Signature = nil },
		func(s *wire.Send) { s.Signature = s.Signature[:63] },
		func(s *wire.Send) { s.Signature[40] ^= 1 },
		func(s *wire.Send) { s.Content.Payload = []byte("altered") },
		func(s *wire.Send) { s.Content.Key += "-altered" },
		func(s *wire.Send) { s.Content.Salt[0] ^= 1 },
		func(s *wire.Send) {
			s.Signature = ed25519.Sign(identity.Generate(), chain.SendStatement(network, s.Content))
		},
		func(s *wire.Send) { s.Signature = ed25519.Sign(key, chain.SendStatement(identity.Key{}, s.Content)) },
	}
	var bad []bool
	queue := func(spoil func(*wire.Send)) {
		send := &wire.Send{Attempt: uint64(len(bad)), Content: &wire.Content{
			Channel: "club", Key: fmt.Sprint(len(bad)), Salt: make([]byte, chain.SaltBytes),
			Payload: []byte("genuine"), ExpiresMs: time.Now().Add(25 * time.Second).UnixMilli(),
		}}
		send.Signature = ed25519.Sign(key, chain.SendStatement(network, send.Content))
		if bad = append(bad, spoil != nil); spoil != nil {
			spoil(send)
		}
		write(send)
	}
	answered, saved := 0, uint64(0)
	await := func() {
		for flush(); answered < len(bad); {
			ack := read().GetAck()
			if ack == nil || ack.Held {
				continue
			}
			if answered++; ack.Problem == nil {
				saved++
			}
			if forged := ack.Problem.GetCode() == wire.Code_CODE_INVALID && strings.Contains(ack.Problem.Detail, "signature"); forged != bad[ack.Attempt] {
				t.Errorf("attempt %d, spoilt %v, was answered %v", ack.Attempt, bad[ack.Attempt], ack)
			}
		}
	}
	// A bridge checks a send that comes alone in one way, and those that come together in another.
	for _, spoil := range spoilers {
		queue(spoil)
		await()
		for range 20 {
			queue(nil)
		}
		queue(spoil)
		queue(nil)
		await()
	}
	kept := uint64(0)
	for message, err := range c.Open(c.Options("bob")).History(patient(t), shardline.Query{Channel: "club"}).Messages() {
		if kept++; err != nil || string(message.Payload) != "genuine" {
			t.Fatalf("%+v, %v", message, err)
		}
	}
	if saved == 0 || kept < saved || kept > uint64(len(bad)-2*len(spoilers)) {
		t.Errorf("%d were acknowledged and %d kept, of %d with %d spoilt", saved, kept, len(bad), 2*len(spoilers))
	}
}
