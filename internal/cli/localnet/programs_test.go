package localnet

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPeersRunTheSmallProgramOnlyIfItIsOfTheSameVersion(t *testing.T) {
	source, target := t.TempDir(), t.TempDir()
	self, small := filepath.Join(source, wholeProgram), filepath.Join(source, peerProgram)
	expect := func(prepared error, want string) {
		t.Helper()
		if prepared != nil {
			t.Fatal(prepared)
		}
		programs, err := copyPrograms(self, target)
		if err != nil || programs[RolePeer] != filepath.Join(target, want) || !sameVersion(self, programs[RolePeer]) {
			t.Errorf("got %v, %v; want peers to run a copy named %s", programs, err, want)
		}
	}
	expect(copyProgram(os.Args[0], self), wholeProgram)
	expect(os.WriteFile(small, []byte("something else"), 0o700), wholeProgram)
	expect(copyProgram(self, small), peerProgram)
}
