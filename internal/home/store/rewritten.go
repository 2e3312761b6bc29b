package store

// RewrittenBytes returns how much the store's compactions have written since it was opened.
func (s *Store) RewrittenBytes() uint64 { return s.db.Metrics().Total().TableBytesCompacted }
