package importer

import "cmp"

// millisecond is what a channel's lines of one millisecond show. A cursor has only a seq and such a time, so it cannot tell
// an exported message from another that an edit has given its seq.
type millisecond struct {
	ms int64
	// firstSeq is that of the first line, and firstExported the first that an exported ID has, or 0.
	firstSeq, firstExported uint64
}

// add takes the next message and its seq. It fails if that shows an old cursor to name another message.
func (m *millisecond) add(l *line, seq uint64) error {
	if ms := l.stamp.UnixMilli(); ms != m.ms {
		*m = millisecond{ms: ms, firstSeq: seq}
	}
	old := l.exported.Seq()
	if old == 0 || l.exported.Epoch() != 0 || l.exported.Stamp().UnixMilli() != m.ms {
		return nil
	}
	m.firstExported = cmp.Or(m.firstExported, old)
	if m.firstExported <= seq && seq < old || m.firstSeq <= old && old < seq {
		return l.errorf(`it was exported with seq %d and would get %d, so an old cursor of its millisecond would skip or repeat messages; `+
			`keep the export's numbers, with "deleted":true for what must go, or change every "id" if no client keeps a cursor`, old, seq)
	}
	return nil
}
