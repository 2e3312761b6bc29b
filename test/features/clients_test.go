package features

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func must(err error) { cluster.Must(0, err) }

// A job is one timed use of a feature. It must give Want right answers.
type job struct {
	Channel string   `json:"channel"`
	Names   []string `json:"names"`
	IDs     []string `json:"ids"`
	Want    int      `json:"want"`

	// tidy runs after the clock has stopped.
	tidy []func()
	// untimed stops the clock for a step.
	untimed func(step func())
}

func (j *job) finish() {
	for _, tidy := range j.tidy {
		tidy()
	}
	j.tidy = nil
}

// A way is one interface's functions, by feature. Each returns its number of right answers.
type way struct {
	name     string
	features map[string]func(*job) (right int)
}

// text is the payload of a channel's message, by which a reader checks it.
func text(seq int) string { return fmt.Sprint(seq, strings.Repeat(" lorem ipsum", 16)) }

func one(right bool) int {
	if right {
		return 1
	}
	return 0
}

// times counts the calls that were right.
func times(count int, call func(i int) bool) (right int) {
	for i := range count {
		right += one(call(i))
	}
	return right
}

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func everything() access.Grant {
	return access.Grant{Read: access.Everything(), Post: access.Everything(), Moderate: access.Everything(), Tail: true, Presence: true}
}

// stock saves what the jobs read.
type stock struct {
	b      *testing.B
	writer *shardline.Peer
	made   int
}

func (s *stock) fresh() string {
	s.made++
	return fmt.Sprint("room-", s.made, "/")
}

func (s *stock) channel(messages int) *job {
	j := &job{Channel: s.fresh(), Want: messages}
	for done := 0; done < messages; {
		var sends []*shardline.Pending
		for ; done < messages && len(sends) < 500; done++ {
			sends = append(sends, s.writer.SendAsync(j.Channel, []byte(text(done+1))))
		}
		for _, send := range sends {
			j.IDs = append(j.IDs, cluster.Must(send.Wait(s.b.Context())).ID.String())
		}
	}
	return j
}

func (s *stock) sidebar(channels int) *job {
	j := &job{Names: numbered(s.fresh(), channels), Want: channels}
	for _, channel := range j.Names {
		cluster.Must(s.writer.Send(s.b.Context(), channel, []byte(text(1))))
	}
	return j
}

func (s *stock) markers(count int) *job {
	j := &job{Channel: s.fresh(), Want: count}
	for _, name := range numbered("read/", count) {
		must(s.writer.SetState(s.b.Context(), j.Channel, shardline.StateKey{Name: name}, []byte(name)))
	}
	return j
}

func (s *stock) reactions(messages int) *job {
	j := s.channel(messages)
	for _, id := range parsed(j.IDs) {
		must(s.writer.SetState(s.b.Context(), j.Channel, shardline.StateKey{Name: "m/like", About: id}, nil))
	}
	return j
}

func (s *stock) blank(count int) *job { return &job{Channel: s.fresh(), Want: count} }

func (s *stock) quiet(channels int) *job {
	return &job{Names: numbered(s.fresh(), channels), Want: channels}
}

// newest lists the last 50 of a channel's messages.
func (s *stock) newest(messages int) *job {
	j := s.channel(messages)
	j.IDs, j.Want = j.IDs[messages-50:], 50
	return j
}

// scattered lists 20 messages from all over a channel.
func (s *stock) scattered(messages int) *job {
	all := s.channel(messages)
	j := &job{Channel: all.Channel, Want: 20}
	for i := range j.Want {
		j.IDs = append(j.IDs, all.IDs[i*messages/j.Want])
	}
	return j
}

// BenchmarkClients times what apps do. Sizes count posts, messages, entries, channels or users.
func BenchmarkClients(b *testing.B) {
	c := cluster.Up(b, cluster.Size{Shards: 4, Bridges: 3, Peers: 1})
	c.Operate("network", "set", "--user-message-rate=1000000", "--user-message-burst=1000000", "--channel-message-rate=1000000",
		"--channel-message-burst=1000000", "--channel-byte-rate=1000000000", "--channel-byte-burst=1000000000",
		"--user-join-rate=1000000", "--user-read-rate=1000000")
	ways := []way{goWay(b, c), httpWay(b, c.Peers[0]), commandWay(b, c.Peers[0]), mobileWay(b, c), typeScriptWay(b, c)}
	s := &stock{b: b, writer: open(c, "writer")}
	for _, feature := range []struct {
		name    string
		usual   int
		prepare func(size int) *job
		// uses is set if a job changes what it was given.
		uses bool
	}{
		{"post", 20, s.blank, true},
		{"burst", 200, s.blank, true},
		{"catch-up", 5000, s.channel, false},
		{"subscribe", 200, s.sidebar, false},
		{"resume", 200, s.sidebar, false},
		{"history", 1000, s.channel, false},
		{"newest", 5000, s.newest, false},
		{"message", 5000, s.scattered, false},
		{"delete", 20, s.channel, true},
		{"mark", 20, s.blank, true},
		{"markers", 200, s.markers, false},
		{"reactions", 20, s.reactions, false},
		{"heads", 200, s.sidebar, false},
		{"watch", 200, s.sidebar, false},
		{"signal", 1, s.quiet, true},
		{"listen", 200, s.quiet, true},
		{"presence", 100, s.quiet, false},
	} {
		for _, size := range []int{feature.usual, 10 * feature.usual} {
			var j *job
			prepare := func() *job {
				if j == nil || feature.uses {
					j = feature.prepare(size)
				}
				return j
			}
			for _, way := range ways {
				if use := way.features[feature.name]; use != nil {
					b.Run(fmt.Sprintf("%s/%d/%s", feature.name, size, way.name), func(b *testing.B) { measure(b, prepare, use) })
				}
			}
		}
	}
}

func measure(b *testing.B, prepare func() *job, use func(*job) int) {
	untimed := func(step func()) {
		b.StopTimer()
		step()
		b.StartTimer()
	}
	for b.Loop() {
		var j job
		untimed(func() { j = *prepare() })
		j.untimed = untimed
		right := use(&j)
		if untimed(j.finish); right != j.Want {
			b.Fatalf("%d right answers of %d", right, j.Want)
		}
	}
}
