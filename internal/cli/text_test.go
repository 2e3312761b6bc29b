package cli

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"
	"unicode/utf8"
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

func TestAPastedWordReachesTheCommandWhole(t *testing.T) {
	for _, word := range []string{".shardline/bin", "my dir", "it's", "a$HOME;b*", "\u212a"} {
		if got, err := exec.Command("sh", "-c", "printf %s "+ShellWord(word)).Output(); err != nil || string(got) != word {
			t.Errorf("%q arrives as %q: %v", word, got, err)
		}
	}
}
