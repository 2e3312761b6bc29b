package store

// MayHoldMessages is false only if no shard has a record here, not even from an unfinished copy, and no damaged data is set aside.
func (s *Store) MayHoldMessages() (found bool) {
	err := s.scan(s.db, []byte{kindRecord}, []byte{kindRecord + 1}, func(_, _ []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found || err != nil || s.folder.HoldsDamaged()
}
