package keyfile

import (
	"fmt"
	"io"
	"os"
	"strings"
)

// ReadSmall reads a whole file. The limit makes a disk image or a device, named by mistake, fail at once.
func ReadSmall(path string, limitBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, limitBytes+1))
	if int64(len(text)) > limitBytes {
		return nil, fmt.Errorf("%s is over the limit of %d KiB", path, limitBytes>>10)
	}
	return text, err
}

// ReadText reads a file without the space and byte order mark that an editor may put around it.
func ReadText(path string, limitBytes int64) (string, error) {
	text, err := ReadSmall(path, limitBytes)
	return strings.Trim(string(text), "\ufeff \t\r\n"), err
}

// ReadToken reads a file that holds one word, such as a grant.
func ReadToken(path string, limitBytes int64) (string, error) {
	token, err := ReadText(path, limitBytes)
	if err == nil && (token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' })) {
		err = fmt.Errorf("%s must hold one token, in ASCII and on one line", path)
	}
	return token, err
}
