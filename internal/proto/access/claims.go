package access

import (
	"errors"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"
)

// lastSecond ends the year 9999. A later date stands for it, and one before 1970 for that.
const lastSecond = 253402300799

// sharedClaims are those of every token that an issuer signs.
type sharedClaims struct {
	jwt.RegisteredClaims
	// These hide the library's fields, which must be strings. Nothing reads them.
	Issuer any `json:"iss,omitempty"`
	ID     any `json:"jti,omitempty"`
}

// claimRules is how a token's JSON is read. Names are compared exactly and may not repeat, as they
// may in encoding/json, where an app's own "Operator" claim would pass for ours.
var claimRules = json.JoinOptions(
	// Broken text is harmless in a claim that is ignored. readText refuses it in the others.
	jsontext.AllowInvalidUTF8(true),
	json.WithUnmarshalers(json.JoinUnmarshalers(json.UnmarshalFunc(readText), json.UnmarshalFunc(readDate), json.UnmarshalFunc(readAudience))),
)

// readText keeps two broken names from becoming the same one, with U+FFFD in it.
func readText(text []byte, into *string) error { return json.Unmarshal(text, into) }

// readDate replaces the JWT library's, which overflows. Like that one, it takes a number in quotes.
func readDate(text []byte, into *jwt.NumericDate) error {
	var seconds float64
	err := json.Unmarshal(text, &seconds, json.StringifyNumbers(text[0] == '"'))
	into.Time = time.Unix(int64(min(max(seconds, 0), lastSecond)), 0)
	return err
}

// readAudience tells an empty list, which names nobody, from an absent claim. The JWT library does not.
func readAudience(text []byte, into *jwt.ClaimStrings) error {
	if text[0] == '[' {
		return json.Unmarshal(text, (*[]string)(into))
	}
	return into.UnmarshalJSON(text)
}

// UnmarshalJSON refuses null as an entry, which would otherwise be read as the prefix of every channel.
func (n *Names) UnmarshalJSON(text []byte) error {
	var entries []*string
	if err := json.Unmarshal(text, &entries); err != nil {
		return err
	}
	*n = nil
	for _, entry := range entries {
		if entry == nil {
			return errors.New("a list of names has a null in it")
		}
		*n = append(*n, *entry)
	}
	return nil
}
