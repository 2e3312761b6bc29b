package layout_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/rig/slow"
)

const (
	module   = "github.com/shardline/shardline"
	internal = module + "/internal/"
)

func list(t *testing.T, format, pkg string) []string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, pkg).Output()
	if err != nil {
		t.Fatalf("go list %s: %v", pkg, err)
	}
	return strings.Fields(string(output))
}

func TestCoresImportNoIO(t *testing.T) {
	t.Parallel()
	banned := []string{"net", "net/http", "os", "sync", "context", "crypto/rand", "math/rand", "log", "log/slog", "link", "link/hub", "home/store"}
	cores := []string{
		"proto/follow", "proto/token", "link/schedule",
		"home/admit", "home/apply", "home/healer", "home/intake", "home/marks", "home/placement", "home/replica",
		"bridge/crowd", "bridge/feed", "bridge/fleet", "bridge/roster", "bridge/signals",
		"peer/listening", "peer/mesh", "peer/outbox", "peer/peercore", "peer/reading", "peer/renewal", "peer/uplink", "peer/watching",
	}
	for _, core := range cores {
		for _, imported := range list(t, `{{join .Imports " "}}`, internal+core) {
			if slices.Contains(banned, strings.TrimPrefix(imported, internal)) {
				t.Errorf("the core %s imports %s", core, imported)
			}
		}
	}
}

func TestEachRoomImportsOnlyThoseBelowIt(t *testing.T) {
	t.Parallel()
	below := map[string][]string{
		"proto":  {"base"},
		"base":   {"proto"},
		"link":   {"base", "proto"},
		"home":   {"base", "proto", "link"},
		"bridge": {"base", "proto", "link", "home"},
		"peer":   {"base", "proto", "link"},
	}
	for room, allowed := range below {
		for _, imported := range list(t, `{{join .Imports " "}}`, internal+room+"/...") {
			path, isInternal := strings.CutPrefix(imported, internal)
			other, _, _ := strings.Cut(path, "/")
			if isInternal && other != room && !slices.Contains(allowed, other) {
				t.Errorf("internal/%s imports %s", room, imported)
			}
		}
	}
}

func TestAPeerBuildsForOtherSystems(t *testing.T) {
	slow.Test(t)
	if testing.Short() {
		t.Skip("it compiles the standard library twice")
	}
	t.Parallel()
	for _, target := range [][]string{{"GOOS=windows", "GOARCH=amd64"}, {"GOOS=linux", "GOARCH=386"}} {
		build := exec.CommandContext(t.Context(), "go", "build", module, module+"/cmd/shardline-peer")
		build.Env = append(build.Environ(), target...)
		if output, err := build.CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", target, err, output)
		}
	}
}

func TestAppsDoNotLinkTheBridge(t *testing.T) {
	t.Parallel()
	for _, dependency := range list(t, `{{join .Deps " "}}`, module) {
		if strings.Contains(dependency, "pebble") || strings.Contains(dependency, "raft") || strings.Contains(dependency, "prometheus") {
			t.Errorf("package shardline depends on %s", dependency)
		}
	}
}

func TestTheHalfThatServesPeersLinksNeitherStoreNorConsensus(t *testing.T) {
	t.Parallel()
	for _, dependency := range list(t, `{{join .Deps " "}}`, internal+"gateway") {
		if strings.Contains(dependency, "pebble") || strings.Contains(dependency, "raft") {
			t.Errorf("package gateway, or package serving below it, depends on %s", dependency)
		}
	}
}
