package cli

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/test/rig/testnet"
)

// asProgram makes the test binary run as the command line.
const asProgram = "SHARDLINE_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		Main("shardline")
		return
	}
	m.Run()
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// program is one run of the command line, in a folder of its own.
type program struct {
	*exec.Cmd
	t   *testing.T
	log string
}

func newProgram(t *testing.T, args ...string) program {
	cmd := exec.CommandContext(testnet.Context(t), must(os.Executable()), args...)
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = t.TempDir(), append(os.Environ(), asProgram+"=1"), log, log
	p := program{cmd, t, log.Name()}
	t.Cleanup(func() {
		_, _ = cmd.Wait(), log.Close()
		if t.Failed() {
			t.Logf("%s printed:\n%s", args[0], p.output())
		}
	})
	return p
}

func start(t *testing.T, args ...string) program {
	p := newProgram(t, args...)
	check(p.Start())
	return p
}

func (p program) output() string { return string(must(os.ReadFile(p.log))) }

func (p program) await(text string) {
	p.t.Helper()
	testnet.Eventually(p.t, text, func() bool { return strings.Contains(p.output(), text) })
}

func (p program) wantFailure(causes ...string) {
	p.t.Helper()
	err := p.Wait()
	exit, _ := errors.AsType[*exec.ExitError](err)
	for _, cause := range causes {
		if exit == nil || exit.ExitCode() != 1 || !strings.Contains(p.output(), cause) {
			p.t.Errorf("%q ended with %v, and should have failed with %q", p.Args[1:], err, cause)
		}
	}
}

// mockPeer returns the folder of a peer whose API is the handler.
func mockPeer(t *testing.T, handler http.HandlerFunc) string {
	server, dir := httptest.NewServer(handler), t.TempDir()
	t.Cleanup(server.Close)
	check(apiclient.Client{API: server.URL, Token: "secret"}.Save(dir))
	return dir
}
