package access_test

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/access"
)

func TestMembersCoversTheChannelsThatNameTheUser(t *testing.T) {
	scope := access.Scope{Members: []string{"dm/"}}
	for c, want := range map[[2]string]bool{
		{"ada", "dm/ada/bob"}: true, {"bob", "dm/ada/bob"}: true, {"ada", "dm/ada"}: true, {"eve", "dm/ada/eve/bob"}: true,
		{"ad", "dm/ada/bob"}: false, {"Ada", "dm/ada/bob"}: false, {"dm", "dm/ada/bob"}: false, {"ada", "club/ada"}: false,
		{"ada/bob", "dm/ada/bob"}: false, {"/", "dm/ada//bob"}: false, {"ada", "x/dm/ada"}: false,
	} {
		if scope.Covers(c[0], c[1]) != want {
			t.Errorf("%q in %q: want %v", c[0], c[1], want)
		}
	}
}
