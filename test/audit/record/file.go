package record

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// Suffix ends the name of a record's file.
const Suffix = ".audit.jsonl.gz"

// batchBytes of lines are compressed together.
const batchBytes = 1 << 20

// Writer appends to one file. It is safe for concurrent use. No caller waits for the compression,
// since a subscriber that did would get its next message late.
type Writer struct {
	file *os.File
	zip  *gzip.Writer

	mu    sync.Mutex
	lines []byte
	err   error
	// stored waits for every batch so far, and returns the first failure. Only its one successor calls it.
	stored func() error
}

// Create starts the file NAME in a folder.
func Create(dir, name string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, name+Suffix), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	zip, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return &Writer{file: file, zip: zip, stored: func() error { return nil }}, err
}

// Write adds an entry. Close reports a failure.
func (w *Writer) Write(entry Entry) {
	line, err := json.Marshal(entry)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, err)
	if w.lines = append(append(w.lines, line...), '\n'); len(w.lines) >= batchBytes {
		w.store()
	}
}

// store compresses the lines in the background, behind those before them.
func (w *Writer) store() {
	lines, earlier, done := w.lines, w.stored, make(chan error, 1)
	w.lines, w.stored = make([]byte, 0, 2*batchBytes), func() error { return <-done }
	go func() {
		err := earlier()
		if err == nil {
			_, err = w.zip.Write(lines)
		}
		done <- err
	}()
}

// Note opens a window, now unless it has a From, and returns the function that closes it.
func (w *Writer) Note(window Window) (end func()) {
	window.From = cmp.Or(window.From, Now())
	return func() {
		window.To = Now()
		w.Write(Entry{Window: &window})
	}
}

// Close ends the file. One that was never closed does not read.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.store()
	err := w.stored()
	w.stored = func() error { return os.ErrClosed }
	return errors.Join(w.err, err, w.zip.Close(), w.file.Close())
}

// Record is the entries of any number of files.
type Record struct {
	Posts   []*Post
	Queries []*Query
	Heads   []*Heads
	Streams []*Stream
	// Events are by stream, in the order they came.
	Events  map[string][]*Event
	Windows []*Window
	// Notices are in the order they came from each phone.
	Notices []*Notice
	Acts    []*Act
	// Sights are in the order they came to each reader.
	Sights []*Sight

	Watches []*Watch

	StateWrites []*StateWrite
	StateReads  []*StateRead
	Signals     []*Signal
	Listenings  []*Listening
	Countings   []*Counting
}

// Add takes in an entry.
func (r *Record) Add(entry Entry) {
	switch {
	case entry.Post != nil:
		r.Posts = append(r.Posts, entry.Post)
	case entry.Query != nil:
		r.Queries = append(r.Queries, entry.Query)
	case entry.Heads != nil:
		r.Heads = append(r.Heads, entry.Heads)
	case entry.Stream != nil:
		r.Streams = append(r.Streams, entry.Stream)
	case entry.Window != nil:
		r.Windows = append(r.Windows, entry.Window)
	case entry.Notice != nil:
		r.Notices = append(r.Notices, entry.Notice)
	case entry.Act != nil:
		r.Acts = append(r.Acts, entry.Act)
	case entry.Sight != nil:
		r.Sights = append(r.Sights, entry.Sight)
	case entry.Watch != nil:
		r.Watches = append(r.Watches, entry.Watch)
	case entry.Signal != nil:
		r.Signals = append(r.Signals, entry.Signal)
	case entry.Counting != nil:
		r.Countings = append(r.Countings, entry.Counting)
	case entry.Listening != nil:
		r.Listenings = append(r.Listenings, entry.Listening)
	case entry.StateWrite != nil:
		r.StateWrites = append(r.StateWrites, entry.StateWrite)
	case entry.StateRead != nil:
		r.StateReads = append(r.StateReads, entry.StateRead)
	case entry.Event != nil:
		if r.Events == nil {
			r.Events = map[string][]*Event{}
		}
		r.Events[entry.Event.Stream] = append(r.Events[entry.Event.Stream], entry.Event)
	}
}

// Read merges every record in a folder and below it.
func Read(dir string) (*Record, error) {
	record := &Record{}
	return record, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, Suffix) {
			return err
		}
		if err := record.readFile(path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
}

func (r *Record) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	for lines := json.NewDecoder(zip); ; {
		var entry Entry
		if err := lines.Decode(&entry); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		r.Add(entry)
	}
}
