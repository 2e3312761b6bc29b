package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	post = `{"id":"a","channel":"c","user":"ada","time":"2020-01-02T00:00:00Z","text":"hi"}` + "\n"
	like = `{"channel":"c","user":"bob","time":"2020-01-03T00:00:00Z","name":"like","about":"a","text":""}` + "\n"
	// ended is an earlier write to the entry of like.
	ended = `{"channel":"c","user":"bob","time":"2020-01-02T12:00:00Z","ended":"yrJkSCi8wfIgYS_e","key":"AAAAAAAAAAAAAAAA","about":"a"}` + "\n"
	end   = `{"end":true}` + "\n"
)

// shard takes steps as a leader does. before is called ahead of each.
type shard struct {
	state   wire.Imported
	records []chain.Record
	before  func(*wire.Import)
	// keeps is the retention in the map, in seconds.
	keeps int64
}

func (s *shard) ask(_ context.Context, order *wire.Import) (*wire.Imported, error) {
	if s.before != nil {
		s.before(order)
	}
	if order.Step != wire.ImportStep_IMPORT_STEP_ASK {
		s.state.File, s.state.Closed = order.File, order.Step != wire.ImportStep_IMPORT_STEP_OPEN
	}
	for rest := order.Records; len(rest) > 0; s.state.HasSaved = true {
		var record chain.Record
		_, record, rest, _ = chain.NextNamed(rest)
		s.records = append(s.records, record)
	}
	s.state.Records, s.state.TimeMs = uint64(len(s.records)), time.Now().UnixMilli()
	return proto.CloneOf(&s.state), nil
}

func (s *shard) run(t *testing.T, text string) (Result, error) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	run := Import{Map: &netmap.Map{Shards: make([]netmap.Shard, 1)}, Ask: s.ask, Table: path + ".ids", Progress: func(string, uint64, uint64) {}}
	run.Map.Limits.RetentionSeconds = s.keeps
	return run.Run(t.Context(), path)
}

func TestABadFileIsNamedAndChangesNothing(t *testing.T) {
	with := func(line, from, to string) string { return strings.Replace(line, from, to, 1) }
	deletion := with(with(post, `"text":"hi"`, `"deletes":"a"`), `"id":"a",`, "")
	for text, want := range map[string]string{
		"":                                             "no end line",
		post:                                           "no end line",
		post + post[:40]:                               "line 2: it is not a whole JSON object",
		"\xff\xfe{\x00":                                "line 1: it is not UTF-8",
		post + end + post:                              "line 3: it follows the end line",
		with(post, "\n", "") + post + end:              "line 1: something follows",
		"\n" + with(post, "text", "txt") + end:         `line 2: it is not a whole JSON object with the fields of an export: unknown field "txt"`,
		with(post, `,"text":"hi"`, "") + end:           "line 1: a message needs exactly one",
		with(post, "ada", "") + end:                    "line 1: the user name is empty",
		with(post, "2020", "2999") + end:               "line 1: its time is in the future",
		with(post, "2020", "1960") + end:               `line 1: it needs a "time"`,
		post + with(post, "2020", "2019") + end:        "line 2: it is earlier than the message before it",
		post + with(post, `"id":"a"`, `"seq":3`) + end: `line 2: it has seq 3, and the next in channel "c" is 2`,
		with(post, "hi", strings.Repeat("x", 128<<10+1)) + end:    "line 1: the payload is over the limit",
		post + with(post, "hi", strings.Repeat("x", 3<<20)) + end: "line 2: it is longer than any message",
		deletion + post + end:                                      `line 1: it deletes "a", which is no earlier post`,
		post + post + deletion + end:                               `line 2: its id "a" is also that of line 1`,
		post + like + with(ended, "01-02", "01-04") + end:          "line 3: its write has ended, and is no earlier",
		post + with(ended, "AAAA", "") + end:                       `line 2: a line with "ended" has hashes`,
		`{"held":"x","time":"2020-01-02T00:00:00Z"}`:               `line 1: a line with "held"`,
		post + ended + `{"end":true,"keys":2}`:                     "line 3: it counts 2 send keys",
		post + `{"channel":"c","expired":2,"expired_deletions":0}`: `line 2: channel "c" can have either`,
		`{"channel":"c","expired":2,"expired_deletions":3}`:        "line 1: it must follow",
		like + end:                         `line 1: its "about" is not the id`,
		post + like + like + end:           "line 3: line 2 sets the same entry",
		post + `{"end":true,"messages":2}`: "line 2: it counts 2 messages, and the file has 1",
		strings.Repeat(post, 40_000) + with(post, "{", "") + "\n\n": "line 40001:",
	} {
		s := new(shard)
		if _, err := s.run(t, text); err == nil || !strings.Contains(err.Error(), want) || s.state.File != nil {
			t.Errorf("%.100q gives %v, not %q", text, err, want)
		}
	}
}

