package mobile

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/uptime"
)

// cursorFormat begins a cursor's bytes. A position and a checksum of both and of the channel's name follow.
const cursorFormat = 1

// untimedMark comes before a stored cursor whose time is the phone's, and not the network's.
const untimedMark = "~"

// calledSuffix names the file beside such a cursor. It has the time of the call since the phone's boot, which no setting of its clock moves.
const calledSuffix = ".called"

func cursorChecksum(channel string, data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(channel)), crc32.IEEETable, data)
}

func formatCursor(channel string, position shardline.Position) string {
	data, _ := position.Newest(0).MarshalBinary() // It cannot fail.
	data = append([]byte{cursorFormat}, data...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, cursorChecksum(channel, data)))
}

func parseCursor(channel, text string) (position shardline.Position, err error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	end := len(data) - crc32.Size
	if err != nil || end < 1 || data[0] != cursorFormat || binary.BigEndian.Uint32(data[end:]) != cursorChecksum(channel, data[:end]) {
		return position, invalidf("%.40q is not a cursor of the channel %q", text, channel)
	}
	err = position.UnmarshalBinary(data[1:end])
	return position, err
}

// cursorFolder has a file for each channel's cursor, and lends each to one subscription at a time.
type cursorFolder struct {
	dir, owner string
	mu         sync.Mutex
	lent       map[string]*cursorFile
	// syncOnce makes the names last that a run had no time to sync before it was killed.
	syncOnce  func() error
	sinceBoot func() time.Duration
}

func newCursorFolder(options shardline.Options, user string) *cursorFolder {
	f := &cursorFolder{dir: filepath.Join(options.Dir, "cursors"), owner: options.Network + "\x00" + user, lent: map[string]*cursorFile{}}
	f.syncOnce = sync.OnceValue(func() error { return durable.SyncName(f.path("")) })
	f.sinceBoot = uptime.System().SinceBoot
	return f
}

// cursorFile is the place up to which a subscription's handler has had its channel.
type cursorFile struct {
	path       string
	syncFolder func() error
	mu         sync.Mutex
	// stored is what the file has, or "" if that is not known.
	handled, stored string
	// called is what goes beside an untimed cursor.
	called time.Duration
	closed bool
}

func (f *cursorFolder) path(channel string) string {
	return filepath.Join(f.dir, fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", f.owner, channel))))
}

func (f *cursorFolder) lend(channel string) (*cursorFile, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if earlier := f.lent[channel]; earlier != nil && !earlier.isClosed() {
		return nil, invalidf("the channel %q has a subscription already", channel)
	}
	f.lent[channel] = &cursorFile{path: f.path(channel), syncFolder: f.syncOnce}
	return f.lent[channel], nil
}

func (f *cursorFolder) forget(channel string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if lent := f.lent[channel]; lent != nil && !lent.isClosed() {
		return invalidf("close the subscription of %q first", channel)
	}
	delete(f.lent, channel)
	_ = os.Remove(f.path(channel) + calledSuffix) // It means nothing without its cursor.
	if err := os.Remove(f.path(channel)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncName(f.path(channel))
}

func (f *cursorFolder) closeAll() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range f.lent {
		err = errors.Join(err, file.close())
	}
	return err
}

// read returns "" if no cursor is stored. It notes what the file has, so that an app's start need not write each again.
func (f *cursorFile) read(channel string) (cursor string, untimed bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	cursor, untimed = strings.CutPrefix(string(text), untimedMark)
	if _, err := parseCursor(channel, cursor); err != nil {
		return "", false, fmt.Errorf("the stored cursor of %q is damaged: forget the channel, or say where to start", channel)
	}
	if f.syncFolder() == nil {
		f.handled, f.stored = string(text), string(text)
	}
	return cursor, untimed, nil
}

// leastAge returns how long ago, at least, the call of a stored untimed cursor was made. If the phone has restarted since, it
// is older than this says.
func (f *cursorFile) leastAge(sinceBoot time.Duration) time.Duration {
	text, _ := os.ReadFile(f.path + calledSuffix)
	called, err := strconv.ParseInt(string(text), 10, 64)
	switch {
	case err != nil:
		return 0
	case time.Duration(called) > sinceBoot:
		return sinceBoot
	}
	return sinceBoot - time.Duration(called)
}

func (f *cursorFile) move(cursor string, untimed *call) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if untimed != nil {
		cursor, f.called = untimedMark+cursor, untimed.sinceBoot
	}
	if !f.closed {
		f.handled = cursor
	}
}

func (f *cursorFile) store() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	return f.write()
}

func (f *cursorFile) write() error {
	if f.handled == f.stored {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	untimed := strings.HasPrefix(f.handled, untimedMark)
	if untimed {
		if err := durable.WriteFile(f.path+calledSuffix, fmt.Append(nil, int64(f.called)), 0o600); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(f.path, []byte(f.handled), 0o600); err != nil {
		return err
	}
	if !untimed && strings.HasPrefix(f.stored, untimedMark) {
		_ = os.Remove(f.path + calledSuffix) // As in forget.
	}
	f.stored = f.handled
	return nil
}

// close stores the cursor for the last time, so that a handler that is still running cannot disturb a successor.
func (f *cursorFile) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	f.closed = true
	return f.write()
}

func (f *cursorFile) isClosed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.closed
}
