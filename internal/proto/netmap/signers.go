package netmap

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

// Signers is a set of bridges: their signers in hexadecimal, with spaces between. It is text so that shards can be compared.
type Signers string

func signerText(bridge identity.Key) string { return fmt.Sprintf("%08x", bridge.Signer()) }

func (s Signers) has(bridge identity.Key) bool {
	return s != "" && strings.Contains(string(s), signerText(bridge))
}

func (s *Signers) set(bridge identity.Key, member bool) {
	all := slices.DeleteFunc(strings.Fields(string(*s)), func(text string) bool { return text == signerText(bridge) })
	if member {
		all = append(all, signerText(bridge))
	}
	*s = Signers(strings.Join(all, " "))
}

// Remove takes a bridge out of the set.
func (s *Signers) Remove(bridge identity.Key) { s.set(bridge, false) }