func TestARepeatedIDOrSendKeyIsNamed(t *testing.T) {
	line := func(channel, user, rest string) string {
		return fmt.Sprintf(`{"channel":%q,"user":%q,"time":"2020-01-02T00:00:00Z","text":"hi",%s}`+"\n", channel, user, rest)
	}
	var many strings.Builder
	for i := range 40_000 {
		many.WriteString(line("c", "ada", fmt.Sprintf(`"id":"%d","key":"%[1]d"`, i)))
	}
	keyed := line("c", "ada", `"key":"k"`)
	for text, want := range map[string]string{
		post + line("d", "ada", `"id":"a"`) + keyed + line("d", "ada", `"key":"k"`) + line("c", "ben", `"key":"k"`): "<nil>",

		post + line("c", "ben", `"id":"a"`):                                      `line 2: its id "a" is also that of line 1`,
		keyed + post + keyed:                                                     `line 3: its send key "k" is also that of line 1`,
		post + line("c", "ada", `"key":"imported-1"`):                            `line 2: its send key "imported-1" is also that of line 1`,
		keyed + post + strings.Replace(keyed, `"text":"hi"`, `"deletes":"a"`, 1): "line 3: its send key",
		many.String() + line("c", "ada", `"key":"7"`):                            `line 40001: its send key "7" is also that of line 8`,
		many.String() + many.String():                                            "is also that of line",
	} {
		s := new(shard)
		if _, err := s.run(t, text+end); !strings.Contains(fmt.Sprint(err), want) || (err == nil) == (s.state.File == nil) {
			t.Errorf("%.300q gives %v, not %q", text, err, want)
		}
	}
}

func TestAFileMayHaveAByteOrderMarkAndBlankLinesAndAnyLineEnds(t *testing.T) {
	s := new(shard)
	result, err := s.run(t, "\xef\xbb\xbf"+strings.ReplaceAll(like+"\n"+post+" \n", "\n", "\r\n")+`{"end":true}`)
	if err != nil || result != (Result{Messages: 1, Entries: 1, Channels: 1, Renamed: 1}) || len(s.records) != 2 || s.state.Closed {
		t.Errorf("got %+v and %v", result, err)
	}
}

func TestIDsStayWhereTheyFitAndDeletedTextIsNeverSent(t *testing.T) {
	at := time.Date(2020, 1, 1, 0, 0, 0, 123_456_789, time.UTC)
	id := func(seq uint64, epoch uint32) chain.ID {
		return chain.NewID(chain.StampAt(at)+chain.Stamp(seq), 0, epoch, seq)
	}
	line := func(id chain.ID, rest string) string {
		return fmt.Sprintf(`{"id":"%v","channel":"c","seq":%d,"user":"ada","time":%q,%s}`+"\n", id, id.Seq(), at.Truncate(time.Millisecond).Format(time.RFC3339Nano), rest)
	}
	deletes := func(id chain.ID) string { return fmt.Sprintf(`"deletes":"%v"`, id) }
	s := new(shard)
	result, err := s.run(t, line(id(5, 0), `"text":"kept"`)+line(id(6, 1), `"text":"secret"`)+line(id(7, 1), deletes(id(6, 1)))+line(id(8, 0), deletes(id(2, 0)))+end)
	if err != nil || result.Renamed != 2 {
		t.Fatalf("got %+v and %v", result, err)
	}
	if r := s.records; r[0].ID() != id(5, 0) || r[1].ID() != id(6, 0) || !r[1].Erased() || r[2].Deletes() != id(6, 0) || r[3].Deletes() != id(2, 0) {
		t.Errorf("the records are %q", r)
	}
}

