package uplink

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

var regenerate = flag.Bool("regenerate", false, "rewrite testdata/web from what both clients do")

const (
	// regeneratingSeeds are more than a test plays, so that a change in the order of random draws fails no transcript.
	regeneratingSeeds = 400
	// Times are rounded outwards to roundingMs. Two clients agree within sameMs, since TypeScript acts on a tick of 100 ms.
	roundingMs, sameMs = 10, 150
)

var (
	webSteps = regexp.MustCompile(`(?m)^([a-z].*)\n((?:  .*\n)*)`)
	webLine  = regexp.MustCompile(`(?m)^  (?:(go|ts): )?(\d+)-(\d+) (.+?)(?: x(\d+)-(\d+))?$`)
	webNote  = regexp.MustCompile(`(?m)^  #.*\n`)
)

// webStage plays testdata/web, whose events include what crosses the links.
type webStage struct {
	*stage
	offlineAt time.Duration
}

func newWebStage(seed uint64) *webStage {
	s := &webStage{stage: newStage(seed)}
	for i, bridge := range s.netmap.Bridges {
		s.netmap.Bridges[i].Web = "wss://" + bridge.Name
	}
	s.uplink.Web, s.uplink.Effects = true, s
	return s
}

func (s *webStage) Dial(address string, key identity.Key) wire.LinkID {
	id := s.stage.Dial(address, key)
	s.after(2*stageRTT, func() {
		if l := s.links[id-1]; !l.cut {
			l.challenged = true
			s.uplink.Receive(s.now, id, wire.Wrap(s.challenge(l)))
		}
	})
	return id
}

func (s *webStage) Send(id wire.LinkID, message wire.Message) {
	l := s.links[id-1]
	switch frame := wire.Wrap(message); {
	case frame.GetPromote() != nil:
		s.note("promote " + l.bridge)
	case frame.GetPing().GetStamp() != 0:
		s.note("ping " + l.bridge)
	case frame.GetPing() != nil:
		s.note("speak " + l.bridge)
	}
	if primary, _ := s.uplink.Links(); id == primary {
		s.after(stageRTT/2, func() { l.quietMs = s.uplink.QuietMs() })
	}
	s.stage.Send(id, message)
}

func (s *webStage) Close(id wire.LinkID, _ *wire.Problem) {
	if l := s.links[id-1]; l.welcomed && !l.hungUp {
		s.note("close " + l.bridge)
	}
	s.stage.Close(id, nil)
}

// follow returns the times of a command's events in milliseconds, by their texts.
func (s *webStage) follow(t *testing.T, command string) map[string][]int {
	u, times := s.uplink, map[string][]int{}
	switch command {
	case "offline":
		for _, l := range s.links {
			l.cut = true
		}
		s.uplink, s.offlineAt, s.shown = New(u.Config), s.now, "links - -"
		// Without a grant it dials nothing.
		s.uplink.SetMap(s.now, s.netmap)
	case "online":
		u.Away = s.now - s.offlineAt
		s.uplink = New(u.Config)
		s.uplink.postsDueAt += s.now
		s.uplink.SetGrants([]string{"grant"})
		s.uplink.SetMap(s.now, s.netmap)
	default:
		words := strings.Fields(command)
		skips, counts := words[0] == "skip", words[0] == "count"
		if skips || counts {
			words[0] = "wait"
		}
		for _, e := range s.do(t, words) {
			if counts {
				e.text, _, _ = strings.Cut(e.text, " ")
			}
			if !skips && (!counts || e.text == "dial") {
				times[e.text] = append(times[e.text], int(e.at.Milliseconds()))
			}
		}
	}
	return times
}

// span bounds when an event happens during a command, and how often.
type span struct{ first, last, least, most int }

func (s span) holds(times []int) bool {
	return s.least <= len(times) && len(times) <= s.most && !slices.ContainsFunc(times, func(at int) bool { return at < s.first || at > s.last })
}

// covers reports whether TypeScript, which plays fewer seeds, does what Go does.
func (s span) covers(ts span) bool {
	return ts.most > 0 && max(s.first-ts.first, ts.last-s.last) <= sameMs && s.least <= ts.least && ts.most <= s.most
}

