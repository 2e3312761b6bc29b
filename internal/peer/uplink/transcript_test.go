package uplink

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

var transcriptSeeds = flag.Uint64("seeds", 50, "how many seeds each transcript is played with")

var expectation = regexp.MustCompile(`(?m)^  (?:go: )?(\d+)-(\d+) (.+)$`)

type timedEvent struct {
	at   time.Duration
	text string
}

func (e timedEvent) String() string {
	return "<" + strconv.Itoa(int(e.at.Milliseconds())) + " " + e.text + ">"
}

func milliseconds(word string) time.Duration {
	ms, _ := strconv.Atoi(word)
	return time.Duration(ms) * time.Millisecond
}

// do follows a command, and returns what came of it, timed from its start.
func (s *stage) do(t *testing.T, words []string) []timedEvent {
	began := s.now
	s.events, words = nil, append(words, "", "")
	switch words[0] {
	case "map":
		s.uplink.SetMap(s.now, s.netmap)
	case "sending", "idle":
		s.sending = words[0] == "sending"
	case "wait", "count", "attach":
		s.wait(milliseconds(words[1]))
	case "hint", "call":
		s.tell(words[1], &wire.Beat{TimeMs: s.now.Milliseconds(), Silent: s.named(words[2]).Key.Signer(), Slow: words[0] == "call"})
	case "handover":
		s.tell(words[1], &wire.Handover{Bridge: s.named(words[2]).Name})
	case "well", "dead", "frozen", "unreachable", "stale", "electing", "holding", "queueing", "vouching", "quiet", "light", "overloaded", "crowded", "incompatible", "full",
		"draining", "cutoff", "swamped", "unresolved":
		for bridge := range strings.SplitSeq(words[1], ",") {
			s.change(bridge, conduct{words[0], milliseconds(words[2])})
		}
	default:
		if !s.doForGateways(words[0], words[1]) {
			t.Fatalf("there is no command %q", words[0])
		}
	}
	for i := range s.events {
		s.events[i].at -= began
	}
	return summary(words[0], s.events)
}

func summary(command string, events []timedEvent) []timedEvent {
	switch command {
	case "count":
		dials := slices.DeleteFunc(events, func(e timedEvent) bool { return !strings.HasPrefix(e.text, "dial") })
		return []timedEvent{{time.Duration(len(dials)) * time.Millisecond, "dials"}}
	case "attach":
		for _, e := range events {
			if strings.HasPrefix(e.text, "links") && !strings.HasPrefix(e.text, "links -") {
				return []timedEvent{{e.at, "attached"}}
			}
		}
		return nil
	}
	return events
}

func TestTranscripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no transcripts")
	}
	steps := regexp.MustCompile(`(?m)^([a-z].*)\n((?:  .*\n)*)`)
	fits := func(got timedEvent, want []string) bool {
		return got.text == want[3] && milliseconds(want[1]) <= got.at && got.at <= milliseconds(want[2])
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			for seed := range *transcriptSeeds {
				s := newStage(seed)
				for n, step := range steps.FindAllStringSubmatch(string(text), -1) {
					got := s.do(t, strings.Fields(step[1]))
					if !slices.EqualFunc(got, expectation.FindAllStringSubmatch(step[2], -1), fits) {
						t.Errorf("seed %d, command %d (%s): got %v", seed, n+1, step[1], got)
					}
				}
			}
		})
	}
}
