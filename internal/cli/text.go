package cli

import (
	"bufio"
	"encoding/binary"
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

	"github.com/tidwall/gjson"
	"golang.org/x/term"
)

// steers reports whether a character could drive a terminal, start a line or reorder one.
func steers(r rune) bool {
	if r < utf8.RuneSelf {
		return r < ' ' || r == '\x7f'
	}
	return unicode.IsControl(r) || r == '\u2028' || r == '\u2029' || unicode.Is(unicode.Bidi_Control, r)
}

// Printable spells out, as Go does, the characters that could drive a terminal.
func Printable(text string) string { return string(appendPrintable(nil, text)) }

func appendPrintable(dst []byte, text string) []byte {
	for text != "" {
		plain := plainPrefix(text)
		if dst, text = append(dst, text[:plain]...), text[plain:]; text == "" {
			break
		}
		r, size := utf8.DecodeRuneInString(text)
		if text = text[size:]; steers(r) {
			dst = append(dst, strings.Trim(strconv.QuoteRuneToASCII(r), "'")...)
		} else {
			dst = utf8.AppendRune(dst, r)
		}
	}
	return dst
}

// plainPrefix counts the bytes before the first that is not printable ASCII, eight at a time.
func plainPrefix(text string) (count int) {
	const ones = 0x0101010101010101
	for ; count+8 <= len(text); count += 8 {
		if word := binary.LittleEndian.Uint64([]byte(text[count : count+8])); ((word-' '*ones)|(word+ones)|word)&(0x80*ones) != 0 {
			break
		}
	}
	for count < len(text) && text[count]-' ' <= '~'-' ' {
		count++
	}
	return count
}

// appendUnescaped is appendPrintable for the inside of one of the API's JSON strings.
func appendUnescaped(dst []byte, text string) []byte {
	for {
		plain, _, found := strings.Cut(text, `\`)
		if dst = appendPrintable(dst, plain); !found {
			return dst
		}
		r, _, rest, err := strconv.UnquoteChar(text[len(plain):], '"')
		if err != nil {
			r, rest = '\\', text[len(plain)+1:]
		}
		dst, text = appendPrintable(dst, string(r)), rest
	}
}

func printableLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = Printable(line)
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
	// encoding/json would take ten times as long as fetching the message did. The payload comes last,
	// and its name with bare quotes cannot be part of another field.
	mark := ""
	fields, payload, isText := strings.Cut(string(line), `,"text":"`)
	if !isText {
		mark = "[base64] "
		fields, payload, _ = strings.Cut(fields, `,"base64":"`)
	}
	var saved time.Time
	var channel, seq, user string
	gjson.Parse(fields).ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "time":
			saved = value.Time()
		case "channel":
			channel = value.Str
		case "seq":
			seq = value.Raw
		case "user":
			user = value.Str
		}
		return true
	})
	out := saved.Local().AppendFormat(p.AvailableBuffer(), time.DateTime)
	for _, part := range [...]string{" ", channel, " #", seq, " <", user, "> ", mark} {
		out = appendPrintable(out, part)
	}
	_, err := p.Write(append(appendUnescaped(out, strings.TrimSuffix(payload, `"}`)), '\n'))
	return err
}

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// PrintJSON writes a value indented, and safe for a terminal.
func PrintJSON(w io.Writer, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintf(w, "%s\n", printableJSON(text))
	}
	return err
}

// Table lines its rows up in columns when it is flushed.
type Table struct{ *tabwriter.Writer }

// NewTable starts a table.
func NewTable(w io.Writer) Table { return Table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

// Row adds a row, with its cells made printable.
func (t Table) Row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Printable(fmt.Sprint(cell))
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

// ShellWord quotes a word for pasting into a shell, if it needs that.
func ShellWord(word string) string {
	if strings.Trim(strings.ToLower(word), "abcdefghijklmnopqrstuvwxyz0123456789/._-") == "" {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
