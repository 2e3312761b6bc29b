package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAForceResetsNoReaderAfterAnIDThatItKept(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	var busy chain.ID
	for _, key := range []string{"a", "b", "c"} {
		busy = s.commit(s.entry(1, s.last+1, "busy", key, nil)).ID
	}
	lost := chain.NewID(stampOf(s.last+1)+1, 7, 0, 2)
	for epoch := uint32(1); epoch <= 2; epoch++ {
		s.force(epoch)
		s.saveInTerm()
		if got := s.locate(t, after(busy)); got != "1" {
			t.Errorf("in epoch %d, after another channel's message that was kept: got %s", epoch, got)
		}
		if got := s.locate(t, after(lost)); got != "reset to 0" {
			t.Errorf("in epoch %d, after a message that was lost: got %s", epoch, got)
		}
	}
}

// forcedTwice has club #1 and #2 from epoch 0, nothing from epoch 1, and #3 from epoch 2. What the second force
// lost has the stamp that is returned.
func forcedTwice(t *testing.T) (s *seat, lost chain.Stamp) {
	s = open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	s.saveInTerm()
	s.force(1)
	s.commit(s.entry(s.progress.Term+1, s.last+1, "busy", "a", nil))
	lost = stampOf(s.last + 1)
	s.force(2)
	s.commit(s.entry(s.progress.Term+1, s.last+1, "club", "new", nil))
	return s, lost
}

func (s *seat) force(epoch uint32) {
	must(s.Rebuild(&replica.Write{
		Hard: &savepb.Hard{Epoch: epoch, BaseIndex: s.last + 1, BaseTerm: s.progress.Term + 1}, Rebuild: &replica.Rebuild{Found: true},
	}))
}

