package netcli

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
)

// issue returns a certificate that is valid between two days from now, and its key.
func issue(t *testing.T, firstDay, lastDay int, signedBy ...string) (text, keyText string) {
	key := identity.Generate()
	template := &x509.Certificate{NotBefore: time.Now().AddDate(0, 0, firstDay), NotAfter: time.Now().AddDate(0, 0, lastDay)}
	signer := &x509.Certificate{}
	signer.Subject.Organization = signedBy
	signed, err := x509.CreateCertificate(rand.Reader, template, signer, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(err, keyErr); err != nil {
		t.Fatal(err)
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
}

func TestCertificatesAreReloadedAsPeopleReplaceThem(t *testing.T) {
	old, oldKey := issue(t, -80, 10)
	fresh, freshKey := issue(t, -1, 90)
	early, earlyKey := issue(t, 1, 90)
	issuer, _ := issue(t, -900, 900)
	intermediate, _ := issue(t, -900, 900, "intermediate")
	retiredRoot, _ := issue(t, -900, -30)
	fromNotepad := func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }
	for _, c := range []struct {
		name, before, chain, key string
		taken                    bool
	}{
		{"clean files", old + issuer, fresh + issuer, freshKey, true},
		{"one file for both", old + issuer, freshKey + fresh + issuer, freshKey + fresh + issuer, true},
		{"files from Notepad", old + issuer, fromNotepad(fresh + issuer), fromNotepad(freshKey), true},
		{"a bundle that still ends in an expired root", old + issuer + retiredRoot, fresh + issuer + retiredRoot, freshKey, true},
		{"a chain that gains an expired issuer", old + issuer, fresh + retiredRoot, freshKey, false},
		{"the certificate before its key", old + issuer, fresh + issuer, oldKey, false},
		{"a chain that is half written", old + issuer, fresh + issuer[:len(issuer)/2], freshKey, false},
		{"a chain that is cut inside a BEGIN line", old + issuer, fresh + issuer[:20], freshKey, false},
		{"a chain that is cut before its intermediate", old + intermediate, fresh, freshKey, false},
		{"a chain that leaves out its root", old + issuer, fresh, freshKey, true},
		{"issuers joined without a line break", old + issuer, fresh + strings.TrimSpace(issuer) + issuer, freshKey, false},
		{"one that begins tomorrow", old + issuer + retiredRoot, early + issuer, earlyKey, false},
	} {
		dir := t.TempDir()
		chainFile, keyFile := filepath.Join(dir, "chain.pem"), filepath.Join(dir, "key.pem")
		write := func(chain, key string) {
			if err := errors.Join(os.WriteFile(chainFile, []byte(chain), 0o600), os.WriteFile(keyFile, []byte(key), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		write(c.before, oldKey)
		files, err := openCertificate(chainFile, keyFile)
		if err != nil {
			t.Fatal(err)
		}
		before := files.served.Load()
		write(c.chain, c.key)
		err = files.reload(slog.New(slog.DiscardHandler))
		if taken := files.served.Load() != before; taken != c.taken || !taken && err == nil {
			t.Errorf("%s: taken is %v, and the error %v", c.name, taken, err)
		}
	}
}

func TestADamagedIssuerDoesNotStopTheStart(t *testing.T) {
	leaf, key := issue(t, -1, 90)
	issuer, _ := issue(t, -900, 900)
	file := filepath.Join(t.TempDir(), "both.pem")
	damaged := strings.Join(slices.Delete(strings.SplitAfter(issuer, "\n"), 2, 3), "")
	if err := os.WriteFile(file, []byte(key+leaf+damaged), 0o600); err != nil {
		t.Fatal(err)
	}
	files, err := openCertificate(file, file)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := files.current(); err == nil {
		t.Error("the damaged chain is served")
	}
}
