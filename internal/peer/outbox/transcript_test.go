package outbox

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

var rewrite = flag.Bool("rewrite", false, "rewrite the transcripts' indented lines")

// player follows a transcript's commands, which testdata/README.md lists.
type player struct {
	rig
	links    [2]wire.LinkID
	out      strings.Builder
	showsDue bool
}

func (p *player) Links() (wire.LinkID, wire.LinkID) { return p.links[0], p.links[1] }

func (p *player) say(format string, args ...any) {
	fmt.Fprintf(&p.out, "  %d %s\n", p.now.Milliseconds(), fmt.Sprintf(format, args...))
}

func (p *player) Send(link wire.LinkID, m wire.Message) {
	send, notes := m.(*wire.Send), ""
	if send.Content.Behind != nil {
		notes += ", behind " + send.Content.Behind.Key
	}
	if send.InDoubt {
		notes += ", in doubt"
	}
	if send.Patient {
		notes += ", patient"
	}
	if p.showsDue && send.DueMs == 0 {
		notes += ", never due"
	} else if p.showsDue {
		notes += fmt.Sprint(", due at ", send.DueMs)
	}
	p.say("attempt %d on link %d: %s%s", send.Attempt, link, send.Content.Key, notes)
}

func (p *player) setEpoch(epoch int) {
	p.SetHomes(p.now, func(channel string) Home {
		if channel == "elsewhere" {
			return Home{Shard: 1}
		}
		return Home{Epoch: uint32(epoch)}
	})
}

func (p *player) do(words []string) {
	number := func(i int) int {
		n, _ := strconv.Atoi(append(words, "", "")[i])
		return n
	}
	switch words[0] {
	case "post", "write":
		kind := map[string]wire.Kind{"write": wire.Kind_KIND_STATE}[words[0]]
		for _, key := range words[3:] {
			p.Add(p.now, &Send{Content: &wire.Content{Kind: kind, Channel: words[1], Key: key, Payload: make([]byte, number(2))}, Done: func(ack *wire.Ack) {
				if ack.Problem == nil {
					p.say("saved %s", key)
				} else if ack.Problem.Permanent() {
					p.say("failed %s", key)
				} else if ack.Problem.Code == wire.Code_CODE_UNKNOWN {
					p.say("unknown %s", key)
				} else {
					p.say("refused %s", key)
				}
			}})
		}
	case "wait":
		for range number(1) / 10 {
			if p.now += 10 * time.Millisecond; p.now >= p.Deadline() {
				p.Tick(p.now)
			}
		}
	case "saved", "held":
		p.Ack(p.now, &wire.Ack{Attempt: uint64(number(1)), Term: 1, Held: words[0] == "held", Window: uint32(number(2)), TimeMs: int64(number(3))})
	case "overdue":
		p.Ack(p.now, &wire.Ack{Attempt: uint64(number(1)), Window: 1, TimeMs: int64(number(2)), Problem: &wire.Problem{Code: wire.Code_CODE_EXPIRED, RetryMs: 1000}})
	case "reused":
		p.Ack(p.now, &wire.Ack{Attempt: uint64(number(1)), Term: 1, TimeMs: int64(number(2)), Problem: &wire.Problem{Code: wire.Code_CODE_KEY_REUSED, KeyLasts: number(3) == 1}})
	case "links":
		p.links = [2]wire.LinkID{wire.LinkID(number(1)), wire.LinkID(number(2))}
		p.CheckLinks(p.now)
	case "rtt":
		p.rtt = time.Duration(number(1)) * time.Millisecond
	case "epoch":
		p.setEpoch(number(1))
	default:
		ack := &wire.Ack{Attempt: uint64(number(1)), Problem: &wire.Problem{Code: wire.Code(wire.Code_value["CODE_"+words[0]]), RetryMs: uint32(number(2))}}
		if !leaderless(ack.Problem) {
			ack.Term = 1
		}
		p.Ack(p.now, ack)
	}
}

func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("there are no transcripts")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		p := &player{links: [2]wire.LinkID{primary, standby}, showsDue: strings.HasPrefix(filepath.Base(path), "due")}
		p.Outbox, p.granted = New(p, p), true
		p.setEpoch(0)
		p.CheckLinks(0)
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, " ") {
				continue
			}
			if p.out.WriteString(line); line != "\n" && line[0] != '#' {
				p.do(strings.Fields(line))
			}
		}
		if *rewrite {
			err = os.WriteFile(path, []byte(p.out.String()), 0o600)
		} else if p.out.String() != string(text) {
			err = fmt.Errorf("it went otherwise:\n%s", &p.out)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}
