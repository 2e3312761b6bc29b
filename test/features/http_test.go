package features

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// line has the fields that the benchmarks check, from any line of JSON.
type line struct {
	ID, Name, Text, User string
	Seq, Count, Posts    int
	Online               bool
	Heads                []line
}

func (l line) whole() bool { return l.Text == text(l.Seq) }

// scan counts the right lines of an answer or a stream, up to want. It passes over events of other kinds.
func scan(answer io.Reader, kind string, want int, check func(n int, l line) bool) (right int) {
	lines, current := bufio.NewScanner(answer), ""
	lines.Buffer(nil, 1<<20)
	for n := 0; n < want && lines.Scan(); {
		if name, found := bytes.CutPrefix(lines.Bytes(), []byte("event: ")); found {
			current = string(name)
		} else if data := bytes.TrimPrefix(lines.Bytes(), []byte("data: ")); current == kind && bytes.HasPrefix(data, []byte("{")) {
			var l line
			must(json.Unmarshal(data, &l))
			right += one(check(n, l))
			n++
		}
	}
	return right
}

func anyWhole(_ int, l line) bool { return l.whole() }

func listed(j *job, backwards bool) func(int, line) bool {
	return func(n int, l line) bool { return l.whole() && l.ID == nth(j.IDs, n, backwards) }
}

type httpClient struct {
	ctx  context.Context
	peer *cluster.Node
}

// request takes a body of text, or a value for JSON.
func (h httpClient) request(method, path string, body any) io.ReadCloser {
	content, isText := body.(string)
	if !isText {
		content = string(cluster.Must(json.Marshal(body)))
	}
	request := cluster.Must(http.NewRequestWithContext(h.ctx, method, h.peer.API+"/v1/"+path, strings.NewReader(content)))
	request.Header.Set("Authorization", "Bearer "+h.peer.Token)
	response, err := http.DefaultClient.Do(request)
	if must(err); response.StatusCode >= 300 {
		panic(fmt.Sprintf("%s %s: %s", method, path, cluster.Must(io.ReadAll(response.Body))))
	}
	return response.Body
}

func (h httpClient) call(method, path string, body any, want int, check func(int, line) bool) int {
	answer := h.request(method, path, body)
	defer answer.Close()
	right := scan(answer, "", want, check)
	cluster.Must(io.Copy(io.Discard, answer))
	return right
}

func (h httpClient) write(method, path, body string) bool {
	return h.request(method, path, body).Close() == nil
}

func (h httpClient) stream(j *job, method, path string, body any) io.Reader {
	answer := h.request(method, path, body)
	j.tidy = append(j.tidy, func() { _ = answer.Close() })
	return answer
}

func (h httpClient) events(j *job, signals bool, last int) io.Reader {
	var channels []map[string]any
	for _, name := range j.Names {
		if channels = append(channels, map[string]any{"channel": name}); last > 0 {
			channels[len(channels)-1]["last"] = last
		}
	}
	return h.stream(j, "POST", "events", map[string]any{"channels": channels, "signals": signals})
}

func httpWay(b *testing.B, peer *cluster.Node) way {
	h := httpClient{b.Context(), peer}
	in := func(path string, j *job, rest ...any) string {
		return path + "?channel=" + url.QueryEscape(j.Channel) + fmt.Sprint(rest...)
	}
	return way{"http", map[string]func(*job) int{
		"post": func(j *job) int {
			return times(j.Want, func(i int) bool {
				return h.call("POST", in("messages", j), text(i+1), 1, func(_ int, l line) bool { return l.Seq == i+1 }) == 1
			})
		},
		"catch-up": func(j *job) int {
			return scan(h.stream(j, "GET", in("events", j, "&after=start"), ""), "message", j.Want, listed(j, false))
		},
		"subscribe": func(j *job) int { return scan(h.events(j, false, 1), "message", j.Want, anyWhole) },
		"history":   func(j *job) int { return h.call("GET", in("messages", j), "", j.Want, listed(j, false)) },
		"newest": func(j *job) int {
			return h.call("GET", in("messages", j, "&order=desc&limit=50"), "", j.Want, listed(j, true))
		},
		"message": func(j *job) int {
			return times(j.Want, func(i int) bool { return h.call("GET", in("messages", j, "&id=", j.IDs[i]), "", 1, anyWhole) == 1 })
		},
		"delete": func(j *job) int {
			return times(j.Want, func(i int) bool { return h.write("DELETE", in("messages", j, "&id=", j.IDs[i]), "") })
		},
		"mark": func(j *job) int {
			return times(j.Want, func(i int) bool { return h.write("PUT", in("state", j, "&name=read/", i), fmt.Sprint("read/", i)) })
		},
		"markers": func(j *job) int {
			return h.call("GET", in("state", j, "&prefix=read/"), "", j.Want, func(_ int, l line) bool { return l.Name != "" && l.Text == l.Name })
		},
		"reactions": func(j *job) int {
			path := in("state", j, "&count=true&about=", strings.Join(j.IDs, "&about="))
			return h.call("GET", path, "", j.Want, func(_ int, l line) bool { return l.Count == 1 })
		},
		"heads": h.heads, "watch": h.watch, "signal": h.signal, "presence": h.presence,
		"listen": func(j *job) int {
			return scan(h.events(j, true, 0), "signal_count", j.Want, func(_ int, l line) bool { return l.Count == 0 })
		},
	}}
}

func (h httpClient) heads(j *job) (right int) {
	h.call("POST", "heads", map[string]any{"channels": j.Names}, 1, func(_ int, l line) bool {
		right = times(len(l.Heads), func(i int) bool { return l.Heads[i].Posts == 1 })
		return true
	})
	return right
}

func (h httpClient) watch(j *job) int {
	heads := h.stream(j, "POST", "watch", map[string]any{"channels": j.Names, "preview": true})
	return scan(heads, "head", j.Want, func(_ int, l line) bool { return l.Posts == 1 })
}

func (h httpClient) signal(j *job) int {
	events := h.events(j, true, 0)
	for _, channel := range j.Names {
		h.write("POST", "signals?channel="+url.QueryEscape(channel), "typing")
	}
	return scan(events, "signal", j.Want, func(_ int, l line) bool { return l.Text == "typing" })
}

func (h httpClient) presence(j *job) int {
	return h.call("POST", "presence", map[string]any{"users": asked(j)}, j.Want, func(n int, l line) bool { return l.Online == (n == 0) })
}