func TestAPostThatIsSavedAsTheShardClosesEndsTheImportAndOpensIt(t *testing.T) {
	s := new(shard)
	s.before = func(order *wire.Import) { s.state.HasSaved = order.Step != wire.ImportStep_IMPORT_STEP_ASK }
	if _, err := s.run(t, post+end); err == nil || errors.Is(err, ErrUnfinished) || s.state.Closed || len(s.records) > 0 {
		t.Errorf("got %v, and the shard is closed: %v", err, s.state.Closed)
	}
}

func TestAnImportIsRefusedIfAnEarlierRetentionWouldRemoveWhatTheMapKeeps(t *testing.T) {
	const day = 24 * 3600
	ago := func(days int) chain.Stamp {
		return chain.StampAt(time.Now().Add(-time.Duration(days) * 24 * time.Hour))
	}
	own := func(name string) expiry.Cutoff {
		return expiry.Cutoff{Own: expiry.Own("").With(expiry.Scope{Name: name, Prefix: true}, ago(30))}
	}
	recent := strings.Replace(post, "2020-01-02T00:00:00Z", ago(50).Time().Format(time.RFC3339), 1)
	recent = strings.Replace(recent, `"id":"a"`, `"id":"b"`, 1)
	for name, c := range map[string]struct {
		cutoff  expiry.Cutoff
		keeps   int64
		refused bool
	}{
		"lifted":                      {expiry.Cutoff{All: ago(30)}, 0, true},
		"raised past a message":       {expiry.Cutoff{All: ago(30)}, 60 * day, true},
		"raised short of any":         {expiry.Cutoff{All: ago(30)}, 40 * day, false},
		"unchanged":                   {expiry.Cutoff{All: ago(30)}, 30 * day, false},
		"lifted from its prefix":      {own("c"), 0, true},
		"lifted from some other name": {own("d"), 0, false},
	} {
		s := &shard{state: wire.Imported{Cutoff: uint64(c.cutoff.All), OwnCutoffs: c.cutoff.Bytes()}, keeps: c.keeps}
		_, err := s.run(t, post+recent+end)
		if (err != nil) != c.refused || s.state.Closed || c.refused && (len(s.records) > 0 || !strings.Contains(err.Error(), "an earlier retention")) {
			t.Errorf("%s: got %v, with %d records saved", name, err, len(s.records))
		}
	}
}

func TestAValuesFirstIDLosesTheOldNetworksEpoch(t *testing.T) {
	first, s := chain.NewID(chain.StampAt(time.Date(2020, 1, 2, 6, 0, 0, 0, time.UTC)), 0, 3, 1), new(shard)
	if _, err := s.run(t, post+strings.Replace(like, `"name"`, fmt.Sprintf(`"first_id":"%v","name"`, first), 1)+end); err != nil {
		t.Fatal(err)
	}
	if got := s.records[len(s.records)-1].FirstID(); got.Epoch() != 0 || got.Stamp() != first.Stamp() {
		t.Errorf("it is %v, which no clearing of the new network reaches", got)
	}
}

