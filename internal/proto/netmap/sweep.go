package netmap

// A removed limit leaves a fact, or an old map would bring the limit back. A sweep replaces all of those by one:
// it voids every earlier fact on a channel or a prefix, and its change states again those that must stay.
const (
	sweepSubject = "swept"
	// sweepBytes of removed limits make the next change sweep. Nodes of 0.8.0 keep what is swept, so it is not done lightly.
	sweepBytes = 512 << 10

	// Limits leave forceBytes for each shard's first force, and spareBytes for all other changes.
	forceBytes = 384
	spareBytes = 128 << 10
)

func isOwnLimit(subject string) bool {
	kind := kindOf(subject)
	return kind == channelKind || kind == prefixKind
}

// swept returns the facts less those that a sweep among them voids.
func (all facts) swept() facts {
	horizon := all.on(sweepSubject).version()
	if horizon == 0 {
		return all
	}
	return all.without(func(f *fact) bool { return f.serial < horizon && isOwnLimit(f.subject) })
}

// sweep returns what a change must state to sweep the facts, and how many bytes that frees.
func (all facts) sweep() (restated statements, freed int) {
	restated = statements{}
	restated.put(sweepSubject, 0, true)
	// A map of an earlier format is one line, which stays, and would speak again.
	legacy := all.legacyClaims()
	for _, f := range all {
		switch {
		case !isOwnLimit(f.subject):
		case f.value == withdrawn && len(legacy[f.subject]) == 0:
			freed += len(f.line)
		default:
			restated[f.subject] = statement{f.rank, f.value}
		}
	}
	return restated, freed
}

// crowded reports whether the map has grown into the room that is kept for forces and other changes that cannot wait.
func (m *Map) crowded() bool {
	kept := spareBytes
	for _, shard := range m.Shards {
		if shard.Epoch == 0 {
			kept += forceBytes
		}
	}
	return len(m.Signed)+kept > maxSignedBytes
}

// limitBytes is the room that channels' own limits take. A map that its shards alone crowd may still have a few.
func (all facts) limitBytes() (bytes int) {
	for _, f := range all {
		if isOwnLimit(f.subject) {
			bytes += len(f.line)
		}
	}
	return bytes
}
