package shardline_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func list(t *testing.T, format, pkg string) []string {
	t.Helper()
	return strings.Fields(string(must(exec.CommandContext(t.Context(), "go", "list", "-f", format, pkg).Output())(t)))
}

func TestCoresImportNoIO(t *testing.T) {
	t.Parallel()
	banned := []string{"net", "net/http", "os", "sync", "context", "crypto/rand", "math/rand", "log", "log/slog", "link", "hub", "store"}
	for _, core := range []string{"admit", "apply", "replica", "crowd", "feed", "follow", "mesh", "meter", "outbox", "peercore", "renewal", "roster", "uplink"} {
		for _, imported := range list(t, `{{join .Imports " "}}`, "./internal/"+core) {
			if slices.Contains(banned, strings.TrimPrefix(imported, "github.com/shardline/shardline/internal/")) {
				t.Errorf("the core %s imports %s", core, imported)
			}
		}
	}
}

func TestAppsDoNotLinkTheBridge(t *testing.T) {
	t.Parallel()
	for _, dependency := range list(t, `{{join .Deps " "}}`, ".") {
		if strings.Contains(dependency, "pebble") || strings.Contains(dependency, "raft") || strings.Contains(dependency, "prometheus") {
			t.Errorf("package shardline depends on %s", dependency)
		}
	}
}
