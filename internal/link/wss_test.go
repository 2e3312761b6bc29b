package link

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/heap"
)

// browser is the client's end of a link over wss://. It reads through another library than the server's.
type browser struct {
	*Link
	secured *tls.Conn
	tcp     *torn
}

// torn sends each write in two parts once random is set, so that the reader meets half a record of TLS.
type torn struct {
	net.Conn
	random *rand.Rand
}

func (c *torn) Write(p []byte) (int, error) {
	cut := 0
	if c.random != nil {
		cut = c.random.IntN(len(p))
		_, _ = c.Conn.Write(p[:cut])
		time.Sleep(time.Duration(c.random.IntN(2)) * time.Millisecond)
	}
	_, err := c.Conn.Write(p[cut:])
	return len(p), err
}

func (b browser) say(messages ...wire.Message) {
	var stream []byte
	for _, message := range messages {
		stream = append(stream, fromClient(ws.OpBinary, true, Share(message).encoded)...)
	}
	_, _ = b.secured.Write(stream)
}

// serveSecurely returns a function that opens a link, and gives both its ends.
func serveSecurely(t *testing.T) func() (browser, *Link) { return serveVersion(t, tls.VersionTLS13) }

func serveVersion(t *testing.T, version uint16) func() (browser, *Link) {
	accepted := make(chan *Link, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		l, _ := AcceptWebSocket(t.Context(), w, r, &wire.Challenge{Bridge: make([]byte, len(identity.Key{}))}, nil)
		accepted <- l
	}))
	endpoint, err := NewEndpoint(identity.Generate(), nil)
	if err != nil {
		t.Fatal(err)
	}
	server.Listener = SecureWeb(WebListener(server.Listener), &tls.Config{Certificates: endpoint.config.Certificates, MaxVersion: version})
	server.Start()
	t.Cleanup(server.Close)
	return func() (b browser, l *Link) {
		dial := func(_ context.Context, network, address string) (net.Conn, error) {
			conn, err := net.Dial(network, address)
			b.tcp = &torn{Conn: conn}
			b.secured = tls.Client(b.tcp, &tls.Config{InsecureSkipVerify: true})
			return b.secured, err
		}
		options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialTLSContext: dial}}}
		conn, _, err := websocket.Dial(t.Context(), "wss://"+server.Listener.Addr().String(), options) //nolint:bodyclose // The library closes it.
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.CloseNow() })
		b.Link = newLink(websocket.NetConn(context.Background(), conn, websocket.MessageBinary), &socket{Conn: b.tcp})
		frame, _ := b.Read()
		key := identity.Generate()
		b.say(&wire.Proof{Identity: identity.Of(key).Public(), Signature: ed25519.Sign(key, ProofStatement(frame.GetChallenge()))})
		if l = <-accepted; l == nil {
			t.Fatal("the link was refused")
		}
		t.Cleanup(l.Close)
		return b, l
	}
}

func serveAside(l *Link, handle func(*wire.Frame)) (ended chan error) {
	ended = make(chan error, 1)
	l.ServeInBackground(func(frame *wire.Frame) error {
		handle(frame)
		return nil
	}, func(err error) { ended <- err })
	return ended
}

func TestAnIdleLinkWakesForEveryFrameHoweverItIsTorn(t *testing.T) {
	// The older one stays with crypto/tls, as ChaCha20 does.
	for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
		t.Run(tls.VersionName(version), func(t *testing.T) { pingInTornBursts(t, version) })
	}
}

func pingInTornBursts(t *testing.T, version uint16) {
	b, l := serveVersion(t, version)()
	b.tcp.random = rand.New(rand.NewPCG(1, 0))
	ended := serveAside(l, func(frame *wire.Frame) { l.Send(&wire.Beat{Echo: frame.GetPing().GetStamp()}) })
	for sent, echoed := uint64(0), uint64(0); sent < 500; {
		burst := make([]wire.Message, 1+b.tcp.random.IntN(4))
		for i := range burst {
			sent++
			burst[i] = &wire.Ping{Stamp: sent}
		}
		for b.say(burst...); echoed < sent; echoed++ {
			if frame, err := b.ReadWithin(HandshakeTime); frame.GetBeat().GetEcho() != echoed+1 {
				t.Fatalf("after echo %d came %v: %v", echoed, frame, err)
			}
		}
	}
	if _ = b.tcp.Close(); !errors.Is(<-ended, io.EOF) {
		t.Error("the link did not end with its connection")
	}
}

