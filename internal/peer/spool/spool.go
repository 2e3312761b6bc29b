// Package spool keeps a peer's unsent posts on disk, each in a file of its own. So a post's text leaves with
// its file, and damage to one costs no other.
package spool

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/base/durable"
)

const (
	format = 1
	suffix = ".json"
)

// Post is one unsent post.
type Post struct {
	// Number orders the posts, and names the file.
	Number  uint64 `json:"-"`
	Channel string `json:"channel"`
	Key     string `json:"key"`
	// As is the user for whom a backend posts.
	As      string `json:"as,omitempty"`
	Payload []byte `json:"payload"`
	// Failure is the encoded problem that has ended its attempts.
	Failure []byte `json:"failure,omitempty"`
}

// Owner is the only one who may send a spool's posts.
type Owner struct {
	Network string `json:"network"`
	User    string `json:"user"`
}

type body struct {
	Owner
	Post
}

type file struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"crc32"`
	Body     json.RawMessage `json:"post"`
}

// Spool is a folder of posts.
type Spool struct {
	dir   string
	owner Owner
	// doubts are the cancelled posts that may have been saved, oldest first.
	doubts          []digest
	doubtsUnwritten bool
}

// Open creates the folder if need be, and returns its posts in order.
func Open(dir string, owner Owner) (*Spool, []Post, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	// The peer's folder may be new too, in one that the program is not allowed to read.
	_ = durable.SyncName(filepath.Dir(dir))
	entries, err := os.ReadDir(dir)
	if err := errors.Join(err, durable.SyncName(dir)); err != nil {
		return nil, nil, err
	}
	s := &Spool{dir: dir, owner: owner}
	if err := s.readDoubts(); err != nil {
		return nil, nil, err
	}
	var posts []Post
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		number, _ := strconv.ParseUint(strings.TrimSuffix(entry.Name(), suffix), 10, 64)
		if strings.HasPrefix(entry.Name(), ".0") || strings.HasPrefix(entry.Name(), "."+doubtsFile) {
			// A write that a crash cut short, and that nobody was told of.
			_ = os.Remove(path)
		} else if path == s.path(number) {
			post, err := s.read(number)
			if err != nil {
				return nil, nil, fmt.Errorf("%s: %w", path, err)
			}
			posts = append(posts, post)
		}
	}
	return s, posts, nil
}

func (s *Spool) path(number uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%020d%s", number, suffix))
}

func (s *Spool) read(number uint64) (Post, error) {
	text, err := os.ReadFile(s.path(number))
	if err != nil {
		return Post{}, err
	}
	var stored file
	var content body
	err = errors.Join(json.Unmarshal(text, &stored), json.Unmarshal(stored.Body, &content))
	switch {
	case stored.Format > format:
		return Post{}, fmt.Errorf("it has format %d, and this version reads format %d", stored.Format, format)
	case err != nil || stored.Format != format || crc32.ChecksumIEEE(stored.Body) != stored.Checksum:
		return Post{}, errors.New("the unsent post is damaged (move the file away to go on without it)")
	case content.Owner != s.owner:
		return Post{}, errors.New("the unsent post belongs to another user or network")
	}
	content.Number = number
	return content.Post, nil
}

// Add writes a new post, so that it outlasts a power cut.
func (s *Spool) Add(post Post) error { return s.write(post, durable.CreateFile) }

// Replace is Add for a post that the spool has.
func (s *Spool) Replace(post Post) error { return s.write(post, durable.WriteFile) }

func (s *Spool) write(post Post, writeFile func(string, []byte, os.FileMode) error) error {
	content, err := json.Marshal(body{s.owner, post})
	if err != nil {
		return err
	}
	text, err := json.Marshal(file{format, crc32.ChecksumIEEE(content), content})
	if err != nil {
		return err
	}
	return writeFile(s.path(post.Number), text, 0o600)
}

// Drop removes a post that does no harm if a power cut brings it back.
func (s *Spool) Drop(number uint64) error {
	if err := os.Remove(s.path(number)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Remove removes a post for good.
func (s *Spool) Remove(number uint64) error {
	return errors.Join(s.Drop(number), durable.SyncName(s.path(number)))
}
