package access

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/wire"
)

func rightsOf(grants ...Grant) (rights Rights) {
	for _, grant := range grants {
		rights, _ = rights.With(&grant, 0)
	}
	return rights
}

func lasting(grant Grant, issued, expires int64) Grant {
	grant.Subject, grant.IssuedAt, grant.ExpiresAt = "backend", jwt.NewNumericDate(time.Unix(issued, 0)), jwt.NewNumericDate(time.Unix(expires, 0))
	return grant
}

// The shard turns a send away by that time, if its bridge was paused with its clocks.
func TestAnAgentsWarrantSaysWhenItsRightEnds(t *testing.T) {
	agent, readmitting := Grant{Post: Everything(), ActFor: true}, Grant{Post: Everything(), ActFor: true, Readmit: Names{"eve"}}
	rights := rightsOf(lasting(agent, 1, 50), lasting(readmitting, 3, 20), lasting(Grant{Post: Everything()}, 4, 90))
	for user, c := range map[string]struct {
		bans    []*wire.Ban
		untilMs int64
	}{"ada": {nil, 50_000}, "eve": {[]*wire.Ban{{User: "eve", ThroughMs: 2000}}, 20_000}} {
		if warrant, problem := rights.WarrantAs(user, c.bans, "club", 5000); warrant.GetUntilMs() != c.untilMs {
			t.Errorf("for %s the warrant is {%v}, %v", user, warrant, problem)
		}
	}
}

func TestADenialNamesABanUnderAPrefix(t *testing.T) {
	ban := &wire.Ban{Channel: "club/", Prefix: true, ThroughMs: 2000}
	rights, _ := rightsOf(lasting(Grant{Read: Everything(), Post: Everything(), Moderate: Everything(), ActFor: true}, 1, 50)).Under([]*wire.Ban{ban})
	_, asUser := rights.WarrantAs("ada", nil, "club/chess", 5000)
	for what, denial := range map[string]*wire.Problem{
		"read": rights.CheckRead("club/chess", 5000), "post": rights.CheckPost("club/chess", 5000), "post as a user": asUser,
	} {
		if denial.GetBan() != ban {
			t.Errorf("the denial of a %s is {%v}", what, denial)
		}
	}
}

func TestAFinalBanOfOneChannelDoesNotConfirmAPendingBanUnderItsName(t *testing.T) {
	rights := rightsOf(lasting(Grant{Read: Everything()}, 1, 50))
	pending := &wire.Ban{Channel: "club", Prefix: true, ThroughMs: 2000, Issuer: []byte{1}}
	for _, underPrefix := range []bool{false, true} {
		final := &wire.Ban{Channel: "club", Prefix: underPrefix, ThroughMs: 2000}
		if loses := rights.LosesToPending([]*wire.Ban{final, pending}); loses == underPrefix {
			t.Errorf("beside {%v}, the pending ban takes something: %v", final, loses)
		}
	}
}