var (
	subjectTime = chain.StampAt(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
	// importedSubject is the ID that a file of heldKeysAbout gives its message.
	importedSubject = chain.NewID(subjectTime, 0, 0, 1)
)

func likeOf(about chain.ID, key string) *wire.Content {
	send := keyed.Write{Name: "like", About: about}.Content(wire.StateLog("c"), key)
	send.User = "bob"
	return send
}

// heldKeysAbout imports a message with an entry, and the keys of some writes. It returns whether a key then counts as used.
func heldKeysAbout(t *testing.T, id, first chain.ID, trails string, writes ...*wire.Content) (used func(key string) bool) {
	file := fmt.Sprintf(`{"id":"%v","first_id":"%v","channel":"c","seq":1,"user":"ada","time":"2020-01-01T00:00:00Z","text":"hi"}`+"\n", id, first)
	file += strings.Replace(like, `"a"`, fmt.Sprintf(`"%v"`, id), 1) + trails
	for _, write := range writes {
		held := apply.NewTombstone(write.Channel, chain.AppendRecord(nil, chain.Fields{ID: first, User: write.User, Key: write.Key}), nil)
		file += fmt.Sprintf(`{"held":%q,"time":"2020-01-02T00:00:00Z"}`+"\n", held.KeyHash())
	}
	s := new(shard)
	if _, err := s.run(t, file+end); err != nil {
		t.Fatal(err)
	}
	judge := apply.Judge{
		Import: &savepb.Import{HoldsKeys: true},
		Find:   func(apply.Name) (chain.Record, error) { return nil, nil },
		Tombstones: func(name apply.Name) (found []apply.Tombstone, _ error) {
			for _, record := range s.records {
				if held := (apply.Tombstone{Message: record}); held.Name() == name {
					found = append(found, held)
				}
			}
			return found, nil
		},
	}
	return func(key string) bool {
		outcome, err := judge.UsedKey(likeOf(importedSubject, key))
		if err != nil {
			t.Fatal(err)
		}
		return outcome.Decided()
	}
}

func TestAHeldKeyStopsARepeatThatNamesItsMessagesIDAfterAMove(t *testing.T) {
	exported, first := chain.NewID(subjectTime, 3, 1, 1), chain.NewID(subjectTime-9, 3, 0, 1)
	used := heldKeysAbout(t, exported, first, "", likeOf(exported, "stranded"), likeOf(first, "stranded with its message"))
	for key, want := range map[string]bool{"stranded": true, "stranded with its message": true, "fresh": false} {
		if used(key) != want {
			t.Errorf("the key %q is used: %v", key, !want)
		}
	}
}

func TestAHeldKeyStopsARepeatAfterASecondMove(t *testing.T) {
	inFirst, inSecond := chain.NewID(subjectTime, 3, 1, 1), chain.NewID(subjectTime, 5, 0, 1)
	trail, listed := apply.ExportedAlias("c", inSecond, inFirst).AsTrail(subjectTime + 1)
	line := fmt.Sprintf(`{"id":"%v","held":%q,"time":"2020-01-01T00:00:00Z"}`+"\n", trail.Message.ID(), trail.Message.Key())
	if used := heldKeysAbout(t, inSecond, inSecond, line, likeOf(inFirst, "stranded")); !listed || !used("stranded") || used("fresh") {
		t.Errorf("with the line %s the held key is used: %v, and a fresh one: %v", line, used("stranded"), used("fresh"))
	}
	if _, listed := apply.ImportAlias("c", inFirst, inSecond).AsTrail(subjectTime + 1); listed {
		t.Error("an export lists an alias that leads forwards")
	}
}

func TestOnlyAnExportCanHaveMoreEntriesThanTheLimit(t *testing.T) {
	exported, converted := post, post
	for i := range uint64(keyed.MaxEntriesAbout + 1) {
		line := strings.Replace(like, "like", fmt.Sprint("like", i), 1)
		id := chain.NewID(chain.StampAt(time.Date(2020, 1, 3, 0, 0, 0, 0, time.UTC))+chain.Stamp(i), 0, 1, i+1)
		exported, converted = exported+strings.Replace(line, "{", fmt.Sprintf(`{"id":"%v",`, id), 1), converted+line
	}
	s := new(shard)
	if _, err := s.run(t, exported+end); err != nil || len(s.records) != keyed.MaxEntriesAbout+2 {
		t.Errorf("an export gave %d records: %v", len(s.records), err)
	}
	if _, err := new(shard).run(t, converted+end); err == nil || !strings.Contains(err.Error(), "can have only") {
		t.Errorf("another system's file got %v", err)
	}
}
