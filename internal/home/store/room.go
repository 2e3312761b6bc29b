package store

// lowMark is the free space below which a disk is low.
func lowMark(totalBytes uint64) uint64 { return min(max(totalBytes/100, 1<<30), totalBytes/2) }

// Room returns how many more bytes the disk can take before it is low.
func (f *Folder) Room() uint64 {
	const unmeasured = 1 << 60
	usage, err := f.fs.GetDiskUsage(f.dir)
	if err != nil {
		// Space calls such a disk ample too.
		return unmeasured
	}
	return usage.AvailBytes - min(lowMark(usage.TotalBytes), usage.AvailBytes)
}

// ShardBytes estimates what the tables hold of a shard's messages. A damaged table counts for nothing.
func (s *Store) ShardBytes(number uint32) (bytes uint64) {
	for _, kind := range []byte{kindChannel, kindStretch, kindName, kindRecord} {
		size, _ := s.db.EstimateDiskUsage((&Shard{number: number}).bounds(kind))
		bytes += size
	}
	return bytes
}
