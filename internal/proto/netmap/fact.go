package netmap

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	// factContext keeps a fact's signature from standing for anything else.
	factContext = "shardline fact\x00"
	// unguarded stands where a guarded fact has its list.
	unguarded = "-"
	// signatureChars is the length of an encoded signature.
	signatureChars = (ed25519.SignatureSize*8 + 5) / 6
)

// Only one spelling of a signature is accepted, or one fact could be passed off as several.
var signatureEncoding = base64.RawURLEncoding.Strict()

// unguardedIDs is shared by nearly all facts, and never changed.
var unguardedIDs = []string{unguarded}

var (
	errMalformed = errors.New("not a signed network map: a line of it is malformed")
	errForged    = errors.New("not a signed network map: its signature is invalid")
)

// fact is one signed line of a map: SUBJECT RANK SERIAL GUARD VALUE SIGNATURE.
//
// Of two facts on one subject, the higher rank wins, and then the higher serial. That trusts the operators' clocks, and
// lets a folder override a change that it has never heard of. So where that could delete messages or let a stranger in,
// facts are guarded: each lists those that it replaces, and two that do not know of each other both stay.
type fact struct {
	line    string
	subject string
	rank    uint64
	serial  uint64
	// guard is unguarded, or the ids with commas between. It has every ancestor, so that the order of arrival does not matter.
	guard     string
	value     string
	signature string
	// legacy is set, once it has been verified, if the line is a whole map of an earlier format.
	legacy *legacyMap
}

func signFact(subject string, said statement, serial uint64, guard string, network ed25519.PrivateKey) fact {
	body := fmt.Sprint(subject, " ", said.rank, " ", serial, " ", guard, " ", said.value)
	signature := signatureEncoding.EncodeToString(ed25519.Sign(network, []byte(factContext+body)))
	return fact{line: body + " " + signature, subject: subject, rank: said.rank, serial: serial, guard: guard, value: said.value, signature: signature}
}

// splitFact decodes no value, since anyone can send one that is costly to decode.
func splitFact(line string) (fact, error) {
	cut := max(len(line)-signatureChars, 0) - 1
	f := fact{line: line, signature: line[cut+1:]}
	if cut < 0 || line[cut] != ' ' && line[cut] != '.' || strings.Contains(f.signature, " ") || strings.Contains(f.signature, ".") {
		return f, errMalformed
	}
	// An earlier format's token has no space, and every fact has. So neither's signature can stand for the other's.
	if !strings.Contains(line, " ") {
		return f, nil
	}
	var fields [4]string
	f.value = line[:cut]
	for i := range fields {
		var found bool
		if fields[i], f.value, found = strings.Cut(f.value, " "); !found {
			return f, errMalformed
		}
	}
	if line[cut] != ' ' || fields[0] == legacySubject {
		return f, errMalformed
	}
	var badRank, badSerial error
	f.subject, f.guard = fields[0], fields[3]
	f.rank, badRank = strconv.ParseUint(fields[1], 10, 64)
	f.serial, badSerial = strconv.ParseUint(fields[2], 10, 64)
	if badRank != nil || badSerial != nil {
		return f, errMalformed
	}
	return f, nil
}

func (f *fact) verify(network identity.Key) error {
	signature, err := signatureEncoding.DecodeString(f.signature)
	var context []byte
	if f.subject != legacySubject {
		context = []byte(factContext)
	}
	body := f.line[:len(f.line)-len(f.signature)-1]
	if err != nil || !network.Verify(append(context, body...), signature) {
		return errForged
	}
	return nil
}

// ids returns a guarded fact's own ID, and then those of the facts that it replaces.
func (f *fact) ids() []string {
	if f.guard == unguarded {
		return unguardedIDs
	}
	return strings.Split(f.guard, ",")
}

// replaces allocates nothing, since the fact may be a stranger's, with a million IDs.
func (f *fact) replaces(id string) bool {
	_, ancestors, hasSome := strings.Cut(f.guard, ",")
	for ancestor := range strings.SplitSeq(ancestors, ",") {
		if ancestor == id {
			return hasSome
		}
	}
	return false
}

// beats reports whether f makes another fact on its subject void.
func (f *fact) beats(other *fact) bool {
	switch {
	case f.subject == legacySubject:
		return other.legacy != nil && f.legacy.replaces(other.legacy)
	case f.guard != unguarded:
		id, _, _ := strings.Cut(other.guard, ",")
		return f.replaces(id)
	}
	return cmp.Or(cmp.Compare(f.rank, other.rank), cmp.Compare(f.serial, other.serial), cmp.Compare(f.signature, other.signature)) > 0
}

func compareFacts(a, b *fact) int {
	if order := strings.Compare(a.subject, b.subject); order != 0 {
		return order
	}
	return strings.Compare(a.signature, b.signature)
}
