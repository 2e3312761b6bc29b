package store

// MayHoldMessages is false only if no shard has a record here, and no damaged data is set aside.
func (s *Store) MayHoldMessages() bool {
	found, err := s.hasKeyIn([]byte{kindRecord}, []byte{kindRecord + 1})
	return found || err != nil || s.folder.HoldsDamaged()
}

// HasRecords reports whether the store has any of a shard's, even from an unfinished copy.
func (s *Store) HasRecords(number uint32) (bool, error) {
	return s.hasKeyIn(s.shard(number).bounds(kindRecord))
}

func (s *Store) hasKeyIn(lower, upper []byte) (found bool, err error) {
	err = s.scan(s.db, lower, upper, func(_, _ []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found, err
}
