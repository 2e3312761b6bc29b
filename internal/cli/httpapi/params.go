package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline"
)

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

// actingFor returns the option for the parameter "user", if there is one. An empty name is an error, and not the peer's own.
func (p *params) actingFor() []shardline.SendOption {
	if !p.Has("user") {
		return nil
	}
	return []shardline.SendOption{shardline.As(p.one("user"))}
}

func (p *params) id(name string) shardline.ID {
	id, err := shardline.ParseID(p.one(name))
	if err != nil && p.Has(name) {
		p.failf("%s: %v", name, err)
	}
	return id
}

// ParseTime reads RFC 3339, which unlike package time allows a lower-case t and z.
func ParseTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil {
		return parsed, fmt.Errorf("%.50q is not an RFC 3339 time such as 2027-01-05T09:00:00Z", text)
	}
	return parsed, nil
}

func (p *params) time(name string) time.Time {
	parsed, err := ParseTime(p.one(name))
	if err != nil && p.Has(name) {
		p.failf("%s: %v (in a URL, write + as %%2B)", name, err)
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
