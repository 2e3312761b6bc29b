package spool

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/shardline/shardline/internal/base/durable"
)

const (
	// doubtsFile is a row of digests.
	doubtsFile = "doubts"
	// The oldest are forgotten beyond maxDoubts.
	maxDoubts = 10_000
)

// digest names a post by its send key, and tells nothing of its text.
type digest [16]byte

func digestOf(post Post) digest {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", post.Channel, post.As, post.Key))
	return digest(sum[:])
}

func (s *Spool) readDoubts() error {
	row, err := os.ReadFile(filepath.Join(s.dir, doubtsFile))
	for ; len(row) >= len(digest{}); row = row[len(digest{}):] {
		s.doubts = append(s.doubts, digest(row))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// InDoubt reports whether Doubt has been given a post with the same send key, in this run or an earlier one.
func (s *Spool) InDoubt(post Post) bool { return slices.Contains(s.doubts, digestOf(post)) }

// Doubt notes that a post may have been saved. A full disk must not keep it from being cancelled,
// so a note that cannot be written goes with the next.
func (s *Spool) Doubt(post Post) {
	if !s.InDoubt(post) {
		s.doubts, s.doubtsUnwritten = append(s.doubts[max(len(s.doubts)+1-maxDoubts, 0):], digestOf(post)), true
	}
	if !s.doubtsUnwritten {
		return
	}
	row := make([]byte, 0, len(s.doubts)*len(digest{}))
	for _, doubt := range s.doubts {
		row = append(row, doubt[:]...)
	}
	s.doubtsUnwritten = durable.WriteFile(filepath.Join(s.dir, doubtsFile), row, 0o600) != nil
}
