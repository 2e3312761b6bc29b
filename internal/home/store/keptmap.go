package store

import "github.com/cockroachdb/pebble/v2"

// mapKey holds the signed map under which the seats last ran, so that messages cannot outlast the retention that protects them.
var mapKey = []byte("!map")

// KeptMap returns what KeepMap last stored, or nil.
func (s *Store) KeptMap() ([]byte, error) { return s.get(s.db, mapKey) }

// KeepMap stores a signed map durably.
func (s *Store) KeepMap(signed string) error {
	return s.db.Set(mapKey, []byte(signed), pebble.Sync)
}
