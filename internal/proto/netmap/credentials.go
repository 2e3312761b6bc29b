package netmap

import (
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Credential is the key that any number of gateways share. The map does not list the gateways themselves.
type Credential struct {
	Name string       `json:"name"`
	Key  identity.Key `json:"key"`
	// Web is the ws:// or wss:// URL that leads to any of them, if there is one.
	Web string `json:"web,omitempty"`
}

// credentialListing is the value of a credential's fact.
type credentialListing struct {
	Name string `json:"name"`
	Web  string `json:"web,omitempty"`
}

// Credential returns the one with a key, or nil.
func (m *Map) Credential(key identity.Key) *Credential {
	for i := range m.Credentials {
		if m.Credentials[i].Key == key {
			return &m.Credentials[i]
		}
	}
	return nil
}

// HasRevoked reports whether a key was once a credential's.
func (m *Map) HasRevoked(key identity.Key) bool {
	return m.Credential(key) == nil && len(m.facts().on(subjectOf(gatewayKind, key))) > 0
}

// Serves reports whether a key is a bridge's or a credential's.
func (m *Map) Serves(key identity.Key) bool { return m.WithKey(key) != nil || m.Credential(key) != nil }

// ServerKey returns the key of the bridge, or else the credential, that a seal or a token names.
func (m *Map) ServerKey(signer uint32) (key identity.Key, listed bool) {
	if bridge := m.WithSigner(signer); bridge != nil {
		return bridge.Key, true
	}
	for _, credential := range m.Credentials {
		if credential.Key.Signer() == signer {
			return credential.Key, true
		}
	}
	return key, false
}

func (b *builder) takeCredential(keyText string, c claim) error {
	var key identity.Key
	var listed credentialListing
	if err := errors.Join(key.UnmarshalText([]byte(keyText)), c.decode(&listed)); err != nil {
		return err
	}
	b.Credentials = append(b.Credentials, Credential{Name: listed.Name, Key: key, Web: listed.Web})
	return nil
}

// checkCredentials is for drafts. Two changes that cross can give one name to two.
func (m *Map) checkCredentials() error {
	for _, credential := range m.Credentials {
		if err := chain.CheckName("credential name", credential.Name); err != nil {
			return err
		}
		if first, _ := m.ServerKey(credential.Key.Signer()); first != credential.Key || m.WithKey(first) != nil {
			return fmt.Errorf("the key of the credential %q begins like another in the map: make a new one", credential.Name)
		}
	}
	return nil
}
