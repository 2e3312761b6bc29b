package cli

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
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
		plain := printablePrefix(text)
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

// printablePrefix counts the bytes before the first that is not printable ASCII, eight at a time.
func printablePrefix(text string) (count int) {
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
