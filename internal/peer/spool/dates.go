package spool

import (
	"errors"
	"os"
	"time"
)

// A file's time says since when its post may have been saved, and this time says that it cannot have been. So a file
// that an older release wrote, or that lost its time in a copy, errs towards doubt. Every file system can hold this date.
var undoubted = time.Date(1990, time.July, 1, 0, 0, 0, 0, time.UTC)

// DoubtedSince returns the time from which a post may have been saved, or the zero time.
func (s *Spool) DoubtedSince(number uint64) time.Time {
	info, err := os.Stat(s.path(number))
	// Some file systems round a time, or keep it by the local zone.
	if err != nil || info.ModTime().Sub(undoubted).Abs() < 48*time.Hour {
		return time.Time{}
	}
	return info.ModTime()
}

// Date sets what DoubtedSince returns. Only with sync is that sure to outlast a power cut.
func (s *Spool) Date(number uint64, since time.Time, sync bool) error {
	if since.IsZero() {
		since = undoubted
	}
	if err := os.Chtimes(s.path(number), since, since); err != nil || !sync {
		return err
	}
	file, err := os.OpenFile(s.path(number), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