// goSpans returns the lines of a step that hold for Go.
func goSpans(lines string) map[string]span {
	spans, number := map[string]span{}, func(word string) int { return int(milliseconds(cmp.Or(word, "1")).Milliseconds()) }
	for _, line := range webLine.FindAllStringSubmatch(lines, -1) {
		if line[1] != "ts" {
			spans[line[4]] = span{number(line[2]), number(line[3]), number(line[5]), number(line[6])}
		}
	}
	return spans
}

// plays are the events of a transcript, by step and then by seed.
type plays [][]map[string][]int

func playWeb(t *testing.T, steps [][]string, seeds uint64) plays {
	played := make(plays, len(steps))
	for seed := range seeds {
		s := newWebStage(seed)
		for n, step := range steps {
			played[n] = append(played[n], s.follow(t, step[1]))
		}
	}
	return played
}

func TestWebTranscripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/web/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no transcripts")
	}
	if *regenerate {
		regenerateWeb(t, files)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			steps := webSteps.FindAllStringSubmatch(readText(t, file), -1)
			for n, seeds := range playWeb(t, steps, *transcriptSeeds) {
				command, lines := steps[n][1], steps[n][2]
				if (strings.Contains(lines, "  go: ") || strings.Contains(lines, "  ts: ")) && !webNote.MatchString(lines) {
					t.Errorf("command %d (%s): the clients differ, and no indented comment says why", n+1, command)
				}
				want := goSpans(lines)
				misfit := func(got map[string][]int) bool {
					texts := slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want))
					return slices.ContainsFunc(texts, func(text string) bool { return !want[text].holds(got[text]) })
				}
				if seed := slices.IndexFunc(seeds, misfit); seed >= 0 {
					t.Errorf("seed %d, command %d (%s): got %v", seed, n+1, command, seeds[seed])
				}
			}
		})
	}
}

func readText(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func regenerateWeb(t *testing.T, files []string) {
	folder := t.TempDir()
	player := exec.CommandContext(t.Context(), "npx", "--no-install", "vitest", "run", "test/web-transcripts.test.ts")
	player.Dir, player.Env = "../../../sdk/js", append(os.Environ(), "PLAYS="+folder)
	if output, err := player.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for _, file := range files {
		var ofTS plays
		if err := json.Unmarshal([]byte(readText(t, filepath.Join(folder, filepath.Base(file)))), &ofTS); err != nil {
			t.Fatal(err)
		}
		text, n := readText(t, file), -1
		ofGo := playWeb(t, webSteps.FindAllStringSubmatch(text, -1), regeneratingSeeds)
		text = webSteps.ReplaceAllStringFunc(text, func(step string) string {
			n++
			return strings.SplitAfter(step, "\n")[0] + strings.Join(webNote.FindAllString(step, -1), "") + writeLines(spansOf(ofGo[n]), spansOf(ofTS[n]))
		})
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func spansOf(seeds []map[string][]int) map[string]span {
	spans := map[string]span{}
	for _, events := range seeds {
		for text, times := range events {
			s := cmp.Or(spans[text], span{first: times[0], least: len(times)})
			s.first, s.last = min(s.first, times[0]/roundingMs*roundingMs), max(s.last, (slices.Max(times)+roundingMs-1)/roundingMs*roundingMs)
			for _, other := range seeds {
				s.least, s.most = min(s.least, len(other[text])), max(s.most, len(other[text]))
			}
			spans[text] = s
		}
	}
	return spans
}

func writeLines(ofGo, ofTS map[string]span) (text string) {
	type line struct {
		span
		client, event string
	}
	var lines []line
	for event, s := range ofGo {
		if other := ofTS[event]; s.covers(other) {
			lines = append(lines, line{span{min(s.first, other.first), max(s.last, other.last), s.least, s.most}, "", event})
			delete(ofTS, event)
		} else {
			lines = append(lines, line{s, "go: ", event})
		}
	}
	for event, s := range ofTS {
		lines = append(lines, line{s, "ts: ", event})
	}
	slices.SortFunc(lines, func(a, b line) int {
		return cmp.Or(a.first-b.first, cmp.Compare(a.event, b.event), cmp.Compare(a.client, b.client))
	})
	for _, l := range lines {
		if text += fmt.Sprintf("  %s%d-%d %s", l.client, l.first, l.last, l.event); l.least != 1 || l.most != 1 {
			text += fmt.Sprintf(" x%d-%d", l.least, l.most)
		}
		text += "\n"
	}
	return text
}
