package netmap

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
)

// NewsSince returns the text for a node that holds an earlier map.
func (m *Map) NewsSince(old *Map) string {
	all := m.facts()
	if news := all.without(old.facts().has); len(news) < len(all) {
		return m.text(newsKind, news)
	}
	return m.Signed
}

// NewsAfter returns the text for a node that holds another map and has told only its version, which is 0 if it has none.
//
// A bridge reads no reply from a link that it refuses. So news can always be merged, which brings the node to this
// version, and if its map still differs then, it gets the whole one.
func (m *Map) NewsAfter(version uint64) string {
	_, lines, hasHeader := strings.Cut(m.Signed, "\n")
	if !hasHeader || version < max(m.legacyVersion, 1) || version >= m.Version {
		return m.Signed
	}
	// A crowd that wakes after a change comes through here, so this neither splits nor hashes the whole map.
	var news facts
	var needed []string
	for line := range strings.SplitSeq(lines, "\n") {
		if serialOf(line) > version {
			news, needed = append(news, &fact{line: line}), append(needed, reliedOnBy(line)...)
		}
	}
	if len(needed) > len(m.Bridges) {
		return m.Signed
	}
	for line := range strings.SplitSeq(lines, "\n") {
		if slices.ContainsFunc(needed, func(start string) bool { return strings.HasPrefix(line, start) }) && serialOf(line) <= version {
			news = append(news, &fact{line: line})
		}
	}
	return m.text(newsKind, news)
}

// serialOf returns 0 for a map of an earlier format.
func serialOf(line string) uint64 {
	_, rest, _ := strings.Cut(line, " ")
	_, rest, _ = strings.Cut(rest, " ")
	text, _, _ := strings.Cut(rest, " ")
	serial, _ := strconv.ParseUint(text, 10, 64)
	return serial
}

// reliedOnBy returns how the lines begin without which a fact means nothing. Seats need their epoch and their bridges.
func reliedOnBy(line string) (starts []string) {
	// signerChars of a key's text follow from its signer alone.
	const signerChars = 5
	if !strings.HasPrefix(line, seatsKind+"/") {
		return nil
	}
	f, _ := splitFact(line)
	var seats seating
	_ = json.Unmarshal([]byte(f.value), &seats) // The map has been built from it.
	for _, signer := range seats.Signers {
		starts = append(starts, subjectOf(bridgeKind, signatureEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, signer))[:signerChars]))
	}
	return append(starts, epochKind+strings.TrimPrefix(f.subject, seatsKind)+" ")
}