func TestSharedFramesKeepTheirPlacesAmongALinksOwn(t *testing.T) {
	b, l := serveSecurely(t)()
	random, want := rand.New(rand.NewPCG(1, 0)), make([][]byte, 400)
	for i := range want {
		want[i] = bytes.Repeat([]byte{byte(i)}, 1+random.IntN(1<<random.IntN(16)))
		if run := (&wire.Run{Records: want[i]}); random.IntN(3) == 0 {
			l.Queue(run)
		} else {
			l.QueueShared(Share(run))
		}
		if random.IntN(6) == 0 {
			l.Flush()
		}
	}
	l.Flush()
	for i := range want {
		if frame, err := b.ReadWithin(HandshakeTime); !bytes.Equal(frame.GetRun().GetRecords(), want[i]) {
			t.Fatalf("frame %d is wrong: %v", i, err)
		}
	}
}

func TestBrowsersThatStopReadingStayWithinTheRoomForBacklogs(t *testing.T) {
	const room = 2 << 20
	open, backlogs := serveSecurely(t), NewBacklogs(room)
	reader, sound := open()
	links, ends := []*Link{sound}, []chan error{}
	for range 30 {
		_, l := open()
		links, ends = append(links, l), append(ends, serveAside(l, func(*wire.Frame) {}))
		l.KeepKernelQueueShort(true)
	}
	before, run := heap.LiveBytes(), Share(&wire.Run{Records: make([]byte, 50_000)})
	for round := range 300 {
		for _, l := range links {
			l.CountAgainst(backlogs)
			l.QueueShared(run)
			l.Flush()
		}
		if _, err := reader.ReadWithin(HandshakeTime); err != nil {
			t.Fatalf("the browser that reads was cut off: %v", err)
		}
		if round%50 == 49 && heap.LiveBytes()-before > 4*room {
			t.Fatalf("after %d rounds the links hold %d KiB", round, (heap.LiveBytes()-before)>>10)
		}
	}
	for _, ended := range ends {
		if err := <-ended; !errors.Is(err, ErrTooSlow) {
			t.Errorf("a link ended with %v", err)
		}
	}
}

func TestHalfOpenLinksHoldLittleAndEndWhenTheyAreClosed(t *testing.T) {
	const count = 100
	endless := []byte{0x82, 0xff, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0, 0, 1, 0, 0}
	open, strangers := serveSecurely(t), NewAllowance(1<<20)
	links, ends := make([]*Link, count), make([]chan error, count)
	for i := range links {
		var b browser
		// Each falls silent at another point of a message that claims to be endless, and of a large frame in that.
		b, links[i] = open()
		_, _ = b.secured.Write(endless[:i%(len(endless)+1)])
	}
	before := heap.LiveBytes()
	for i, l := range links {
		l.Restrict(strangers)
		ends[i] = serveAside(l, func(frame *wire.Frame) { t.Errorf("read %v", frame) })
	}
	time.Sleep(50 * time.Millisecond)
	if held := heap.LiveBytes() - before; held > count*FreeBytes/4 {
		t.Errorf("the links hold %d KiB more", held>>10)
	}
	for i, l := range links {
		if l.Close(); !errors.Is(<-ends[i], net.ErrClosed) {
			t.Errorf("link %d ended for another reason", i)
		}
	}
}

func TestARequestThatAProxyHasStrippedIsToldWhy(t *testing.T) {
	answer, err := http.Get(serveWebSockets(t).URL)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusUpgradeRequired || !bytes.Contains(text, []byte("proxy")) {
		t.Errorf("got %d: %s", answer.StatusCode, text)
	}
}

func TestAnswersOfTLSThatNobodyReadsCloseTheLink(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	s := newSocket(near)
	s.leaveHTTP()
	for range strayBytes {
		_, _ = s.Write(make([]byte, 27))
	}
	if err := s.cause(nil); !errors.Is(err, ErrTooSlow) || s.backlog() > 3*strayBytes {
		t.Errorf("it holds %d bytes, and has ended with %v", s.backlog(), err)
	}
}

// A browser takes a reset for an unclean close, and a proxy logs it as an error.
func TestACloseFrameIsAnsweredWithoutAReset(t *testing.T) {
	b, l := serveSecurely(t)()
	l.Schedule(NewScheduler(schedule.ForThreads(1), func() {}))
	serveAside(l, func(*wire.Frame) {})
	_, _ = b.secured.Write(fromClient(ws.OpClose, true, nil))
	if answer, err := io.ReadAll(b.secured); err != nil || !bytes.Equal(answer, ws.CompiledClose) {
		t.Errorf("the answer was %x: %v", answer, err)
	}
}
