package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/cli/httpapi"
)

func TestOrdinaryTextIsPrintedAsItIs(t *testing.T) {
	const text = "na\u00efve \"quotes\" C:\\dir \u05e9\u05dc\u05d5\u05dd \U0001F468\u200d\U0001F469\u200d\U0001F467"
	if got := Printable(text); got != text {
		t.Errorf("got %q", got)
	}
	if got := Printable("a\x1b]0;title\a\tb\u2028\x9b"); got != `a\x1b]0;title\a\tb\u2028`+"\ufffd" {
		t.Errorf("got %q", got)
	}
}

func FuzzPrintable(f *testing.F) {
	f.Add("\x1b[2J\r\n\u009b\u202e\x7f\xff")
	f.Fuzz(func(t *testing.T, text string) {
		if got := Printable(text); strings.ContainsFunc(got, steers) || !utf8.ValidString(got) {
			t.Errorf("%q is printed as %q", text, got)
		}
		line, _ := json.Marshal(text)
		var want, got string
		safe := printableJSON(line)
		if json.Unmarshal(line, &want) != nil || json.Unmarshal(safe, &got) != nil || got != want || strings.ContainsFunc(string(safe), steers) {
			t.Errorf("%s is printed as %s", line, safe)
		}
	})
}

func FuzzReadableMessage(f *testing.F) {
	f.Add(`x","text":"`, "eight by\x7ftes, \"quoted\" C:\\new\n\u2028\x1b[2J caf\u00e9\"}")
	f.Add("ann", "")
	f.Fuzz(func(t *testing.T, user, text string) {
		if !utf8.ValidString(user + " " + text) {
			return
		}
		var out strings.Builder
		p, saved := printer{Writer: bufio.NewWriter(&out)}, time.Unix(1e9, 0)
		line, _ := json.Marshal(httpapi.Message{Channel: "club", Seq: 7, Time: saved, User: user, Text: &text})
		want := saved.Format(time.DateTime) + " club #7 <" + Printable(user) + "> " + Printable(text) + "\n"
		if err := errors.Join(p.message(line), p.Flush()); err != nil || out.String() != want {
			t.Errorf("%s is printed as %q, not %q: %v", line, out.String(), want, err)
		}
	})
}

func TestAPastedWordReachesTheCommandWhole(t *testing.T) {
	for _, word := range []string{".shardline/bin", "my dir", "it's", "a$HOME;b*", "\u212a"} {
		if got, err := exec.Command("sh", "-c", "printf %s "+ShellWord(word)).Output(); err != nil || string(got) != word {
			t.Errorf("%q arrives as %q: %v", word, got, err)
		}
	}
}
