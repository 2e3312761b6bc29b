// Package slow keeps the tests that take long out of a plain go test.
package slow

import (
	"os"
	"testing"
)

// Variable turns them on. CI sets it, and fails if a skipped test names it.
const Variable = "SHARDLINE_ALL_TESTS"

// Test skips a test unless all are wanted. A benchmark or an example goes on.
func Test(caller any) {
	if t, isTest := caller.(*testing.T); isTest && os.Getenv(Variable) == "" {
		t.Helper()
		t.Skip("slow: set " + Variable + "=1 to run it")
	}
}
