package mobile

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// useOldBridges has the phone's next client reach bridges that, as those of 0.9.0 do, drop a doubt's time and refuse its level.
func (p *phone) useOldBridges() {
	dial := p.options.Dial
	p.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		far, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		ours, near := net.Pipe()
		go relayAsOld(near, far)
		return ours, nil
	}
}

// upgrade passes a WebSocket's handshake straight to its connection.
type upgrade struct {
	*httptest.ResponseRecorder
	conn net.Conn
}

func (u upgrade) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	buffered := bufio.NewReadWriter(bufio.NewReader(u.conn), bufio.NewWriter(u.conn))
	_, _ = buffered.WriteString("HTTP/1.1 101 Switching Protocols\r\n")
	_ = u.Header().Write(buffered)
	_, _ = buffered.WriteString("\r\n")
	return u.conn, buffered, buffered.Flush()
}

func relayAsOld(near, far net.Conn) {
	defer func() { _, _ = near.Close(), far.Close() }()
	ctx := context.Background()
	request, err := http.ReadRequest(bufio.NewReader(near))
	if err != nil {
		return
	}
	client := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return far, nil }}}
	bridge, _, err := websocket.Dial(ctx, "ws://"+request.Host+request.RequestURI, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial does.
	if err != nil {
		return
	}
	toBridge := websocket.NetConn(ctx, bridge, websocket.MessageBinary)
	defer func() { _ = bridge.CloseNow() }()
	phone, err := websocket.Accept(upgrade{httptest.NewRecorder(), near}, request, nil)
	if err != nil {
		return
	}
	toPhone := websocket.NetConn(ctx, phone, websocket.MessageBinary)
	defer func() { _ = phone.CloseNow() }()
	go func() {
		_, _ = io.Copy(toPhone, toBridge)
		_ = near.Close()
	}()
	for size := uint32(0); binary.Read(toPhone, binary.BigEndian, &size) == nil; {
		frame := new(wire.Frame)
		if body, err := io.ReadAll(io.LimitReader(toPhone, int64(size))); err != nil || frame.UnmarshalVTUnsafe(body) != nil {
			return
		}
		if send := frame.GetSend(); send != nil {
			if send.DoubtedMs = 0; send.Content.Level >= feature.Doubts {
				send.Content.Level = feature.Level + 1
			}
		}
		body := must(frame.MarshalVT())
		_, _ = toBridge.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	}
}

// returnThroughOldBridges leaves a post in doubt while a retention of so many seconds comes and goes.
func (p *phone) returnThroughOldBridges(retention int64) {
	p.leaveInDoubt()
	for _, seconds := range []int64{retention, 0} {
		p.n.Amend(p.t, func(m *netmap.Map) { m.Limits.RetentionSeconds = seconds })
		time.Sleep(3 * time.Minute)
	}
	p.n.Cables.Heal()
	p.useOldBridges()
	p.open()
}

func TestAPostIsNotPublishedAgainThroughABridgeThatCannotJudgeIt(t *testing.T) {
	t.Parallel()
	for want, seconds := range map[string]int64{"failed pay unknown": 90, "saved pay": 3600} {
		t.Run(want, func(t *testing.T) {
			onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
				p.returnThroughOldBridges(seconds)
				p.want(want)
				if head := must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0]; head.Seq != 1 {
					t.Errorf("one post has made %d messages", head.Seq)
				}
			})
		})
	}
}
