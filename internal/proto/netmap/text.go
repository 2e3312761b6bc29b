package netmap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/proto/identity"
)

// A text's first line is KIND FORMAT NETWORK VERSION DIGEST, and describes the map of whoever wrote it. Facts follow.
const (
	kindPrefix = "shardline-"
	// wholeKind has all of that map's facts.
	wholeKind = kindPrefix + "map"
	// newsKind has those that the reader is thought to lack.
	newsKind = kindPrefix + "news"
	// restKind has those that the reader's whole map has shown it to lack, and is never answered.
	restKind = kindPrefix + "rest"
)

// lineFormat is the format in every first line. A release that knows no later one then still merges and passes on the map.
const lineFormat = 3

// ErrFormat is the error for a map that only another release can read.
var ErrFormat = fmt.Errorf("this release reads formats 1 to %d", Format)

// document is a text that has been split, and not verified.
type document struct {
	kind            string
	network         identity.Key
	version, digest uint64
	facts           facts
	// text is set for a whole map, whose digest has then been checked.
	text string
}

func (all facts) digest() uint64 {
	sum := all.hash()
	return binary.BigEndian.Uint64(sum[:])
}

func (m *Map) header(kind string) string {
	return fmt.Sprintf("%s %d %s %d %016x", kind, lineFormat, m.Network, m.Version, m.Digest)
}

// isText reports whether a text is exactly what the map's own would be.
func (m *Map) isText(text string, all facts) bool {
	text, same := strings.CutPrefix(text, m.header(wholeKind))
	for i := 0; same && i < len(all); i++ {
		if text, same = strings.CutPrefix(text, "\n"); same {
			text, same = strings.CutPrefix(text, all[i].line)
		}
	}
	return same && text == ""
}

func (m *Map) text(kind string, some facts) string {
	var text strings.Builder
	header := m.header(kind)
	text.Grow(len(header) + some.size())
	text.WriteString(header)
	some.writeTo(&text)
	return text.String()
}

func trim(text string) string { return strings.Trim(text, "\ufeff \t\r\n") }

func splitDocument(text string) (d document, err error) {
	if text = trim(text); !strings.HasPrefix(text, kindPrefix) {
		return splitLegacyDocument(text)
	}
	header, lines, _ := strings.Cut(text, "\n")
	fields := strings.SplitN(trim(header), " ", 5)
	if len(fields) > 1 && fields[1] != strconv.Itoa(lineFormat) {
		return d, fmt.Errorf("invalid network map: it has format %.8q, and %w", fields[1], ErrFormat)
	}
	if len(fields) < 5 {
		return d, errMalformed
	}
	var badVersion, badDigest error
	d.kind = fields[0]
	d.version, badVersion = strconv.ParseUint(fields[3], 10, 64)
	d.digest, badDigest = strconv.ParseUint(fields[4], 16, 64)
	if badKey := d.network.UnmarshalText([]byte(fields[2])); badKey != nil || badVersion != nil || badDigest != nil {
		return d, errMalformed
	}
	if d.facts, err = splitFacts(lines); err != nil || d.kind != wholeKind {
		return d, err
	}
	if d.facts.digest() != d.digest {
		// Each line that is left would still have a good signature.
		return d, errors.New("not a signed network map: it has been cut short or edited")
	}
	d.text = text
	return d, nil
}

// ParseSelfSigned reads a map of whichever network signed it. It is for a map that an operator
// supplies, never for one from a link.
func ParseSelfSigned(signed string) (*Map, error) {
	if trim(signed) == "" {
		return nil, errors.New("not a signed network map: it is empty")
	}
	if !utf8.ValidString(signed) {
		return nil, errors.New("not a signed network map: it has not been saved as UTF-8")
	}
	d, err := splitDocument(signed)
	if err != nil {
		return nil, err
	}
	return Parse(signed, d.network)
}

// Parse reads a whole map, of any format, that must belong to the given network.
func Parse(signed string, network identity.Key) (*Map, error) {
	d, err := splitDocument(signed)
	if err != nil {
		return nil, err
	}
	if d.kind != wholeKind {
		return nil, errors.New("not a signed network map: it is only a part of one")
	}
	return None(network).merge(d)
}
