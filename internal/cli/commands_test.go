package cli

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/rig/testnet"
)

func refuse(w http.ResponseWriter) {
	w.WriteHeader(http.StatusTooManyRequests)
	fmt.Fprint(w, `{"code":"refused","detail":"the shard has no leader","retry_after_ms":1}`)
}

func TestBadFlagsAreRefusedByName(t *testing.T) {
	t.Parallel()
	dir := mockPeer(t, func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the peer was asked for %s", r.URL) })
	long := filepath.Join(t.TempDir(), "long")
	check(os.WriteFile(long, []byte(strings.Repeat("x", 3<<20)), 0o600))
	peer := []string{
		"peer", "--network", identity.Of(identity.Generate()).String(), "--bridge", testnet.Listen(t).Addr().String(),
		"--dir", "ada", "--grant", "none",
	}
	for cause, args := range map[string][]string{
		"--dir is empty":                  slices.Concat(peer, []string{"--dir", ""}),
		"long is over the limit of 4 KiB": slices.Concat(peer, []string{"--token-file", long}),
		"long is over the limit of 2048":  slices.Concat(peer, []string{"--grant", long}),
		"--timeout must be":               {"send", "--peer", dir, "--timeout", "0", "a", "hello"},
		`--since: "2d" is`:                {"history", "--peer", dir, "--since", "2d", "a"},
		`--until: "-1h" is`:               {"history", "--peer", dir, "--until", "-1h", "a"},
		"name is empty":                   {"key", ""},
	} {
		start(t, args...).wantFailure(cause)
	}
}

func TestKeyFailsIfItCannotPrint(t *testing.T) {
	t.Parallel()
	key := newProgram(t, "key", "key.pem")
	readOnly := must(os.Open(key.log))
	defer readOnly.Close()
	key.Stdout = readOnly
	check(key.Start())
	key.wantFailure("write")
}

func TestASendThatRunsOutOfTimeNamesThePeersLastAnswer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var answered atomic.Bool
	dir := mockPeer(t, func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); answered.Swap(true) {
			<-r.Context().Done()
		}
		refuse(w)
	})
	start(t, "send", "--peer", dir, "--timeout", "3s", "--key", "k", "a", "hello").
		wantFailure("no acknowledgment within 3s", "the shard has no leader", "--key k")
}

func TestOneSignalEndsACommandWhoseOutputIsNotRead(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	message := `{"channel":"a","text":"` + strings.Repeat("x", 1<<20) + `"}`
	for command, answer := range map[string]string{"history": message + "\n", "tail": "event: message\ndata: " + message + "\n\n"} {
		p := newProgram(t, command, "a", "--peer", mockPeer(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, answer) }))
		p.Stdout = nil
		output := must(p.StdoutPipe())
		check(p.Start())
		// The message is larger than a pipe, so the command is now in a write that cannot end.
		must(output.Read(make([]byte, 1)))
		check(p.Process.Signal(syscall.SIGTERM))
		if _ = p.Wait(); !p.ProcessState.Exited() {
			t.Errorf("%s had to be killed", command)
		}
	}
}

func TestAStalledRequestIsAnsweredAndAQuietStreamIsLeftOpen(t *testing.T) {
	t.Parallel()
	peer := newPeer(t, "a")
	peer.start()
	tail := peer.tail("a")
	client := peer.client()
	conn := must(net.Dial("tcp", strings.TrimPrefix(client.API, "http://")))
	defer conn.Close()
	check(conn.SetDeadline(time.Now().Add(testnet.Patience)))
	fmt.Fprintf(conn, "POST /v1/messages?channel=a HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\nhalf", client.Token)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusTooManyRequests {
		t.Error(answer.Status)
	}
	peer.post("a", "whole")
	if tail.await("whole"); strings.Contains(tail.output(), "half") || strings.Contains(tail.output(), "waiting") {
		t.Error("half a body was saved, or the stream was cut")
	}
}