func TestAResetKeepsWhatAQuietChannelHasFromEarlierEpochs(t *testing.T) {
	s, lost := forcedTwice(t)
	ends := chain.FormatEnds((&View{Progress: s.progress}).ends()[:1])
	for name, c := range map[string]struct {
		query *wire.Query
		want  string
	}{
		"a cursor":                           {&wire.Query{After: &wire.Cursor{Seq: 4, Epoch: 1, TimeMs: lost.UnixMilli(), Ends: ends}}, "reset to 2"},
		"an ID":                              {after(chain.NewID(lost, 7, 1, 4)), "reset to 2"},
		"another channel's ID":               {after(chain.NewID(lost, 7, 1, 1)), "reset to 2"},
		"an ID later than what replaced it":  {after(chain.NewID(stampOf(99), 7, 1, 4)), "reset to 2"},
		"another home's ID of the lost time": {after(chain.NewID(lost, 6, 5, 4)), "reset to 2"},
		"another home's ID from before":      {after(chain.NewID(stampOf(2)+1, 8, 5, 4)), "2"},
		"another home's ID from afterwards":  {after(chain.NewID(stampOf(99), 6, 5, 4)), "3"},
		"a time":                             {after(chain.NewID(lost, 0, 0, 0)), "2"},
	} {
		c.query.AfterIdEnds = ends
		if got := s.locate(t, c.query); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAnotherHomesIDFromAnEpochThatTheShardSkippedIsResetToTheStart(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	s.saveInTerm()
	s.force(2)
	s.saveInTerm()
	// Epoch 1 may have begun from a backup that had only the first message.
	if got := s.locate(t, after(chain.NewID(stampOf(3), 6, 1, 4))); got != "reset to 0" {
		t.Errorf("got %s", got)
	}
}

func TestAnotherHomesIDIsResetThoughTheSurvivorsLogEndsWithATermsFirstPost(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	tail := []*raftpb.Entry{s.entry(2, s.last+1, "club", "kept", nil)}
	must(s.Rebuild(&replica.Write{
		Hard: &savepb.Hard{Epoch: 1, BaseIndex: s.last + 5, BaseTerm: 3}, Rebuild: &replica.Rebuild{Found: true, Tail: tail},
	}))
	s.commit(s.entry(4, s.last+1, "club", "new", nil))
	if got := s.locate(t, after(chain.NewID(stampOf(4), 6, 0, 4))); got != "reset to 0" {
		t.Errorf("got %s", got)
	}
}

func TestAnIDThatManyForcesHaveKeptIsNotReset(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	s.commit(s.entry(1, s.last+1, "busy", "a", nil))
	kept := s.commit(s.entry(1, s.last+1, "busy", "b", nil)).ID
	for epoch := uint32(1); epoch <= 9; epoch++ {
		s.force(epoch)
		s.saveInTerm()
	}
	if got := s.locate(t, after(kept)); got != "1" {
		t.Errorf("got %s", got)
	}
}

func TestAReaderFromAnEpochThatTheShardSkippedKeepsWhatItsEndsVouchFor(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	s.saveInTerm()
	s.force(2)
	s.saveInTerm()
	leftAt := func(index uint64) string {
		return chain.FormatEnds([]chain.End{{Epoch: 0, Stamp: stampOf(index) + 1}})
	}
	for name, c := range map[string]struct{ ends, want string }{
		"began from the same backup":    {leftAt(2), "reset to 2"},
		"began from an older backup":    {leftAt(1), "reset to 0"},
		"began from a newer backup":     {leftAt(9), "reset to 0"},
		"says nothing of its beginning": {"", "reset to 0"},
		"has ends that are garbled":     {leftAt(2)[1:], "reset to 0"},
		"has only later epochs' ends":   {chain.FormatEnds([]chain.End{{Epoch: 2, Stamp: stampOf(9)}}), "reset to 0"},
	} {
		for kind, query := range map[string]*wire.Query{
			"a cursor":             {After: &wire.Cursor{Seq: 3, Epoch: 1, TimeMs: stampOf(3).UnixMilli(), Ends: c.ends}},
			"an ID":                after(chain.NewID(stampOf(3), 7, 1, 3)),
			"another channel's ID": after(chain.NewID(stampOf(3), 7, 1, 1)),
			"another home's ID":    after(chain.NewID(stampOf(3), 6, 0, 4)),
		} {
			query.AfterIdEnds = c.ends
			if got := s.locate(t, query); got != c.want {
				t.Errorf("%s, in an epoch that %s: got %s, want %s", kind, name, got, c.want)
			}
		}
	}
}

func TestAReaderAfterALostIDGetsWhatOnlyTheSurvivorHad(t *testing.T) {
	for _, endIsKnown := range []bool{true, false} {
		s := open(t, vfs.NewMem(), "/data")
		s.saveInTerm()
		s.saveInTerm()
		// The survivor's entry is earlier than what the reader has had in its place, and than the ID.
		tail, lost := []*raftpb.Entry{s.entry(1, s.last+1, "club", "unseen", nil)}, chain.NewID(stampOf(s.last+2), 7, 0, 1)
		must(s.Rebuild(&replica.Write{
			Hard: &savepb.Hard{Epoch: 1, BaseIndex: s.last + 2, BaseTerm: 2}, Rebuild: &replica.Rebuild{Found: true, Tail: tail},
		}))
		if !endIsKnown {
			s.progress.Ends = nil
		}
		s.commit(s.entry(3, s.last+1, "club", "new", nil))
		if got := s.locate(t, after(lost)); got != "reset to 0" {
			t.Errorf("with the end known (%v): got %s", endIsKnown, got)
		}
	}
}

// A force that was dropped from the map leaves no trace there, and the next takes its number.
func TestAReaderWhoseEpochBeganElsewhereThanTheShardsGoesBackToWhatBothShare(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	s.saveInTerm()
	s.force(1)
	s.saveInTerm()
	s.force(2)
	s.saveInTerm()
	ends := chain.FormatEnds([]chain.End{{Epoch: 0, Stamp: stampOf(2) - 1}})
	for kind, query := range map[string]*wire.Query{
		"a cursor": {After: &wire.Cursor{Seq: 9, Epoch: 1, TimeMs: stampOf(99).UnixMilli(), Ends: ends}},
		"an ID":    after(chain.NewID(stampOf(99), 7, 1, 9)),
	} {
		query.AfterIdEnds = ends
		if got := s.locate(t, query); got != "reset to 0" {
			t.Errorf("%s: got %s", kind, got)
		}
	}
}
