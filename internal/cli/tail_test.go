package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/base/ports"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/rig/testnet"
)

// peerProcess is a `shardline peer` on a network of its own, with a second user who posts.
type peerProcess struct {
	t           *testing.T
	network     *testnet.Network
	poster      *shardline.Peer
	dir, config string
	running     program
}

func newPeer(t *testing.T, granted ...string) *peerProcess {
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	p := &peerProcess{t: t, network: network, poster: network.Peer(t), dir: t.TempDir(), config: t.TempDir()}
	p.grant(granted...)
	return p
}

func (p *peerProcess) grant(channels ...string) {
	holder, scope := identity.Of(must(keyfile.ReadOrCreate(filepath.Join(p.config, "key")))), access.Scope{Channels: channels}
	grant := must(p.network.Grant("ada", scope, time.Hour)(p.t.Context(), holder.String()))
	check(os.WriteFile(filepath.Join(p.config, "grant"), []byte("\ufeff"+grant+" \r\n"), 0o600))
}

func (p *peerProcess) launch(flags ...string) {
	p.running = start(p.t, append([]string{
		"peer", "--network", p.network.Map.Network.String(), "--bridge", p.network.Map.Bridges[0].Address,
		"--dir", p.dir, "--key", filepath.Join(p.config, "key"), "--grant", filepath.Join(p.config, "grant"),
	}, flags...)...)
}

func (p *peerProcess) start() {
	p.launch()
	p.running.await("msg=started")
}

func (p *peerProcess) kill() {
	check(p.running.Process.Kill())
	_ = p.running.Wait()
}

func (p *peerProcess) client() apiclient.Client { return must(apiclient.Load(p.dir)) }

func (p *peerProcess) post(channel, text string) {
	must(p.poster.Send(p.t.Context(), channel, []byte(text)))
}

// tail returns once it follows the channels.
func (p *peerProcess) tail(channels ...string) program {
	p.post(channels[0], "first")
	tail := start(p.t, append([]string{"tail", "--peer", p.dir, "--after", "start"}, channels...)...)
	tail.await("first")
	return tail
}

func TestTailGoesOnWithTheChannelsThatARestartedPeerMayStillRead(t *testing.T) {
	t.Parallel()
	peer := newPeer(t, "a", "b", "c")
	peer.start()
	tail := peer.tail("c", "a", "b", "a")
	peer.kill()
	peer.post("c", "missed")
	peer.grant("b", "c")
	peer.start()
	tail.await("missed")
	if got := tail.output(); strings.Count(got, "first") != 1 || strings.Count(got, "a has ended") != 1 {
		t.Error("want each message once, and one word of the channel that has ended")
	}
	peer.kill()
	peer.grant("other")
	peer.start()
	tail.wantFailure("b has ended", "c has ended", "no channel is left")
}

func TestTailOutlastsAPeerThatComesBackWithANewFolderAndToken(t *testing.T) {
	t.Parallel()
	peer := newPeer(t, "a")
	peer.start()
	tail := peer.tail("a")
	peer.kill()
	peer.post("a", "missed")
	// Until a peer has joined, its folder names the old token or nothing.
	var asked atomic.Bool
	stranger := mockPeer(t, func(w http.ResponseWriter, _ *http.Request) {
		if !asked.Swap(true) {
			check(os.RemoveAll(peer.dir))
		}
		http.Error(w, `{"code":"unauthorized"}`, http.StatusUnauthorized)
	})
	check(must(apiclient.Load(stranger)).Save(peer.dir))
	testnet.Eventually(t, "tail tries again", asked.Load)
	time.Sleep(2 * reconnectTime)
	peer.start()
	tail.await("missed")
}

func TestTailSaysOnceWhyItHasNotBegun(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	tail := start(t, "tail", "a", "--peer", mockPeer(t, func(w http.ResponseWriter, _ *http.Request) { asked.Add(1); refuse(w) }))
	testnet.Eventually(t, "tail tries again", func() bool { return asked.Load() > 3 })
	if strings.Count(tail.output(), "the shard has no leader") != 1 {
		t.Error("want the cause once")
	}
}

// `up` takes the API's first answer to mean that commands can name the peer's folder.
func TestAPeersFolderNamesItsAPIBeforeThatAnswers(t *testing.T) {
	t.Parallel()
	peer := newPeer(t, "a")
	address, release, err := ports.Reserve("")
	check(err)
	defer release.Close()
	token, client := filepath.Join(peer.config, "token"), apiclient.Client{API: "http://" + address, Token: "secret"}
	check(os.WriteFile(token, []byte(client.Token), 0o600))
	for ctx, starts := testnet.Context(t), 0; starts < 5; starts++ {
		peer.dir = t.TempDir()
		peer.launch("--api", address, "--token-file", token)
		// The request has to be waiting when the peer joins, so there is no pause between tries.
		for _, err := client.Status(ctx); err != nil; _, err = client.Status(ctx) {
			check(ctx.Err())
		}
		if _, err := apiclient.Load(peer.dir); err != nil {
			t.Error(err)
		}
		peer.kill()
	}
}

// endlessTail is the folder of a peer whose tail has more than any buffer holds. Each event's id is its seq.
func endlessTail(t *testing.T, textBytes int) string {
	return mockPeer(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "event: ready\nid: 0\ndata: {}\n\n")
		for seq := 1; r.Context().Err() == nil; seq++ {
			fmt.Fprintf(w, "event: message\nid: %d\ndata: {\"seq\":%[1]d,\"text\":%q}\n\n", seq, strings.Repeat("x", textBytes))
		}
	})
}

func TestATailIntoASlowReaderEndsWithWholeLinesAndTheirCursor(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, textBytes := range []int{1000, 10_000} {
		p := newProgram(t, "tail", "--all", "--json", "--peer", endlessTail(t, textBytes))
		p.Stdout = nil
		output := must(p.StdoutPipe())
		check(p.Start())
		// The reader is slow for longer than other commands wait.
		var got bytes.Buffer
		for i := range 8 {
			_, _ = io.CopyN(&got, output, pieceBytes)
			if time.Sleep(outputGrace / 4); i == 0 {
				check(p.Process.Signal(syscall.SIGTERM))
			}
		}
		must(got.ReadFrom(output))
		want := fmt.Sprintf("--after=%d\n", strings.Count(got.String(), "\n"))
		if err := p.Wait(); err != nil || !strings.HasSuffix(got.String(), "}\n") || !strings.HasSuffix(p.output(), want) {
			t.Errorf("with %d bytes a message it ended with %v, after %q; want %q", textBytes, err, got.Bytes()[got.Len()-3:], want)
		}
	}
}

func TestATailWhoseOutputFailsSaysWhereItWas(t *testing.T) {
	t.Parallel()
	p := newProgram(t, "tail", "--all", "--peer", endlessTail(t, 1000))
	readOnly := must(os.Open(p.log))
	defer readOnly.Close()
	p.Stdout = readOnly
	check(p.Start())
	p.wantFailure("write", "--after=0\n")
}
