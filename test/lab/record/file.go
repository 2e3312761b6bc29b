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
	"strings"

	"github.com/google/renameio/v2"
)

const suffix = ".record.json.gz"

// Write stores the record in a folder, under a name that holds its machine's index.
func (r *Record) Write(folder string) error {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // The level is a valid one.
	if err := errors.Join(json.NewEncoder(packer).Encode(r.packed()), packer.Close(), os.MkdirAll(folder, 0o755)); err != nil {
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
	return record, json.Unmarshal(text, record)
}

// ReadFolder reads every record in a folder and the folders below it.
func ReadFolder(folder string) (records []*Record, err error) {
	err = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		packed, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		record, err := Decode(bytes.NewReader(packed))
		if err != nil {
			return fmt.Errorf("%s is not a whole record: %w", path, err)
		}
		records = append(records, record)
		return nil
	})
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("%s holds no *%s file", folder, suffix)
	}
	return records, err
}
