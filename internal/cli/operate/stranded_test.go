package operate

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestTheRivalThatLosesItsSeatIsTheOneWithTheMostPosts(t *testing.T) {
	var survey Survey
	for name, index := range map[string]uint64{"behind": 5, "ahead": 9, "level": 8, "chosen": 3} {
		survey = append(survey, Report{Name: name, Status: &bridge.Status{Copies: map[uint32]replica.Copy{0: {Epoch: 1, Term: 2, Index: index}}}})
	}
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [3]string{"behind", "ahead", "level"}, Contested: true}}}
	if survey.seatChosenSide(m, 0, []string{"chosen"}); m.Shards[0].Seats != [3]string{"behind", "chosen", "level"} {
		t.Errorf("the seats are %q", m.Shards[0].Seats)
	}
}

func statusWith(state stranded.State) *bridge.Status {
	return &bridge.Status{Stranded: map[uint32]stranded.State{0: state}}
}

func TestABridgeIsNotRetiredWhileItMayHaveStrandedPosts(t *testing.T) {
	old := netmap.Bridge{Name: "old", Key: identity.Key{1}}
	m := &netmap.Map{Bridges: []netmap.Bridge{old}, Shards: []netmap.Shard{{Epoch: 2}}}
	retired, ended := &netmap.Map{Shards: m.Shards}, map[uint32]replica.Copy{0: {Term: 2, Index: 9}}
	for name, c := range map[string]struct {
		status  *bridge.Status
		draft   *netmap.Map
		refused bool
	}{
		"with a due post":                   {statusWith(stranded.State{Due: 1}), retired, true},
		"with an ended epoch to sift":       {statusWith(stranded.State{Unsifted: true, UnsiftedEnded: true}), retired, true},
		"too old to sift":                   {&bridge.Status{Copies: ended}, retired, true},
		"with only this epoch to sift":      {statusWith(stranded.State{Unsifted: true}), retired, false},
		"with a doubtful post":              {statusWith(stranded.State{Doubtful: 1}), retired, false},
		"with a sifted copy":                {&bridge.Status{Copies: ended, Stranded: map[uint32]stranded.State{}}, retired, false},
		"too old to sift, and with no copy": {&bridge.Status{Copies: map[uint32]replica.Copy{}}, retired, false},
		"stopped":                           {nil, retired, false},
		"in another change":                 {statusWith(stranded.State{Due: 1}), m, false},
	} {
		if err := (Survey{{Name: old.Name, Status: c.status}}).checkNoneStranded(m, c.draft); (err != nil) != c.refused {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestRetiringABridgeSaysWhatItsFolderMayHave(t *testing.T) {
	for name, c := range map[string]struct {
		status *bridge.Status
		epoch  uint32
		want   string
	}{
		"silent after a force": {nil, 1, "may have posts that a force has stranded"},
		"with a doubtful post": {statusWith(stranded.State{Doubtful: 1}), 0, "has doubtful posts"},
		"silent, never forced": {nil, 0, "may still have messages"},
		"sifted":               {statusWith(stranded.State{}), 1, "may still have messages"},
	} {
		var last string
		Survey{{Name: "old", Status: c.status}}.adviseOnRetiring(&netmap.Map{Shards: []netmap.Shard{{Epoch: c.epoch}}}, "old", func(line string) { last = line })
		if !strings.Contains(last, c.want) {
			t.Errorf("%s: the advice ends with %q", name, last)
		}
	}
}

func TestAForceNamesEveryBridgeThatHasOrMayHaveStrandedPosts(t *testing.T) {
	m := &netmap.Map{Bridges: []netmap.Bridge{{Name: "clean"}, {Name: "keeper"}, {Name: "slow"}, {Name: "silent"}}}
	survey := Survey{
		{Name: "clean", Status: statusWith(stranded.State{})},
		{Name: "keeper", Status: statusWith(stranded.State{Due: 1699, Doubtful: 1})},
		{Name: "slow", Status: statusWith(stranded.State{Unsifted: true})},
	}
	want := []string{"keeper has 1699 stranded posts", "keeper has 1 doubtful post", "slow has yet to compare", "silent has not said"}
	if got := survey.countStranded(m, 0); !slices.EqualFunc(got, want, strings.HasPrefix) {
		t.Errorf("the force ends with %q", got)
	}
}

func TestTheBridgesListsMergeIntoOneByFirstID(t *testing.T) {
	texts := map[digest]string{}
	recordAt := func(stamp chain.Stamp, key, text string) chain.Record {
		return chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stamp, 0, 0, 1), User: "ada", Key: key, Payload: []byte(text)})
	}
	missing := func(record chain.Record) StrandedPost {
		post, err := parseStranded(&wire.Stranded{Channel: "club", Record: record})
		check(t, err)
		post.Verdict, texts[post.payload] = wire.Recovered_VERDICT_MISSING, string(record.Payload())
		return post
	}
	strandedAt := func(stamp chain.Stamp, key, text string) StrandedPost { return missing(recordAt(stamp, key, text)) }
	doubtful := func(post StrandedPost) StrandedPost { post.Doubtful = true; return post }
	settled, twiceStranded := strandedAt(1, "settled", "settled"), missing(recordAt(2, "twice", "stranded twice").Displace(chain.NewID(99, 0, 1, 1)))
	settled.Verdict = wire.Recovered_VERDICT_SETTLED
	posts := distinct([]StrandedPost{
		strandedAt(9, "last", "last"), strandedAt(5, "k", "acknowledged"), doubtful(strandedAt(3, "k", "its key's rival")), settled,
		strandedAt(9, "last", "last"), doubtful(strandedAt(4, "k", "acknowledged")), doubtful(strandedAt(7, "unsure", "unsure")), twiceStranded,
	})
	var got []string
	for _, post := range posts {
		got = append(got, fmt.Sprint(texts[post.payload], ": ", post.Returns(nil), post.Returns([]string{"ada"})))
	}
	want := []string{"stranded twice: true true", "its key's rival: false false", "acknowledged: true true", "unsure: false true", "last: true true"}
	if !slices.Equal(got, want) {
		t.Errorf("the list is %q", got)
	}
}

func TestAnUnsiftedCopyIsOnlyAWarningWhileABridgeIsTooOldToAnswer(t *testing.T) {
	waiting := Report{Name: "new", Status: statusWith(stranded.State{Unsifted: true, UnsiftedEnded: true})}
	for _, other := range []*bridge.Status{{}, statusWith(stranded.State{})} {
		survey, upgraded := Survey{waiting, {Name: "other", Status: other}}, other.Stranded != nil
		warns := slices.ContainsFunc(survey.Warnings(new(netmap.Map)), func(warning string) bool { return strings.Contains(warning, "upgraded") })
		if fails := len(survey.Stranded()) > 0; fails != upgraded || survey.Sifting() != upgraded || warns == upgraded {
			t.Errorf("upgraded: %v; the check fails: %v; it warns: %v", upgraded, fails, warns)
		}
	}
}

func TestAListedPostHoldsOnToNoneOfItsFrame(t *testing.T) {
	record := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 1), User: "ada", Key: "k", Payload: make([]byte, 100<<10)})
	frame, err := (&wire.Stranded{Channel: "club", Record: record}).MarshalVT()
	check(t, err)
	listed, held := new(wire.Stranded), weak.Make(&frame[0])
	check(t, listed.UnmarshalVTUnsafe(frame))
	post, err := parseStranded(listed)
	check(t, err)
	if runtime.GC(); held.Value() != nil {
		t.Error("a recovery would hold every post's text")
	}
	runtime.KeepAlive(post)
}
