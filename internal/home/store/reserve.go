package store

// leastReserve is what a refill leaves of a full disk, for flushes and compactions.
const leastReserve = 256 << 20

// HasReserve reports whether a disk that counts as full can still spare room for a refill.
func (f *Folder) HasReserve() bool {
	usage, err := f.fs.GetDiskUsage(f.dir)
	return err == nil && usage.AvailBytes >= leastReserve
}
