// Package keyfile keeps private keys on disk as PKCS #8 PEM, which OpenSSL and JWT libraries read.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/durable"
	"github.com/shardline/shardline/internal/identity"
)

// Read loads a private key.
func Read(path string) (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := jwt.ParseEdPrivateKeyFromPEM(bytes.TrimLeft(text, "\ufeff \t\r\n"))
	private, ok := parsed.(ed25519.PrivateKey)
	if err != nil || !ok {
		return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM form: want unindented UTF-8 text with "+
			"-----BEGIN PRIVATE KEY-----, as from `shardline key` or `openssl genpkey -algorithm ed25519`", path)
	}
	return private, nil
}

// Write stores a private key durably, readable by its owner alone.
func Write(path string, private ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

// ReadOrCreate loads a private key, first making one if the file does not exist.
func ReadOrCreate(path string) (ed25519.PrivateKey, error) {
	private, err := Read(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return private, err
	}
	private = identity.Generate()
	return private, Write(path, private)
}
