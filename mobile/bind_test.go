package mobile_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/shardline/shardline/test/rig/slow"
)

func TestGobindSkipsNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, language := range []string{"java", "objc"} {
		bindings, err := exec.Command("go", "tool", "gobind", "-lang="+language, ".").CombinedOutput()
		if err != nil || !regexp.MustCompile(`networkChanged`).Match(bindings) {
			t.Fatalf("%s: %v\n%.2000s", language, err, bindings)
		}
		for _, skipped := range regexp.MustCompile(`// skipped .*`).FindAll(bindings, -1) {
			t.Errorf("%s: %s", language, skipped)
		}
	}
}

func TestItCompilesForBothPhones(t *testing.T) {
	if slow.Test(t); testing.Short() {
		t.Skip("it compiles the standard library twice")
	}
	t.Parallel()
	for _, system := range []string{"android", "ios"} {
		build := exec.Command("go", "build", ".")
		build.Env = append(os.Environ(), "GOOS="+system, "GOARCH=arm64", "CGO_ENABLED=0")
		if output, err := build.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", system, err, output)
		}
	}
}
