package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/bits"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline"
)

// AppendMessage appends a Message and a newline. A catch-up is gigabytes of these, and
// encoding/json took longer to write them than the peer to fetch and verify them.
func AppendMessage(dst []byte, m shardline.Message) []byte {
	dst = append(append(dst, `{"id":"`...), m.ID.String()...)
	dst = appendString(append(dst, `","channel":`...), []byte(m.Channel))
	dst = strconv.AppendUint(append(dst, `,"seq":`...), m.Seq, 10)
	dst = m.Time.AppendFormat(append(dst, `,"time":"`...), time.RFC3339Nano)
	dst = base64.RawURLEncoding.AppendEncode(append(dst, `","sender":"`...), m.Sender[:])
	dst = appendString(append(dst, `","user":`...), []byte(m.User))
	dst = appendString(append(dst, `,"key":`...), []byte(m.Key))
	dst = appendIDIfSet(dst, "first_id", m.FirstID)
	switch {
	case m.Lost:
		return append(dst, `,"deleted":true,"lost":true}`+"\n"...)
	case m.Deleted:
		return append(dst, `,"deleted":true}`+"\n"...)
	case !m.Deletes.IsZero():
		return append(append(append(dst, `,"deletes":"`...), m.Deletes.String()...), "\"}\n"...)
	}
	return appendLastValue(dst, m.Payload)
}

// AppendStateChange appends a StateChange and a newline.
func AppendStateChange(dst []byte, c shardline.StateChange) []byte {
	dst = append(append(dst, `{"id":"`...), c.ID.String()...)
	dst = appendString(append(dst, `","channel":`...), []byte(c.Channel))
	dst = c.Time.AppendFormat(append(dst, `,"time":"`...), time.RFC3339Nano)
	dst = base64.RawURLEncoding.AppendEncode(append(dst, `","sender":"`...), c.Sender[:])
	dst = appendString(append(dst, `","name":`...), []byte(c.Name))
	dst = appendString(append(dst, `,"user":`...), []byte(c.User))
	if c.Shared {
		dst = appendString(append(dst, `,"shared":true,"by":`...), []byte(c.By))
	}
	dst = appendString(append(dst, `,"key":`...), []byte(c.Key))
	dst = appendIDIfSet(appendIDIfSet(appendIDIfSet(dst, "about", c.About), "first_id", c.FirstID), "deletes", c.Deletes)
	if c.NameHash != "" {
		dst = appendString(append(dst, `,"name_hash":`...), []byte(c.NameHash))
	}
	if c.Cleared {
		return append(dst, `,"cleared":true}`+"\n"...)
	}
	return appendLastValue(dst, c.Value)
}

func appendIDIfSet(dst []byte, field string, id shardline.ID) []byte {
	if id.IsZero() {
		return dst
	}
	dst = append(append(append(dst, `,"`...), field...), `":"`...)
	return append(append(dst, id.String()...), '"')
}

// appendLastValue appends a payload or a value, and ends the line.
func appendLastValue(dst, value []byte) []byte {
	if utf8.Valid(value) {
		return append(appendString(append(dst, `,"text":`...), value), "}\n"...)
	}
	return append(base64.StdEncoding.AppendEncode(append(dst, `,"base64":"`...), value), "\"}\n"...)
}

// appendString appends UTF-8 as a JSON string.
func appendString(dst, text []byte) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	for {
		plain := plainPrefix(text)
		if dst, text = append(dst, text[:plain]...), text[plain:]; len(text) == 0 {
			return append(dst, '"')
		}
		size := 1
		switch c := text[0]; {
		case c == '"' || c == '\\':
			dst = append(dst, '\\', c)
		case c == '\n':
			dst = append(dst, `\n`...)
		case c < ' ':
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&0xf])
		default:
			// Some languages' line splitters break at these three.
			var r rune
			if r, size = utf8.DecodeRune(text); r == '\u0085' || r == '\u2028' || r == '\u2029' {
				dst = append(dst, '\\', 'u', hex[r>>12], hex[r>>8&0xf], hex[r>>4&0xf], hex[r&0xf])
			} else {
				dst = append(dst, text[:size]...)
			}
		}
		text = text[size:]
	}
}

// plainPrefix counts the bytes before the first that may need an escape, eight at a time.
func plainPrefix(text []byte) (count int) {
	const ones = 0x0101010101010101
	// The top bit is set in the lowest byte of the word that is under limit, and in none below it.
	under := func(word, limit uint64) uint64 { return (word - limit*ones) &^ word & (0x80 * ones) }
	for ; count+8 <= len(text); count += 8 {
		word := binary.LittleEndian.Uint64(text[count:])
		// 0xc2 and 0xe2, which differ in one bit, begin the line breaks beyond ASCII.
		found := under(word, ' ') | under(word^'"'*ones, 1) | under(word^'\\'*ones, 1) | under((word|0x20*ones)^0xe2*ones, 1)
		if found != 0 {
			return count + bits.TrailingZeros64(found)/8
		}
	}
	for _, c := range text[count:] {
		if c < ' ' || c == '"' || c == '\\' || c|0x20 == 0xe2 {
			break
		}
		count++
	}
	return count
}

func writeJSON(w http.ResponseWriter, status int, contentType string, body any) {
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	encodeLine(w, body)
}

// encodeLine drops errors: these types always encode, and a client that has gone needs no answer.
func encodeLine(w io.Writer, value any) {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value)
	// Of the line breaks that appendString escapes, encoding/json leaves this one.
	_, _ = w.Write(bytes.ReplaceAll(line.Bytes(), []byte("\u0085"), []byte(`\u0085`)))
}
