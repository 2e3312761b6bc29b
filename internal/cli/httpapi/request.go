package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/shardline/shardline"
)

// maxRequestBytes holds the most channels that a request may name, each with the longest name.
const maxRequestBytes = 2 << 20

func readBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	tooLarge := func() error { return problemf(CodeTooLarge, "the body is over the limit of %d KiB", limit>>10) }
	if r.ContentLength > limit {
		return nil, tooLarge()
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, tooLarge()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// The stall may have been this process's own, so the request is worth repeating.
		return nil, &shardline.RefusedError{Reason: "the body did not arrive in time", RetryAfter: time.Second}
	}
	if err != nil {
		return nil, problemf(CodeInvalid, "the body was cut short: %v", err)
	}
	return body, nil
}

// discardBody reads what is left of a request that is turned away. Most clients write all of it before they read,
// and would otherwise get a broken pipe in place of the answer.
func discardBody(r *http.Request) {
	const most = 64 << 20
	if r.ContentLength <= most && r.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, r.Body, most)
	}
}

// readText reads a body that may have come from a file saved by an editor.
func readText(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := readBody(w, r, maxRequestBytes)
	if err == nil && !utf8.Valid(body) {
		return nil, problemf(CodeInvalid, "the body is not UTF-8")
	}
	return bytes.Trim(body, "\ufeff \t\r\n"), err
}

func readJSON(w http.ResponseWriter, r *http.Request, into any) error {
	body, err := readText(w, r)
	if err != nil {
		return err
	}
	// Unlike encoding/json, this refuses a name that repeats or has another case, and half of a character.
	if err := json.Unmarshal(body, into, json.RejectUnknownMembers(true)); err != nil {
		return problemf(CodeInvalid, "the body is not the JSON that this request takes: %.200v", err)
	}
	return nil
}
