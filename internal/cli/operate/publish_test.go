package operate

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestPublishHearsFromBridgesWhoseOldMapLacksTheFoldersIssuer(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	running.Issuer = identity.Generate()
	n := folderOf(t, running, setIssuers(identity.Of(running.Issuer)))
	survey, err := n.Publish(t.Context(), func(string) {})
	check(t, err)
	for _, listed := range n.Map.Bridges {
		if absent := survey.Absent(n.Map, listed.Name); absent != "" {
			t.Error(absent)
		}
	}
}

func TestAVacatedBridgeAndOneHolderAreTooFewForAChange(t *testing.T) {
	t.Parallel()
	n := folderOf(t, testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}))
	draft, err := n.Preview(setIssuers(n.Map.Issuers[0], identity.Of(identity.Generate())))
	check(t, err)
	for down, refused := range []bool{false, true, true} {
		survey, err := n.Survey(t.Context(), "")
		check(t, err)
		survey[down].Status = nil
		check(t, n.checkChange(t.Context(), survey, draft, nil))
		for _, report := range survey {
			if seat := report.Seat(0); seat != nil {
				seat.Holders[0] = ""
			}
		}
		if err := n.checkChange(t.Context(), survey, draft, nil); (err != nil) != refused || refused && !strings.Contains(err.Error(), "hold a seat") {
			t.Errorf("with bridge-0 vacated and bridge-%d down, the change gave %v", down, err)
		}
	}
}
