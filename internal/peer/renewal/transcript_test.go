package renewal

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestTheTranscriptOfDenials(t *testing.T) {
	text, err := os.ReadFile("testdata/denials.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, story := range strings.Split(strings.TrimSpace(string(text)), "\n\n")[1:] {
		lines := strings.Split(story, "\n")
		t.Run(lines[0], func(t *testing.T) { replay(t, lines[1:]) })
	}
}

func replay(t *testing.T, lines []string) {
	d, covered := newDevice(0), false
	for _, line := range lines {
		switch words := strings.Fields(line); words[0] {
		case "grant":
			covered = words[1] == "covers"
			d.grant()
		case "wait":
			lasts, err := time.ParseDuration(words[1] + "s")
			if err != nil {
				t.Fatal(err)
			}
			d.stayInTouch(lasts)
		case "attempt":
		case "fail":
			d.Failed(d.now)
		case "revoke":
			d.Rejected(d.now, &wire.Rejected{Withdrawn: true, Revoked: true, Partly: true, Ban: &wire.Ban{Channel: words[1], ThroughMs: d.issuedMs}})
		case "withdraw":
			d.Rejected(d.now, &wire.Rejected{Withdrawn: true})
		case "denied":
			if final := d.RequestDenied(d.now, covered); final != (words[2] == "final") {
				t.Errorf("at %q, final is %v", line, final)
			}
		default:
			t.Fatalf("there is no command %q", words[0])
		}
	}
}
