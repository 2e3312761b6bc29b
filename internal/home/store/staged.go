package store

// setStagedAside links the shard's tables of records into a folder of damaged data, if any record is staged.
// Its sender may be gone, so a recovery looks there. The folder has no note, and stays until the operator deletes it.
func (s *Shard) setStagedAside() error {
	staged, err := s.hasStaged()
	if err != nil || !staged {
		return err
	}
	aside, err := s.store.fillNewAside(s.linkTables)
	if err == nil {
		s.store.events.logger.Warn("keeping the messages of a refill that a force has cut short", "shard", s.number, "in", aside)
	}
	return err
}

func (s *Shard) hasStaged() (staged bool, err error) {
	err = s.eachChannel(s.store.db, func(_ string, c channel) error {
		staged = staged || !c.staged.ID.IsZero()
		return nil
	})
	return staged, err
}

// keepStagedForSifting comes before a refill is given up. Its sender may be gone, and have been the only other to hold a post.
func (s *Shard) keepStagedForSifting() error {
	staged, err := s.hasStaged()
	if err != nil || !staged {
		return err
	}
	aside, err := s.store.SetAsideForSifting(s.number)
	if err == nil {
		s.store.events.logger.Info("keeping the messages of an unfinished refill until they have been sifted", "shard", s.number, "in", aside)
	}
	return err
}

// endRefill takes the staged records out of a force's survivor. They are no part of the next epoch, and a salvage does not keep them.
func (s *Shard) endRefill() error {
	s.changing.Lock()
	s.chosen = true
	s.changing.Unlock()
	if err := s.setStagedAside(); err != nil {
		return err
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.dropStaged()
}
