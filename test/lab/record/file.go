package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
)

const suffix = ".record.json.gz"

// Write stores the record in a folder, under a name that holds its machine's index.
func (r *Record) Write(folder string) error {
	small := r.packed()
	if small.Compact {
		small.compact()
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // The level is a valid one.
	if err := errors.Join(json.NewEncoder(packer).Encode(small), packer.Close(), os.MkdirAll(folder, 0o755)); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(folder, fmt.Sprintf("machine-%04d%s", r.Machine, suffix)), packed.Bytes(), 0o644)
}

// Decode reads one record.
func Decode(source io.Reader) (*Record, error) {
	unpacker, err := gzip.NewReader(source)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(unpacker)
	if err != nil {
		return nil, err
	}
	record := new(Record)
	if err := json.Unmarshal(text, record); err != nil || !record.Compact {
		return record, err
	}
	return record, record.expand()
}

// ReadFolder reads every record in a folder and the folders below it.
func ReadFolder(folder string) ([]*Record, error) {
	var paths []string
	err := filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no *%s file", folder, suffix)
	}
	records := make([]*Record, len(paths))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		readers.Go(func() error {
			packed, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if records[i], err = Decode(bytes.NewReader(packed)); err != nil {
				return fmt.Errorf("%s is not a whole record: %w", path, err)
			}
			return nil
		})
	}
	return records, readers.Wait()
}
