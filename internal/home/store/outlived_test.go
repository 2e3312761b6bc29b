package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// outlivedCopy is a restored copy that has a post under its first ID. The post's recovered copy is stranded.
type outlivedCopy struct {
	*stateSeat
	t               *testing.T
	first, stranded chain.Record
}

func newOutlivedCopy(t *testing.T) outlivedCopy {
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	id := s.send("ada", &wire.Content{Channel: "club", Key: "post", Payload: []byte("text")}).ID
	post := must(s.Find(apply.Name{Channel: "club", ID: id}))
	recovered := post.Displace(chain.NewID(stampOf(1000), s.number, 1, 1))
	ok(Deletions{s.Shard}.Add(apply.AliasesOf("club", post, recovered.ID())...))
	return outlivedCopy{s, t, post, recovered}
}

// react returns the write as the first recovery has saved it.
func (c outlivedCopy) react(name, value string) chain.Record {
	c.write("ada", keyed.Write{Name: name, About: c.first.ID(), Value: []byte(value), Clears: value == ""})
	write, _ := c.lastWrite()
	return write.Displace(chain.NewID(stampOf(1000+c.last), c.number, 1, c.last))
}

func (c outlivedCopy) restoreAfterExpiry(swept bool) {
	c.found(2)
	c.cutoff = c.first.ID().Stamp() + 1
	c.send("ada", &wire.Content{Channel: "other", Key: "later"})
	if ok(c.TendIndex(c.t.Context())); swept {
		c.sweep()
	}
}

func (c outlivedCopy) settles(write chain.Record) bool {
	holder := stranded.Holder{
		Find: c.Find, Erased: c.Erased, Cutoff: c.Cutoff(),
		Outdates: func(log string, write chain.Record, clears bool) (bool, error) {
			return c.Outdates(c.t.Context(), log, write, clears)
		},
		Misses: func(log string, write chain.ID) (bool, error) { return c.Misses(c.t.Context(), Post{log, write}) },
	}
	settled, _, err := holder.Has(stranded.Post{Channel: clubLog, Record: write, Standing: stranded.Saved}.Question())
	return must(settled, err)
}

func (c outlivedCopy) recoverPost() chain.ID {
	id := c.saveAgain(c.stranded).ID()
	ok(Deletions{c.Shard}.Add(apply.AliasesOf("club", c.stranded, id)...))
	return id
}

// recoverWrite takes a leader's steps, and reports whether it has saved the write.
func (c outlivedCopy) recoverWrite(write chain.Record) bool {
	if c.settles(write) {
		return false
	}
	send := must(c.judge().SendAgain(clubLog, write))
	if send.Key = must(c.KeyToRecover(clubLog, write)); send.Key == "" || must(c.judge().UsedKey(send)).Decided() {
		return false
	}
	return !c.send("ada", send).ID.IsZero()
}

func (c outlivedCopy) wantAbout(post chain.ID, want picture) {
	c.t.Helper()
	ok(c.TendIndex(c.t.Context()))
	got, _, _ := c.readAll(&wire.StateQuery{About: [][]byte{post[:]}})
	for e, value := range want {
		if got[e] != value {
			c.t.Errorf("%q has %q, not %q", e.name, got[e], value)
		}
	}
}

func TestTheValueOfAStrandedPostOutlastsThePostsFirstID(t *testing.T) {
	t.Parallel()
	for _, swept := range []bool{false, true} {
		c := newOutlivedCopy(t)
		write := c.react("react", "value")
		c.react("another entry", "later")
		lacked := write.WithKey(keyed.Write{Name: "react", About: c.first.ID()}.Content(clubLog, "an unused key").Key)
		c.restoreAfterExpiry(swept)
		if !must(c.Find(apply.NameOfRecord(clubLog, write))).Erased() {
			t.Fatal("the test needs a copy that has erased the value")
		} else if c.settles(write) || c.settles(lacked) {
			t.Fatal("a write is settled while its post is stranded")
		}
		post := c.recoverPost()
		if !c.recoverWrite(write) || !c.settles(write) || !c.settles(lacked) {
			t.Fatal("the write was not saved, or stays stranded")
		}
		want := picture{{about: post, name: "react", owner: "ada"}: "value"}
		c.wantAbout(post, want)
		c.write("ada", keyed.Write{Name: "another entry", About: c.first.ID(), Value: []byte("by the first ID")})
		want[entry{about: post, name: "another entry", owner: "ada"}] = "by the first ID"
		c.wantAbout(post, want)
		c.found(3)
		c.wantAbout(post, want)
	}
}

