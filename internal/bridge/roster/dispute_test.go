package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// disputedFeeds have a time that may be 100 s ahead.
type disputedFeeds struct{ *rig }

func (disputedFeeds) NetworkMs(now time.Duration) int64  { return now.Milliseconds() + 100_000 }
func (disputedFeeds) EarliestMs(now time.Duration) int64 { return now.Milliseconds() }

func TestAGrantInDisputeIsNeitherServedNorDenied(t *testing.T) {
	for name, c := range map[string]struct {
		grants   []*access.Grant
		sentAway bool
	}{
		"between the times":    {[]*access.Grant{grant("club", 50)}, true},
		"about to be":          {[]*access.Grant{grant("club", 103)}, true},
		"beside a current one": {[]*access.Grant{grant("club", 50), grant("lobby", 1000)}, true},
		"renewed":              {[]*access.Grant{grant("club", 50), grant("club", 1000)}, false},
		"current by both":      {[]*access.Grant{grant("club", 1000)}, false},
	} {
		r := newBanRig()
		var rights access.Rights
		for _, g := range c.grants {
			rights, _ = rights.With(g, 0)
		}
		arrive := func(link wire.LinkID) {
			r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link)}, Rights: rights}, true)
			r.join(link, "club")
		}
		arrive(1)
		r.Feeds = disputedFeeds{r.rig}
		arrive(2)
		r.wait(4 * time.Second)
		for link := range wire.LinkID(2) {
			if goodbye, closed := r.closed[link+1]; closed != c.sentAway || closed && goodbye.GetCode() != wire.Code_CODE_UNAVAILABLE {
				t.Errorf("%s: link %d got the goodbye %v", name, link+1, goodbye)
			}
		}
		if len(r.denied) > 0 || (r.Subscribers("club") == 0) != c.sentAway {
			t.Errorf("%s: %v were denied, and %d are served", name, r.denied, r.Subscribers("club"))
		}
	}
}

func TestAGrantThatHasEndedByBothTimesIsDenied(t *testing.T) {
	r := newBanRig()
	rights, _ := access.Rights{}.With(grant("club", 1), 0)
	r.wait(2 * time.Second)
	r.Feeds = disputedFeeds{r.rig}
	r.Admit(r.now, 1, Arrival{Rights: rights}, true)
	if r.wait(3 * time.Second); r.closed[1].GetCode() != wire.Code_CODE_DENIED {
		t.Errorf("it got the goodbye %v", r.closed[1])
	}
}
