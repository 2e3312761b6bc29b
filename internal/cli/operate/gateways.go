package operate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/gateway"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// credentialName is one that can name a file.
var credentialName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CredentialFile is where the folder keeps a credential's key.
func (n *Network) CredentialFile(name string) string {
	return filepath.Join(n.Dir, "gateways", name+".pem")
}

// AddGateways lists a credential, or changes the URL of the one with that name if web is set.
func (n *Network) AddGateways(ctx context.Context, name string, web *string, say func(string)) (isNew bool, err error) {
	if !credentialName.MatchString(name) {
		return false, fmt.Errorf("%.80q is no name for a credential: want up to 64 letters, digits, dots, dashes and underscores, with a letter or digit first", name)
	}
	if web != nil {
		err = CheckWebURL("--web", *web)
	}
	if _, noKey := n.networkKey(); err != nil || noKey != nil {
		return false, errors.Join(err, noKey)
	}
	err = n.Change(ctx, func(draft *netmap.Map) (err error) {
		i := slices.IndexFunc(draft.Credentials, func(c netmap.Credential) bool { return c.Name == name })
		if isNew = i < 0; isNew {
			i, err = len(draft.Credentials), n.Enrol(name)(draft)
		}
		if err == nil && web != nil {
			draft.Credentials[i].Web = *web
		}
		return err
	}, say)
	return isNew, err
}

// Enrol lists the key in a credential's file. It first makes a new one if there is none, or that one has been revoked.
func (n *Network) Enrol(name string) Edit {
	return func(draft *netmap.Map) error {
		path := n.CredentialFile(name)
		if old, err := keyfile.Read(path); err == nil && n.Map.HasRevoked(identity.Of(old)) {
			if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		key, err := keyfile.ReadOrCreate(path)
		if err != nil {
			return err
		}
		if listed := draft.Credential(identity.Of(key)); listed != nil {
			return fmt.Errorf("%s has the key of the credential %q", path, listed.Name)
		}
		draft.Credentials = append(draft.Credentials, netmap.Credential{Name: name, Key: identity.Of(key)})
		return nil
	}
}

// RevokeGateways takes every credential with a name out of the map.
func (n *Network) RevokeGateways(ctx context.Context, name string, say func(string)) error {
	return n.Change(ctx, func(draft *netmap.Map) error {
		listed := len(draft.Credentials)
		draft.Credentials = slices.DeleteFunc(draft.Credentials, func(c netmap.Credential) bool { return c.Name == name })
		if len(draft.Credentials) == listed && !n.hasRevoked(name) {
			return fmt.Errorf("the map has no credential named %.80q: see `shardline network show`", name)
		}
		return nil
	}, say)
}

// hasRevoked lets a command that reached too few bridges be repeated.
func (n *Network) hasRevoked(name string) bool {
	if !credentialName.MatchString(name) {
		return false
	}
	key, err := keyfile.Read(n.CredentialFile(name))
	return err == nil && n.Map.HasRevoked(identity.Of(key))
}

// GatewayReport is what one gateway says of itself, or why it says nothing.
type GatewayReport struct {
	Name   string          `json:"name"`
	Error  string          `json:"error,omitempty"`
	Status *gateway.Status `json:"status,omitempty"`
}

// SurveyGateways asks each gateway that a bridge has heard of how it is, and about a channel or a user if one is named.
func (n *Network) SurveyGateways(ctx context.Context, bridges Survey, channel, user string) (reports []GatewayReport, err error) {
	v := visit{channel: channel, user: user, own: n.Map}
	if v.guest, err = n.newGuest(access.Grant{Operator: true}, guestLifetime); err != nil {
		return nil, err
	}
	heard := bridges.gateways(n.Map)
	reports = make([]GatewayReport, len(heard))
	var visits sync.WaitGroup
	for i, name := range slices.Sorted(maps.Keys(heard)) {
		visits.Go(func() {
			reports[i].Name = name
			if err := v.askGateway(ctx, heard[name], &reports[i]); err != nil {
				reports[i].Error, reports[i].Status = err.Error(), nil
			}
		})
	}
	visits.Wait()
	return reports, context.Cause(ctx)
}

// gateways leaves out those of revoked credentials, those that have drained, and earlier runs at the same address.
func (s Survey) gateways(m *netmap.Map) map[string]bridge.GatewayStatus {
	latest := map[string]bridge.GatewayStatus{}
	for _, report := range s {
		if report.Status == nil {
			continue
		}
		for _, heard := range report.Status.Gateways {
			if other, known := latest[heard.Address]; !known || heard.SilentMs < other.SilentMs {
				latest[heard.Address] = heard
			}
		}
	}
	byName := map[string]bridge.GatewayStatus{}
	for _, heard := range latest {
		if _, listed := m.ServerKey(heard.Credential); listed && !heard.Left {
			byName[heard.Name] = heard
		}
	}
	return byName
}

func (v visit) askGateway(ctx context.Context, heard bridge.GatewayStatus, report *GatewayReport) error {
	key, _ := v.own.ServerKey(heard.Credential)
	answer, err := v.inspect(ctx, netmap.Bridge{Address: heard.Address, Key: key}, new(Report))
	if err != nil {
		return err
	}
	return json.Unmarshal(answer, &report.Status)
}
