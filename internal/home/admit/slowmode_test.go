package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAnEasedSlowModeCountsFromTheLastPost(t *testing.T) {
	r := newRig(nil)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "club", SlowSeconds: 3600}})
	r.post("ada", "club", 10, false)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "club", SlowSeconds: 60}})
	if r.clock = 50 * time.Second; r.post("ada", "club", 10, false).Problem.Retry() != 10*time.Second {
		t.Error("the wait has begun again")
	}
}

func TestALongPastIsReadBetweenOtherWork(t *testing.T) {
	const pages = 3 * recallPages
	r := newRig(nil)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "club", SlowSeconds: 60}})
	present, _ := chain.StampsIn(20_000)
	r.rates.past = past{hasPosts: true, groupTime: func() chain.Stamp { return present }}
	r.rates.past.archive = func(_ string, after uint64, _ chain.Stamp) (chain.Run, error) {
		var records []byte
		if after < pages {
			records = chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(0, 0, 0, after+1), User: fmt.Sprint(after + 1), Key: "k"})
		}
		return chain.NewRun(after, chain.Hash{}, records)
	}
	if o := r.post("ada", "club", 10, false); o.Problem.Retry() != recallHint {
		t.Fatalf("a post got %v before the past was read", o)
	}
	for more := true; more; {
		more = r.ReadOn(r.clock)
	}
	if o := r.post(fmt.Sprint(pages), "club", 10, false); o.Problem.Retry() != 40*time.Second || !r.post("ada", "club", 10, false).saved() {
		t.Errorf("the last poster got %v, or another user must wait", o)
	}
}

func TestSlowModeRemembersEveryPosterOfALargeChannel(t *testing.T) {
	r := newRig(unlimited)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "square", SlowSeconds: 3600}})
	for user := range maxAccounts + 2 {
		r.clock += 20 * time.Millisecond
		r.post(fmt.Sprint(user), "square", 10, false)
	}
	if o := r.post("0", "square", 10, false); o.Problem.Retry() != time.Hour+20*time.Millisecond-r.clock {
		t.Errorf("the first poster's second post got %v", o)
	}
}

func TestPostersWhoseWaitsAreOverTakeNoMemory(t *testing.T) {
	r := newRig(unlimited)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "square", SlowSeconds: 1}})
	for user := range 4 * fewPosters {
		r.clock += 20 * time.Millisecond
		r.post(fmt.Sprint(user), "square", 10, false)
	}
	if kept := len(r.rates.slowChannel("square").posters); kept > fewPosters {
		t.Errorf("it keeps %d", kept)
	}
}

func TestASlowChannelThatOthersHaveCrowdedOutIsReadAgain(t *testing.T) {
	r := newRig(unlimited)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "club", SlowSeconds: 3600}})
	var saved []byte
	r.Recall(0, func(_ string, after uint64, _ chain.Stamp) (chain.Run, error) {
		if after > 0 {
			return chain.NewRun(after, chain.Hash{}, nil)
		}
		return chain.NewRun(0, chain.Hash{}, saved)
	})
	r.post("ada", "club", 10, false)
	saved = chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(0, 0, 0, 1), User: "ada", Key: "k"})
	for other := range maxAccounts {
		r.rates.slowChannel(fmt.Sprint(other)).notePost(0, "mallory", time.Hour)
	}
	if o := r.post("ada", "club", 10, false); o.Problem.Retry() != time.Hour || !r.post("bob", "club", 10, false).saved() {
		t.Errorf("her second post got %v, or another user must wait", o)
	}
}