func TestNoEndedValueReturnsWithAPostThatHasOutlivedItsFirstID(t *testing.T) {
	t.Parallel()
	c := newOutlivedCopy(t)
	replaced, cleared, since, retried := c.react("replaced", "old"), c.react("cleared", "old"), c.react("since", "old"), c.react("retried", "old")
	later := c.react("replaced", "new")
	c.react("cleared", "")
	c.react("retried", "new")
	retry := chain.AppendWithID(nil, retried.AsFirst(), chain.NewID(stampOf(c.last)+7, c.number, 1, 9))
	c.restoreAfterExpiry(false)
	post := c.recoverPost()
	c.write("ada", keyed.Write{Name: "since", About: post, Value: []byte("new")})
	for name, write := range map[string]chain.Record{"replaced": replaced, "cleared": cleared, "since": since, "retry": retry} {
		if c.recoverWrite(write) {
			t.Errorf("the old value of %q has come back", name)
		}
	}
	if !c.settles(cleared) || !c.settles(since) || c.settles(replaced) {
		t.Error("a write must stay stranded just if the shard has lost the later one's value")
	}
	if !c.recoverWrite(later) || !c.settles(replaced) {
		t.Error("the later write was not saved, or has not settled the earlier")
	}
	of := func(name string) entry { return entry{about: post, name: name, owner: "ada"} }
	c.wantAbout(post, picture{of("replaced"): "new", of("cleared"): "", of("since"): "new", of("retried"): ""})
}

func TestAStrandedValueEndsWithThePostsLastID(t *testing.T) {
	t.Parallel()
	for _, deleted := range []bool{false, true} {
		c := newOutlivedCopy(t)
		write := c.react("react", "value")
		c.restoreAfterExpiry(false)
		if deleted {
			ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", c.stranded, nil)))
		} else {
			c.cutoff = c.stranded.ID().Stamp() + 1
			c.passed = time.Minute
			c.send("ada", &wire.Content{Channel: "other", Key: "last"})
		}
		if !c.settles(write) {
			t.Errorf("the write stays stranded; its post was deleted: %v", deleted)
		}
	}
}

func TestAnIndexThatLagsTheCutoffSettlesNoStrandedValue(t *testing.T) {
	t.Parallel()
	c := newOutlivedCopy(t)
	write := c.react("react", "value")
	c.found(2)
	ok(c.TendIndex(t.Context()))
	c.cutoff = c.first.ID().Stamp() + 1
	c.send("ada", &wire.Content{Channel: "other", Key: "later"})
	if c.settles(write) {
		t.Fatal("the write is settled by a value that is about to be erased")
	}
	post := c.recoverPost()
	c.recoverWrite(write)
	c.wantAbout(post, picture{{about: post, name: "react", owner: "ada"}: "value"})
}

// No bridge has the write with its value, so only the post is recovered.
func TestAValueThatEndedWithAPostsFirstIDReadsAlikeInEveryIndex(t *testing.T) {
	t.Parallel()
	c := newOutlivedCopy(t)
	c.react("react", "value")
	c.restoreAfterExpiry(true)
	post := c.recoverPost()
	isMissing := func() bool {
		_, err := c.State(t.Context(), &wire.StateQuery{Channel: "club", About: [][]byte{post[:]}})
		if !errors.Is(err, ErrValueMissing) {
			ok(err)
		}
		return err != nil
	}
	before := isMissing()
	c.found(3)
	expectToFail(t, isMissing() != before, "bugs/expired-values-are-missed-late")
}
