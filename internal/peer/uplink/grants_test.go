package uplink

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A grant that bridges take and the peer cannot read would let it call a saved send denied.
func TestAGrantWithSpaceAroundItMayHavePosted(t *testing.T) {
	token, err := access.Issue(identity.Generate(), "ann", access.Grant{Post: access.Scope{Channels: []string{"club"}}}, time.Now(), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	for _, form := range []string{token, token + "\n", token + " ", "\n" + token, " " + token} {
		u := New(Config{})
		if u.SetGrants([]string{form}); !u.MayHavePosted("club") || u.MayHavePosted("square") {
			t.Errorf("%q is misread", form)
		}
	}
}

// keeper keeps the last grants that its latest link was shown, as a bridge does.
type keeper struct {
	dialler
	kept []string
}

func (k *keeper) Send(_ wire.LinkID, message wire.Message) {
	frame := wire.Wrap(message)
	if hello := frame.GetHello(); hello != nil {
		k.kept = slices.Clone(hello.Grants)
	} else if grant := frame.GetGrant(); grant != "" {
		k.kept = append(k.kept[max(len(k.kept)+1-access.MaxGrants, 0):], grant)
	}
}

func TestRenewalsPushNoWantedGrantOffALaterLink(t *testing.T) {
	for breaksAt := range 100 {
		k := &keeper{}
		u := onThreeBridges(k)
		var added []string
		for round := range 200 {
			if round < 60 {
				added = append(added, fmt.Sprint("added ", round))
			}
			wanted := append(slices.Clone(added), fmt.Sprint("renewal ", round))
			u.SetGrants(wanted)
			if round == 0 || round == breaksAt {
				u.hangUp(&u.primary)
				u.dialSeat(0, &u.primary)
			}
			if i := slices.IndexFunc(wanted, func(grant string) bool { return !slices.Contains(k.kept, grant) }); i >= 0 {
				t.Fatalf("with a new link in round %d, %q is gone in round %d", breaksAt, wanted[i], round)
			}
		}
	}
}
