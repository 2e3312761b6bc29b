package operate

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// erasedPostsFile has a line for each post that an erasure has covered: ID DIGEST CHANNEL CHECKSUM. An erasure's time cannot
	// serve after a rollback within its epoch, since later posts may then be dated before it.
	erasedPostsFile = MapFile + ".erased.1"
	postsAnOrder    = 1000
)

// erasedPosts is that file in an operator's folder.
type erasedPosts struct{ dir string }

func (e erasedPosts) path() string { return filepath.Join(e.dir, erasedPostsFile) }

func erasedLine(post *wire.ErasedPost) string {
	body := fmt.Sprintf("%s %x %s", chain.IDFromBytes(post.Id), post.Digest, url.QueryEscape(post.Channel))
	return fmt.Sprintf("%s %08x", body, crc32.ChecksumIEEE([]byte(body)))
}

// parseErasedLine returns nil for a damaged line.
func parseErasedLine(line string) *wire.ErasedPost {
	var idText, channel string
	post := new(wire.ErasedPost)
	_, short := fmt.Sscanf(line, "%s %x %s", &idText, &post.Digest, &channel)
	id, badID := chain.ParseID(idText)
	channel, badChannel := url.QueryUnescape(channel)
	if post.Id, post.Channel = id[:], channel; errors.Join(short, badID, badChannel) != nil || erasedLine(post) != line {
		return nil
	}
	return post
}

func (e erasedPosts) lines() ([]string, error) {
	text, err := os.ReadFile(e.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' }), err
}

// read returns the sound lines' posts, even with an error that names the others.
func (e erasedPosts) read() (byShard map[uint32][]*wire.ErasedPost, _ error) {
	lines, err := e.lines()
	byShard = map[uint32][]*wire.ErasedPost{}
	for i, line := range lines {
		if post := parseErasedLine(line); post != nil {
			shard := chain.IDFromBytes(post.Id).Shard()
			byShard[shard] = append(byShard[shard], post)
		} else if err == nil {
			err = fmt.Errorf("line %d of %s is damaged and was left out: restore the file, or delete the line", i+1, e.path())
		}
	}
	return byShard, err
}

// add keeps a damaged line, so that it is still reported.
func (e erasedPosts) add(posts []*wire.ErasedPost) error {
	lock := flock.New(filepath.Join(e.dir, MapFile) + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	lines, err := e.lines()
	if err != nil {
		return err
	}
	for _, post := range posts {
		lines = append(lines, erasedLine(post))
	}
	slices.Sort(lines)
	return durable.WriteFile(e.path(), []byte(strings.Join(slices.Compact(lines), "\n")+"\n"), 0o600)
}

func (n *Network) notePosts(erased []*wire.ErasedPost) error {
	if len(erased) == 0 {
		return nil
	}
	if err := (erasedPosts{n.Dir}).add(erased); err != nil {
		return fmt.Errorf("the messages are deleted, but this folder cannot keep their IDs: %w", err)
	}
	return nil
}

// eraseAgain has each running shard delete those of the folder's erased posts that a rollback has brought back.
func (n *Network) eraseAgain(ctx context.Context, survey Survey) error {
	byShard, damage := erasedPosts{n.Dir}.read()
	if len(byShard) == 0 {
		return damage
	}
	m := survey.InForce(n.Map)
	e, err := (&Network{Dir: n.Dir, Map: m}).newEraser()
	if err != nil {
		return errors.Join(damage, err)
	}
	failures := make([]error, len(m.Shards))
	var shards sync.WaitGroup
	for shard := range uint32(len(m.Shards)) {
		if !survey.runs(m, shard) || !survey.Of(survey.Leader(m, shard)).Status.ErasesAgain {
			continue
		}
		shards.Go(func() {
			for some := range slices.Chunk(byShard[shard], postsAnOrder) {
				if _, failures[shard] = e.eraseIn(ctx, &wire.Erase{Shard: shard, Again: some}); failures[shard] != nil {
					return
				}
			}
		})
	}
	shards.Wait()
	return errors.Join(append(failures, damage)...)
}
