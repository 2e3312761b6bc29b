package store

import "errors"

// Close moves all writes into tables, if it can, and closes the database. The next start notices damage to a table,
// but takes damage to the newest write-ahead log for a power cut.
func (s *Store) Close() error {
	// Closing would wait for a compaction that the flush sets off.
	s.events.compactions.allowed.Store(false)
	var err error
	if s.canFlush() {
		err = s.db.Flush()
	}
	return errors.Join(err, s.db.Close())
}

// CloseAsItIs syncs and closes a database that is to be set aside. A flush would delete logs that a recovery can use.
func (s *Store) CloseAsItIs() error { return s.db.Close() }

// canFlush is false if a flush might fill the disk, which ends the process, or wait for a compaction.
func (s *Store) canFlush() bool {
	// slack covers the many small tables that a flush is cut into.
	const slack = 16 << 20
	metrics := s.db.Metrics()
	return freeBytes(s.folder.fs, s.folder.dir) >= 2*metrics.WAL.Size+slack &&
		int64(metrics.Levels[0].Sublevels)+metrics.MemTable.Count < int64(s.tables.L0StopWritesThreshold)
}
