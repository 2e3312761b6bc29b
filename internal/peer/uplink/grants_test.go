package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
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
