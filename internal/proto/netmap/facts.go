package netmap

import (
	"bufio"
	"crypto/sha256"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

// coverSubject is that of the fact which ends every change. It has the hash of all the other facts that its signer held,
// so one signature vouches for a whole map, unless two changes have crossed since.
const coverSubject = "whole"

// facts are sorted by compareFacts.
type facts []*fact

func splitFacts(text string) (facts, error) {
	most := min(strings.Count(text, "\n")+1, len(text)/signatureChars)
	all, room := make(facts, 0, most), make([]fact, 0, most)
	for line := range strings.Lines(text) {
		if line = trim(line); line == "" {
			continue
		}
		f, err := splitFact(line)
		if err != nil {
			return nil, err
		}
		room = append(room, f)
		all = append(all, &room[len(room)-1])
	}
	return all.with(nil), nil
}

func (all facts) with(more facts) facts {
	both := slices.Concat(all, more)
	slices.SortFunc(both, compareFacts)
	return slices.CompactFunc(both, func(a, b *fact) bool { return compareFacts(a, b) == 0 })
}

func (all facts) without(unwanted func(*fact) bool) facts {
	return slices.DeleteFunc(slices.Clone(all), unwanted)
}

func (all facts) on(subject string) facts {
	first, _ := slices.BinarySearchFunc(all, subject, func(f *fact, subject string) int { return strings.Compare(f.subject, subject) })
	return all[first:].leading(subject)
}

// leading returns the first facts, for as long as they are on a subject.
func (all facts) leading(subject string) facts {
	end := 0
	for end < len(all) && all[end].subject == subject {
		end++
	}
	return all[:end]
}

func (all facts) has(f *fact) bool {
	_, found := slices.BinarySearchFunc(all, f, compareFacts)
	return found
}

func (all facts) beat(f *fact) bool {
	return slices.ContainsFunc(all.on(f.subject), func(own *fact) bool { return own.beats(f) })
}

// merge returns what stands of both sets, and whether that is news. The offered facts need not have been verified,
// and none has any effect before it is.
func (all facts) merge(offered facts, network identity.Key) (_ facts, changed bool, _ error) {
	fresh := all.on(sweepSubject).with(offered.without(all.has)).swept().without(func(f *fact) bool { return all.has(f) || all.beat(f) })
	if len(fresh) == 0 {
		return all, false, nil
	}
	both := all.without(fresh.without(isLegacy).beat).with(fresh).swept()
	for _, f := range both.needingProof(fresh) {
		if err := f.verify(network); err != nil {
			return nil, false, err
		}
	}
	if err := fresh.decodeLegacy(); err != nil {
		return nil, false, err
	}
	both = both.unbeaten()
	return both, !slices.Equal(both, all), nil
}

// unbeaten needs no search, since the facts on one subject stand together.
func (all facts) unbeaten() facts {
	standing := make(facts, 0, len(all))
	for rest := all; len(rest) > 0; {
		rivals := rest.leading(rest[0].subject)
		for _, f := range rivals {
			if !rivals.beat(f) {
				standing = append(standing, f)
			}
		}
		rest = rest[len(rivals):]
	}
	return standing
}

// needingProof returns the facts whose signatures would vouch for the fresh ones.
func (all facts) needingProof(fresh facts) facts {
	if all.covered() {
		return all.on(coverSubject)
	}
	return fresh
}

func (all facts) covered() bool {
	cover := all.on(coverSubject)
	return len(cover) == 1 && cover[0].value == all.coverValue()
}

func (all facts) coverValue() string {
	sum := all.without(func(f *fact) bool { return f.subject == coverSubject }).hash()
	return strconv.Quote(signatureEncoding.EncodeToString(sum[:]))
}

func (all facts) hash() (sum [sha256.Size]byte) {
	hash := sha256.New()
	buffered := bufio.NewWriter(hash)
	all.writeTo(buffered)
	_ = buffered.Flush() // A hash takes all.
	return [sha256.Size]byte(hash.Sum(sum[:0]))
}

// writeTo puts a line break before each fact. The writer must be one that cannot fail.
func (all facts) writeTo(w io.StringWriter) {
	for _, f := range all {
		_, _ = w.WriteString("\n")
		_, _ = w.WriteString(f.line)
	}
}

// size is what writeTo writes.
func (all facts) size() (bytes int) {
	for _, f := range all {
		bytes += 1 + len(f.line)
	}
	return bytes
}

func (all facts) version() (highest uint64) {
	for _, f := range all {
		highest = max(highest, f.serial)
	}
	return highest
}
