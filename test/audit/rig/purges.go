package rig

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/test/audit/load"
)

// purgeTime is the promised limit from a deletion until its payload is off the disks.
const purgeTime = 5 * time.Minute

// purges deletes a secret in each shard while a bridge is away, and then reads the bridges' files.
func purges(r *rig) {
	m := r.moderate(0)
	defer m.Finish()
	var secrets [][]byte
	began := time.Now()
	for _, away := range []func(b *node, meanwhile func()){
		func(b *node, meanwhile func()) { r.down(b, "and misses deletions", outage, meanwhile) },
		func(b *node, meanwhile func()) { r.down(b, "disk emptied", outage, func() { b.wipe(); meanwhile() }) },
		func(_ *node, meanwhile func()) { meanwhile(); r.blackout(func() {}) },
	} {
		var retractions []func() bool
		for _, channel := range m.Channels {
			secret, retract := r.confide(m, channel)
			secrets, retractions = append(secrets, secret), append(retractions, retract)
		}
		away(r.busiest(), func() {
			for _, retract := range retractions {
				if !retract() {
					must(errors.New("a secret could not be deleted"))
				}
			}
		})
		r.rest(outage / 2)
	}
	defer r.label("the disks are purged")()
	for left := r.holders(secrets...); len(left) > 0; left = r.holders(secrets...) {
		if time.Sleep(time.Second); time.Since(began) > purgeTime {
			must(fmt.Errorf("deleted payloads are still in %q", left))
		}
	}
}

// confide saves a payload that does not compress, and proves that a search of the disks finds it.
func (r *rig) confide(m *load.Moderation, channel string) (secret []byte, retract func() bool) {
	secret = make([]byte, 24)
	_, _ = rand.Read(secret)
	retract, saved := m.Confide(channel, secret)
	await("a secret on two disks", func() error {
		if found := r.holders(secret); !saved || len(found) < 2 {
			return fmt.Errorf("it is in %q", found)
		}
		return nil
	})
	return secret, retract
}

// holders returns, of each bridge that has any of the secrets, one such file.
func (r *rig) holders(secrets ...[]byte) (files []string) {
	for _, b := range r.bridges {
		_ = filepath.WalkDir(b.Dir, func(path string, _ fs.DirEntry, _ error) error {
			// A folder, or a file that has just gone, reads as empty.
			content, _ := os.ReadFile(path)
			if !slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(content, secret) }) {
				return nil
			}
			files = append(files, path)
			return fs.SkipAll
		})
	}
	return files
}
