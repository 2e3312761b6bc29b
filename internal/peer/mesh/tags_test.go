package mesh

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/tags"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestOnlyThePresentPrimarysTagReplacesASignature(t *testing.T) {
	key := tags.Key{1}
	offer := wire.Wrap(&wire.Introduce{Channel: "club", Ticket: &wire.Ticket{}, TagKey: key[:]})
	fromBridge := func(r *rig) { r.FromBridge(0, offer) }
	runOf := func(text string) chain.Run {
		run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 1), Payload: []byte(text)}))
		if err != nil {
			t.Fatal(err)
		}
		return run
	}
	for name, c := range map[string]struct {
		prepare func(*rig)
		key     tags.Key
		text    string
		taken   bool
	}{
		"the primary's tag":       {fromBridge, key, "true", true},
		"a changed message":       {fromBridge, key, "false", false},
		"another peer's key":      {fromBridge, tags.Key{2}, "true", false},
		"no key yet":              {func(*rig) {}, tags.Key{}, "true", false},
		"a key from the parent":   {func(r *rig) { r.FromNeighbour(0, parent, offer) }, key, "true", false},
		"a former primary's tags": {func(r *rig) { fromBridge(r); r.SetBridge(0, nextBridge, 0) }, key, "true", false},
	} {
		r, seal := newRig(), &wire.Seal{}
		r.Checker = access.NewChecker()
		c.prepare(r)
		frame, digest := runOf(c.text).Frame("club", seal), tags.DigestOf("club", runOf("true"), seal)
		frame.Tags = tags.List{}.Open(tags.Name{}, &c.key, &digest)
		r.FromNeighbour(0, parent, wire.Wrap(frame))
		if (r.Counters.FromPeers == 1) != c.taken || (r.Counters.Rejected == 1) == c.taken {
			t.Errorf("%s: it counted %+v", name, r.Counters)
		}
	}
}
