package records

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"hash"
	"math"
	"slices"
)

// A record's sizes and kinds, from RFC 8446, section 5.
const (
	headerBytes = 5
	tagBytes    = 16
	nonceBytes  = 12
	// plainBytes is the most content, and sealedBytes the most that follows a header.
	plainBytes  = 1 << 14
	sealedBytes = plainBytes + 256

	kindAlert     = 21
	kindHandshake = 22
	kindData      = 23
)

var (
	errOtherSuite = errors.New("the cipher suite is not one of TLS 1.3 with AES")
	errKeySpent   = errors.New("the key has no sequence numbers left")
)

// keys protect one direction.
type keys struct {
	aead cipher.AEAD
	// number is the next record's. Each is used once, which is all that keeps nonces apart.
	number    uint64
	iv, nonce [nonceBytes]byte
	suite     uint16
	secret    [sha512.Size384]byte
}

func sizesOf(suite uint16) (digest func() hash.Hash, secretBytes, keyBytes int) {
	switch suite {
	case tls.TLS_AES_128_GCM_SHA256:
		return sha256.New, sha256.Size, 16
	case tls.TLS_AES_256_GCM_SHA384:
		return sha512.New384, sha512.Size384, 32
	}
	return nil, 0, 0
}

// expand is HKDF-Expand-Label with an empty context (section 7.1).
func (k *keys) expand(label string, bytes int) ([]byte, error) {
	digest, secretBytes, _ := sizesOf(k.suite)
	label = "tls13 " + label
	return hkdf.Expand(digest, k.secret[:secretBytes], string([]byte{0, byte(bytes), byte(len(label))})+label+"\x00", bytes)
}

// begin derives the key and the IV from a traffic secret (section 7.3).
func (k *keys) begin(suite uint16, secret []byte) error {
	digest, secretBytes, keyBytes := sizesOf(suite)
	if digest == nil || len(secret) != secretBytes {
		return errOtherSuite
	}
	*k = keys{suite: suite}
	copy(k.secret[:], secret)
	key, keyErr := k.expand("key", keyBytes)
	iv, ivErr := k.expand("iv", nonceBytes)
	block, err := aes.NewCipher(key)
	if err = errors.Join(keyErr, ivErr, err); err != nil {
		return err
	}
	copy(k.iv[:], iv)
	k.aead, err = cipher.NewGCM(block)
	return err
}

// update moves on to the next secret (section 7.2).
func (k *keys) update() error {
	_, secretBytes, _ := sizesOf(k.suite)
	secret, err := k.expand("traffic upd", secretBytes)
	if err != nil {
		return err
	}
	return k.begin(k.suite, secret)
}

// nextNonce uses a number up.
func (k *keys) nextNonce() ([]byte, error) {
	if k.number == math.MaxUint64 {
		return nil, errKeySpent
	}
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.number)
	k.number++
	return k.nonce[:], nil
}

// seal appends a record with up to plainBytes of content.
func (k *keys) seal(to []byte, kind byte, content []byte) ([]byte, error) {
	nonce, err := k.nextNonce()
	if err != nil {
		return to, err
	}
	size := len(content) + 1 + tagBytes
	to = binary.BigEndian.AppendUint16(append(slices.Grow(to, headerBytes+size), kindData, 3, 3), uint16(size))
	header, inner := to[len(to)-headerBytes:], append(append(to[len(to):], content...), kind)
	return to[:len(to)+len(k.aead.Seal(inner[:0], nonce, inner, header))], nil
}

// open decrypts a whole record in its place. What it returns ends with the kind and any padding.
func (k *keys) open(record []byte) ([]byte, error) {
	nonce, err := k.nextNonce()
	if err != nil {
		return nil, err
	}
	sealed := record[headerBytes:]
	return k.aead.Open(sealed[:0], nonce, sealed, record[:headerBytes])
}
