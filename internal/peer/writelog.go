package peer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/peer/outbox"
)

const (
	// writesFile has a line for each note: the CRC-32 of its JSON in hex, a space, and that JSON.
	writesFile = "writes-1.log"
	// notePause follows each batch of notes. So an occasional write is noted at once, and most of a busy peer's not at all.
	notePause = 10 * time.Millisecond
	// syncPatience is how long a write's failure waits for a slow disk.
	syncPatience = 500 * time.Millisecond
	// The file is written afresh once it has spareLines more than twice what it then had.
	spareLines = 4000
)

// WriteLog keeps the order of a peer's writes to state in its folder. A write waits for it only if it fails, or if its
// entry has a failed write that it is the first to overtake.
type WriteLog struct {
	peer *Peer
	path string
	// lines counts those in the file, and needed those that it had when it was written afresh.
	lines, needed int
	// unsound is set while the file is damaged, or lacks some notes.
	unsound          bool
	due, stop, ended chan struct{}
	stopping         sync.Once
	// unsynced asks for a sync, which must not hold up the next notes.
	unsynced chan struct{}
	// written counts the changes that the file has had.
	written atomic.Uint64
	// synced is closed and replaced at each sync, under the peer's lock.
	synced chan struct{}
}

// KeepWrites must come before the first send. It returns nil for a peer without a folder.
func (p *Peer) KeepWrites() (*WriteLog, error) {
	if p.config.Folder == nil {
		return nil, nil
	}
	l := &WriteLog{
		peer: p, path: filepath.Join(p.config.Folder.dir, writesFile),
		due: make(chan struct{}, 1), stop: make(chan struct{}), ended: make(chan struct{}), unsynced: make(chan struct{}, 1),
		synced: make(chan struct{}),
	}
	text, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	notes, whole := parseNotes(text)
	l.lines, l.unsound = len(notes), !whole
	p.hub.Lock()
	defer p.hub.Unlock()
	p.core.Outbox.KeepOrder(notes, func() { nudge(l.due) })
	go l.run()
	return l, nil
}

func appendNote(text []byte, note outbox.Note) []byte {
	body, _ := json.Marshal(note) // It has only strings, bytes and numbers.
	return fmt.Appendf(text, "%08x %s\n", crc32.ChecksumIEEE(body), body)
}

// parseNotes passes over the lines that are damaged, or that a crash has cut short.
func parseNotes(text []byte) (notes []outbox.Note, whole bool) {
	whole = true
	for line := range bytes.Lines(text) {
		var note outbox.Note
		sum, body, _ := bytes.Cut(line, []byte(" "))
		body, ends := bytes.CutSuffix(body, []byte("\n"))
		if ends && string(sum) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) && json.Unmarshal(body, &note) == nil {
			notes = append(notes, note)
		} else {
			whole = false
		}
	}
	return notes, whole
}

func nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (l *WriteLog) run() {
	var syncing sync.WaitGroup
	syncing.Go(l.syncWhenAsked)
	for failing, open := false, true; open; {
		select {
		case <-l.due:
		case <-l.stop:
			open = false
		}
		err := l.store()
		if err != nil && !failing {
			l.peer.config.Logger.Warn("the order of unsaved writes will not outlast a restart", "error", err)
		}
		failing = err != nil
		select {
		case <-time.After(notePause):
		case <-l.stop:
		}
	}
	close(l.unsynced)
	syncing.Wait()
	close(l.ended)
}

// syncWhenAsked lets the writes go on even if the disk fails.
func (l *WriteLog) syncWhenAsked() {
	for range l.unsynced {
		written := l.written.Load()
		if file, err := os.OpenFile(l.path, os.O_WRONLY, 0); err == nil {
			_ = errors.Join(file.Sync(), file.Close(), durable.SyncName(l.path))
		}
		now := l.peer.hub.Lock()
		l.peer.core.Outbox.NotesKept(now, written)
		close(l.synced)
		l.synced = make(chan struct{})
		l.peer.hub.Unlock()
	}
}

// AwaitFailures returns once the next run would know of the writes that have failed so far. A nil log has none.
func (l *WriteLog) AwaitFailures(ctx context.Context) {
	if l == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, syncPatience)
	defer cancel()
	for wanted := uint64(0); ; {
		l.peer.hub.Lock()
		_, urgent, kept := l.peer.core.Outbox.NoteCounts()
		synced := l.synced
		l.peer.hub.Unlock()
		if wanted = cmp.Or(wanted, urgent); kept >= wanted {
			return
		}
		select {
		case <-synced:
		case <-ctx.Done():
			return
		}
	}
}

func (l *WriteLog) store() error {
	l.peer.hub.Lock()
	notes, afresh := l.peer.core.Outbox.TakeNotes(l.unsound || l.lines > 2*l.needed+spareLines)
	changes, urgent, kept := l.peer.core.Outbox.NoteCounts()
	l.peer.hub.Unlock()
	defer func() {
		if l.written.Store(changes); urgent > kept {
			nudge(l.unsynced)
		}
	}()
	if len(notes) == 0 && (!afresh || l.lines == 0) {
		return nil
	}
	var text []byte
	for _, note := range notes {
		text = appendNote(text, note)
	}
	write := appendToFile
	if afresh {
		write, l.lines, l.needed = durable.WriteFile, 0, len(notes)
	}
	err := write(l.path, text, 0o600)
	l.lines, l.unsound = l.lines+len(notes), err != nil
	return err
}

func appendToFile(path string, text []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

// Close stores the last notes. It comes after the peer's. A nil log has none.
func (l *WriteLog) Close() {
	if l != nil {
		l.stopping.Do(func() { close(l.stop) })
		<-l.ended
	}
}
