package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline"
)

// maxRequestBytes holds the most channels that a request may name, each with the longest name.
const maxRequestBytes = 2 << 20

// params reads a query string and keeps the first thing wrong with it.
type params struct {
	url.Values
	err error
}

// parseParams refuses names that it does not know, since a misspelt bound would widen a range unseen.
func parseParams(query string, known ...string) *params {
	values, err := url.ParseQuery(query)
	p := &params{Values: values}
	if err != nil {
		p.failf("malformed query string: %v", err)
	}
	for name := range values {
		if !slices.Contains(known, name) {
			p.failf("unknown parameter %.40q: this request takes %s", name, cmp.Or(strings.Join(known, ", "), "none"))
		}
	}
	return p
}

// withoutParams makes a handler refuse every parameter.
func withoutParams(handle handler) handler {
	return func(s *Server, w http.ResponseWriter, r *http.Request) error {
		if p := parseParams(r.URL.RawQuery); p.err != nil {
			return p.err
		}
		return handle(s, w, r)
	}
}

func (p *params) failf(format string, args ...any) {
	if p.err == nil {
		p.err = problemf(CodeInvalid, format, args...)
	}
}

func (p *params) one(name string) string {
	if len(p.Values[name]) > 1 {
		p.failf("%s is given more than once", name)
	}
	return p.Get(name)
}

func (p *params) id(name string) shardline.ID {
	id, err := shardline.ParseID(p.one(name))
	if err != nil && p.Has(name) {
		p.failf("%s: %v", name, err)
	}
	return id
}

func (p *params) time(name string) time.Time {
	parsed, err := time.Parse(time.RFC3339, p.one(name))
	if err != nil && p.Has(name) {
		p.failf("%s: %.50q is not an RFC 3339 time such as 2027-01-05T09:00:00Z (in a URL, write + as %%2B)", name, p.Get(name))
	}
	if err == nil && parsed.IsZero() {
		// The zero time would mean no bound at all.
		return parsed.Add(time.Nanosecond)
	}
	return parsed
}

func (p *params) number(name string, least int) int {
	number, err := strconv.Atoi(p.one(name))
	if (err != nil || number < least) && p.Has(name) {
		p.failf("%s: %.40q is not a whole number of at least %d", name, p.Get(name), least)
	}
	return number
}

func readBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	tooLarge := func() error { return problemf(CodeTooLarge, "the body is over the limit of %d KiB", limit>>10) }
	if r.ContentLength > limit {
		return nil, tooLarge()
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, tooLarge()
	}
	if err != nil {
		return nil, problemf(CodeInvalid, "the body was cut short: %v", err)
	}
	return body, nil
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
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return problemf(CodeInvalid, "the body is not the JSON that this request takes: %.200v", err)
	}
	if decoder.InputOffset() != int64(len(body)) {
		return problemf(CodeInvalid, "the body goes on after its JSON value")
	}
	return nil
}
