// Package keyfile reads secrets from disk: tokens, and private keys. It keeps those as PKCS #8 PEM,
// which OpenSSL and JWT libraries read.
package keyfile

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/proto/identity"
)

const maxKeyBytes = 64 << 10

// Read loads a private key.
func Read(path string) (ed25519.PrivateKey, error) {
	text, err := ReadText(path, maxKeyBytes)
	if err != nil {
		return nil, err
	}
	parsed, err := jwt.ParseEdPrivateKeyFromPEM([]byte(text))
	private, ok := parsed.(ed25519.PrivateKey)
	if err != nil || !ok {
		return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM form: want unindented UTF-8 text with "+
			"-----BEGIN PRIVATE KEY-----, as from `shardline key` or `openssl genpkey -algorithm ed25519`", path)
	}
	return private, nil
}

// ReadOrCreate loads a private key, first making one that only its owner can read if the file does
// not exist. It never replaces a key, also when several processes call it at once.
func ReadOrCreate(path string) (ed25519.PrivateKey, error) {
	if private, err := Read(path); !errors.Is(err, fs.ErrNotExist) {
		return private, err
	}
	if err := Create(path, identity.Generate()); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return Read(path)
}

// Create stores a private key that only its owner can read, unless the file exists.
func Create(path string, private ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err == nil {
		err = durable.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
	}
	if err != nil {
		return fmt.Errorf("making %s: %w", path, err)
	}
	return nil
}
