package link

import (
	"crypto/ed25519"
	"slices"

	fast "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/shardline/shardline/internal/proto/identity"
)

// The DER of a certificate that says nothing but its key.
const (
	algorithmDER = "\x30\x05\x06\x03\x2b\x65\x70" // Ed25519
	noNameDER    = "\x30\x00"
	noTimeDER    = "\x18\x0f00010101000000Z"
	// beforeKey has version 3, serial number 1, the issuer, the validity and the subject.
	beforeKey = "\x30\x63\xa0\x03\x02\x01\x02\x02\x01\x01" + algorithmDER + noNameDER + "\x30\x22" + noTimeDER + noTimeDER + noNameDER +
		"\x30\x2a" + algorithmDER + "\x03\x21\x00"
)

// selfSigned returns the bytes that x509.CreateCertificate would, in an eighth of the time. A peer needs them before its first dial.
func selfSigned(key ed25519.PrivateKey) []byte {
	signed := append([]byte(beforeKey), identity.Of(key).Public()...)
	return slices.Concat([]byte("\x30\x81\xaf"), signed, []byte(algorithmDER+"\x03\x41\x00"), fast.Sign(fast.PrivateKey(key), signed))
}
