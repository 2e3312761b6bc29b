package cli

import (
	"bufio"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// printer writes messages and changes of state, which reach it as the API's JSON.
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
	// Even gjson would halve a download's speed if it scanned the payload. That comes last, and its
	// name with bare quotes cannot be part of another field.
	mark := ""
	fields, payload, isText := strings.Cut(string(line), `,"text":"`)
	if !isText {
		mark = "[base64] "
		fields, payload, _ = strings.Cut(fields, `,"base64":"`)
	}
	var saved time.Time
	var channel, place, user string
	gjson.Parse(fields).ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "time":
			saved = value.Time()
		case "channel":
			channel = value.Str
		case "seq":
			place = " #" + value.Raw
		case "name":
			place = " {" + value.Str + "}"
		case "about":
			place += " about " + value.Str
		case "cleared":
			mark = "[cleared]"
		case "user", "by":
			user = value.Str
		case "first_id":
			mark = "[recovered] " + mark
		case "deleted":
			mark = "[deleted]"
		case "lost":
			mark = "[lost]"
		case "deletes":
			mark = "[deletes " + value.Str + "]"
		}
		return true
	})
	out := saved.Local().AppendFormat(p.AvailableBuffer(), time.DateTime)
	for _, part := range [...]string{" ", channel, place, " <", user, "> ", mark} {
		out = appendPrintable(out, part)
	}
	_, err := p.Write(append(appendUnescaped(out, strings.TrimSuffix(payload, `"}`)), '\n'))
	return err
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
