// Package cluster runs real Shardline networks for tests: every node a process of the shardline
// command, on real sockets and disks. A Ledger records what clients send and get, and checks that
// record against the promises.
package cluster

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/launch"
	"github.com/shardline/shardline/test/rig/slow"
)

// Patience bounds every wait. It is far more than any promise, so that only a hang reaches it.
const Patience = 90 * time.Second

var binaryDir string

// Main is the body of TestMain in a package that uses this one.
func Main(m *testing.M) {
	// The tests mostly wait, so four at once suit two cores. Each has about a dozen processes.
	Must(0, flag.Set("test.parallel", strconv.Itoa(min(max(runtime.NumCPU()*3/2, 4), 16))))
	for _, ending := range []os.Signal{syscall.SIGHUP, os.Interrupt} {
		if signal.Ignored(ending) {
			// Nodes would inherit that from nohup or a script's background, but they inherit no handler.
			signal.Notify(make(chan os.Signal, 1), ending)
		}
	}
	m.Run()
	_ = os.RemoveAll(binaryDir)
}

var build = sync.OnceValues(func() (_ string, err error) {
	if binaryDir, err = os.MkdirTemp("", "shardline-e2e-"); err != nil {
		return "", err
	}
	if err := launch.Build(context.Background(), binaryDir, launch.Program); err != nil {
		return "", err
	}
	// The go command caches a test's result against the files that it has looked at.
	sources, err := exec.Command("go", "list", "-deps", "-f",
		`{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`, launch.Program).Output()
	for source := range strings.Lines(string(sources)) {
		_, _ = os.Stat(strings.TrimSpace(source))
	}
	return filepath.Join(binaryDir, "shardline"), err
})

// Binary returns the path of the shardline command, built once.
func Binary(t testing.TB) string {
	t.Helper()
	slow.Test(t)
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Build compiles another program for one test, and returns its path.
func Build(t testing.TB, pkg string) string {
	t.Helper()
	slow.Test(t)
	folder := t.TempDir()
	if err := launch.Build(t.Context(), folder, pkg); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(folder, filepath.Base(pkg))
}

// Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Err            error
}

// Try runs a shardline command to its end, with the given standard input.
func Try(t testing.TB, input string, args ...string) Result {
	t.Helper()
	return TryProgram(t, input, append([]string{Binary(t)}, args...)...)
}

// TryProgram is Try for any program.
func TryProgram(t testing.TB, input string, argv ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &stdout, &stderr
	err := cmd.Run()
	if ctx.Err() != nil {
		t.Fatalf("%q did not end:\n%s%s", argv, &stdout, &stderr)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), Err: err}
}

// Run returns the output of a shardline command that must succeed.
func Run(t testing.TB, args ...string) string {
	t.Helper()
	result := Try(t, "", args...)
	if result.Err != nil {
		t.Fatalf("shardline %q: %v\n%s%s", args, result.Err, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// Eventually waits until check returns nil.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(20 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", Patience, err)
		}
	}
}

// Must returns value, and panics with err if there is one. It is for set-up that cannot fairly fail.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
