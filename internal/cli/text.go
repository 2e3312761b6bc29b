package cli

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/shardline/shardline/internal/httpapi"
)

// steers reports whether a character could drive a terminal, start a line or reorder one.
func steers(r rune) bool {
	if r < utf8.RuneSelf {
		return r < ' ' || r == '\x7f'
	}
	return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// printable spells such characters out, as Go does.
func printable(text string) string {
	text = strings.ToValidUTF8(text, "\ufffd")
	if !strings.ContainsFunc(text, steers) {
		return text
	}
	var safe strings.Builder
	for _, r := range text {
		if steers(r) {
			safe.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			safe.WriteRune(r)
		}
	}
	return safe.String()
}

func printableLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}

// printableJSON escapes those of the same characters that JSON allows in a string. The value is unchanged.
func printableJSON(line []byte) []byte {
	var safe []byte
	for _, r := range string(line) {
		if r >= '\x7f' && steers(r) {
			safe = fmt.Appendf(safe, `\u%04x`, r)
		} else {
			safe = utf8.AppendRune(safe, r)
		}
	}
	return safe
}

// printer writes messages, which reach it as the API's JSON.
type printer struct {
	*bufio.Writer
	asJSON, toTerminal bool
}

func newPrinter(asJSON bool) printer {
	return printer{Writer: bufio.NewWriterSize(os.Stdout, 128<<10), asJSON: asJSON, toTerminal: isTerminal(os.Stdout)}
}

func (p printer) message(line []byte) error {
	if p.asJSON {
		if p.toTerminal {
			line = printableJSON(line)
		}
		_, _ = p.Write(line)
		return p.WriteByte('\n')
	}
	var m httpapi.Message
	if err := json.Unmarshal(line, &m); err != nil {
		return err
	}
	var text string
	if m.Text != nil {
		text = printable(*m.Text)
	} else {
		text = "[base64] " + base64.StdEncoding.EncodeToString(m.Base64)
	}
	_, err := fmt.Fprintf(p, "%s %s #%d <%s> %s\n", m.Time.Local().Format(time.DateTime), printable(m.Channel), m.Seq, printable(m.User), text)
	return err
}

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

func printJSON(w io.Writer, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintf(w, "%s\n", printableJSON(text))
	}
	return err
}

// table lines its rows up in columns when it is flushed.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer) table { return table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// readToken reads a file that holds one word, however an editor saved it.
func readToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	token := strings.Trim(string(text), "\ufeff \t\r\n")
	if err == nil && (token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' })) {
		err = fmt.Errorf("%s must hold one token, in ASCII and on one line", path)
	}
	return token, err
}
