package localnet

import (
	"debug/buildinfo"
	"os"
	"path/filepath"

	"github.com/shardline/shardline/internal/base/durable"
)

const (
	wholeProgram = "shardline"
	peerProgram  = "shardline-peer"
)

// copyPrograms keeps every argv valid after `go run` has deleted its own copy, and returns the
// program for each role. Peers get the smaller one if the same version of it lies beside self.
func copyPrograms(self, folder string) (map[string]string, error) {
	whole := filepath.Join(folder, wholeProgram)
	programs := map[string]string{RoleBridge: whole, RoleGateway: whole, RolePeer: whole}
	if small := filepath.Join(filepath.Dir(self), peerProgram); sameVersion(self, small) {
		programs[RolePeer] = filepath.Join(folder, peerProgram)
		if err := copyProgram(small, programs[RolePeer]); err != nil {
			return nil, err
		}
	}
	return programs, copyProgram(self, whole)
}

func sameVersion(program, other string) bool {
	ours, ourErr := buildinfo.ReadFile(program)
	theirs, theirErr := buildinfo.ReadFile(other)
	return ourErr == nil && theirErr == nil && ours.Main == theirs.Main
}

func copyProgram(source, target string) error {
	program, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return durable.WriteFile(target, program, 0o700)
}
