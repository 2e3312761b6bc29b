//go:build race

package testnet

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
)

// apartVariable is set in a process that runs one test for its parent.
const apartVariable = "SHARDLINE_TEST_APART"

// testsApart holds the tests that have had their process, which runs all their networks.
var testsApart sync.Map

// ranApart runs the whole of a test in a process with one processor, unless this is that process.
// With more, timers in a synctest bubble crash the race detector (Go issue 78156). Narrowing this
// process instead would leave all parallel tests one processor to share.
func ranApart(t *testing.T) bool {
	if os.Getenv(apartVariable) != "" {
		return false
	}
	if _, again := testsApart.LoadOrStore(t, true); again {
		return true
	}
	var limit time.Duration
	if deadline, ok := t.Deadline(); ok {
		// It times out first, so that its stacks are shown.
		limit = time.Until(deadline) * 9 / 10
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	program, err := os.Executable()
	check(t, err)
	child := exec.Command(program, "-test.v", "-test.run="+only,
		fmt.Sprint("-test.short=", testing.Short()), fmt.Sprint("-test.timeout=", limit))
	child.Env = append(os.Environ(), apartVariable+"=1", "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	output, err := child.CombinedOutput()
	if err == nil && bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")) {
		t.Skipf("it was skipped in its own process:\n%s", output)
	}
	if err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")) {
		t.Fatalf("it did not pass in its own process (%v):\n%s", err, output)
	}
	return true
}
