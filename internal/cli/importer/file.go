package importer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
)

const (
	blockBytes = 1 << 20
	// maxLineBytes fits the largest payload with every byte escaped.
	maxLineBytes = 1 << 20
)

var (
	byteOrderMark = []byte("\xef\xbb\xbf")
	errChanged    = errors.New("the file has changed since it was checked")
)

// file is read once to check it and once to load it, and must be the same both times.
type file struct {
	*os.File
	size int64
	// sums has a hash of each block from the first reading.
	sums [][sha256.Size]byte
}

// block is some whole lines.
type block struct {
	lines  []line
	sum    [sha256.Size]byte
	err    error
	parsed sync.WaitGroup
}

func openFile(path string) (*file, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s must be a plain file, since it is read twice", path)
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	size, err := f.Seek(0, io.SeekEnd)
	return &file{File: f, size: size}, err
}

// digest names the file's content, after a first reading. That for one purpose tells nothing of another's.
func (f *file) digest(purpose string) []byte {
	hash := sha256.New()
	hash.Write([]byte(purpose))
	for _, sum := range f.sums {
		hash.Write(sum[:])
	}
	return hash.Sum(nil)
}

// eachLine visits the lines that are not blank in their order, and parses those ahead on all processors.
func (f *file) eachLine(ctx context.Context, visit func(*line) error) error {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	blocks, known, index := make(chan *block, runtime.GOMAXPROCS(0)), len(f.sums) > 0, 0
	go f.split(reading, blocks)
	for b := range blocks {
		if b.parsed.Wait(); !known {
			f.sums = append(f.sums, b.sum)
		} else if index >= len(f.sums) || f.sums[index] != b.sum {
			return errors.Join(errChanged, b.err)
		}
		for i := range b.lines {
			if err := visit(&b.lines[i]); err != nil {
				return err
			}
		}
		if index++; b.err != nil {
			return b.err
		}
	}
	if ctx.Err() == nil && index < len(f.sums) {
		return errChanged
	}
	return context.Cause(ctx)
}

func (f *file) split(ctx context.Context, blocks chan<- *block) {
	defer close(blocks)
	for at, failed := (span{number: 1}), false; at.offset < f.size && !failed; {
		b, data := new(block), make([]byte, min(blockBytes+maxLineBytes, f.size-at.offset))
		if _, b.err = f.ReadAt(data, at.offset); b.err == nil && at.offset+int64(len(data)) < f.size {
			if data = data[:bytes.LastIndexByte(data, '\n')+1]; len(data) == 0 {
				b.err = at.errorf("it is longer than any message; the file must have one JSON object on each line")
			}
		}
		if failed = b.err != nil; !failed {
			first := at
			b.parsed.Go(func() { b.parse(data, first) })
		}
		select {
		case blocks <- b:
		case <-ctx.Done():
			return
		}
		at.offset, at.number = at.offset+int64(len(data)), at.number+uint64(bytes.Count(data, []byte("\n")))
	}
}

func (b *block) parse(data []byte, at span) {
	b.sum, b.lines = sha256.Sum256(data), slices.Grow(b.lines, bytes.Count(data, []byte("\n"))+1)
	for text := range bytes.Lines(data) {
		if at.size = int32(len(text)); len(trimmed(text)) > 0 {
			b.lines = append(b.lines, line{span: at})
			if err := parseLine(trimmed(text), &b.lines[len(b.lines)-1]); err != nil {
				b.lines, b.err = b.lines[:len(b.lines)-1], at.errorf("%w", err)
				return
			}
		}
		at.number, at.offset = at.number+1, at.offset+int64(len(text))
	}
}

func trimmed(text []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(text, byteOrderMark)) }

// lineAt reads one line again.
func (f *file) lineAt(at span) (*line, error) {
	text, l := make([]byte, at.size), &line{span: at}
	if _, err := f.ReadAt(text, at.offset); err != nil {
		return nil, err
	}
	if parseLine(trimmed(text), l) != nil {
		return nil, errChanged
	}
	return l, nil
}
