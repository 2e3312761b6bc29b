package shardline_test

import (
	"context"
	"io"
	"log"
	"os"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// startNetwork stands in for a deployed network and the app's backend. It returns a function
// that gives the options of one more user.
func startNetwork() (options func() shardline.Options, stop func()) {
	var scope exampleScope
	return testnet.Start(&scope, testnet.Config{Shards: 2, Bridges: 3}).Options, scope.end
}

type exampleScope struct{ cleanups []func() }

func (*exampleScope) Helper()                  {}
func (*exampleScope) Fatal(args ...any)        { log.Fatal(args...) }
func (*exampleScope) Output() io.Writer        { return io.Discard }
func (*exampleScope) Context() context.Context { return context.Background() }
func (s *exampleScope) Cleanup(cleanup func()) { s.cleanups = append(s.cleanups, cleanup) }

func (s *exampleScope) end() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

func (s *exampleScope) TempDir() string {
	dir, err := os.MkdirTemp("", "shardline-example")
	check(err)
	s.Cleanup(func() { check(os.RemoveAll(dir)) })
	return dir
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
