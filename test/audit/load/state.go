package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

const (
	stateChannels = 2
	// statePrefix begins each of the stateNames names, so that one query gives both the counts and the entries.
	statePrefix = "n"
	stateNames  = 3
	writeGap    = 2 * time.Second
	stateGap    = 500 * time.Millisecond
)

var errStateReset = errors.New("the state must be read again")

// keeper is a client that has channels' state. An empty value clears an entry.
type keeper interface {
	writeState(ctx context.Context, channel string, entry record.StateKey, value, key string) error
	readState(ctx context.Context, channel, about string) (stateNews, error)
	// followState returns when its follower ends.
	followState(ctx context.Context, channel, cursor string, take func(stateNews)) error
}

// stateNews is a read's answer or some changes.
type stateNews struct {
	Entries, Counts []stateLine
	Cursor          string
}

// stateLine is an entry or a count, as the HTTP API gives it.
type stateLine struct {
	record.StateKey
	User, Text string
	Cleared    bool
	Count      *int
}

// onlyAbout drops the changes that a follower gets beyond what was read.
func (news stateNews) onlyAbout(message string) stateNews {
	other := func(line stateLine) bool { return line.About != message }
	return stateNews{slices.DeleteFunc(news.Entries, other), slices.DeleteFunc(news.Counts, other), news.Cursor}
}

// after returns a view with the news.
func (news stateNews) after(last record.StateView) record.StateView {
	view := record.StateView{At: record.Now(), Values: map[string]string{}, Counts: map[string]int{}}
	maps.Copy(view.Values, last.Values)
	maps.Copy(view.Counts, last.Counts)
	for _, e := range news.Entries {
		if view.Values[record.EntryOf(e.Counted(), e.User)] = e.Text; e.Cleared {
			delete(view.Values, record.EntryOf(e.Counted(), e.User))
		}
	}
	for _, c := range news.Counts {
		if view.Counts[c.Counted()] = *c.Count; *c.Count == 0 {
			delete(view.Counts, c.Counted())
		}
	}
	return view
}

// startState starts a writer for each user, a follower on each peer, a reader that roams, and the stranger's.
func (l *Load) startState() {
	channels, users := l.Channels[:min(stateChannels, len(l.Channels))], map[string]bool{}
	keepers := slices.DeleteFunc(slices.Clone(l.Peers), func(p *Peer) bool { return p.keeper() == nil })
	repeat := func(read func(*rand.Rand)) {
		l.spawn(&l.listeners, func(random *rand.Rand) {
			for pause(l.listening, stateGap) {
				read(random)
			}
		})
	}
	for i, peer := range keepers {
		repeat(func(*rand.Rand) { l.readState(peer, record.StateRead{Channel: channels[i%len(channels)]}, true) })
		repeat(func(*rand.Rand) {
			if message := l.subjectIn(channels[0]); message != "" {
				l.readState(peer, record.StateRead{Channel: channels[0], About: message}, true)
			}
		})
		for _, channel := range channels {
			if !users[peer.User] {
				l.spawn(&l.talkers, func(random *rand.Rand) { l.keepWriting(random, peer, channel) })
			}
		}
		users[peer.User] = true
	}
	if len(keepers) > 0 {
		repeat(func(random *rand.Rand) {
			channel := pick(random, channels)
			l.readState(pick(random, keepers), record.StateRead{Channel: channel, About: pick(random, []string{"", l.subjectIn(channel)})}, false)
		})
	}
	if l.Stranger != nil && l.Stranger.keeper() != nil {
		repeat(func(*rand.Rand) {
			l.readState(l.Stranger, record.StateRead{Channel: channels[0], Forbidden: true}, false)
		})
	}
}

func (p *Peer) keeper() keeper {
	client, _ := p.client.(keeper)
	return client
}

// subjectIn returns the message that a channel's entries are about, once there is one.
func (l *Load) subjectIn(channel string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.acked[channel]) == 0 {
		return ""
	}
	return l.acked[channel][0]
}

// drawEntry gives each shared entry one writer too. Few HTTP peers may moderate.
func (l *Load) drawEntry(random *rand.Rand, peer *Peer, channel string) record.StateKey {
	entry := record.StateKey{Name: fmt.Sprint(statePrefix, random.IntN(stateNames))}
	if _, overHTTP := peer.client.(*httpClient); !overHTTP && random.IntN(4) == 0 {
		entry = record.StateKey{Name: statePrefix + "-of-" + peer.User, Shared: true}
	}
	if random.IntN(3) == 0 {
		entry.About = l.subjectIn(channel)
	}
	return entry
}

func (l *Load) keepWriting(random *rand.Rand, peer *Peer, channel string) {
	var done []record.StateWrite
	for pause(l.talking, about(random, writeGap)) {
		w := record.StateWrite{Channel: channel, User: peer.User, StateKey: l.drawEntry(random, peer, channel), N: len(done) + 1, Clears: random.IntN(4) == 0}
		if len(done) > 0 && random.IntN(4) == 0 {
			w = pick(random, done)
			w.Repeat = true
		} else {
			done = append(done, w)
		}
		l.writeState(peer, w)
	}
}

// writeState tries until the write is saved, its message has gone, or the load has ended.
func (l *Load) writeState(peer *Peer, w record.StateWrite) {
	key, value := strconv.Itoa(w.N), strconv.Itoa(w.N)
	if w.Clears {
		value = ""
	}
	for more := true; more; {
		var attempt record.Call
		peer.call(l.settling, &attempt, func(ctx context.Context) error {
			return peer.keeper().writeState(ctx, w.Channel, w.StateKey, value, key)
		})
		w.Attempts = append(w.Attempts, attempt)
		more = attempt.Outcome != record.OK && !record.LacksMessage(attempt) && pause(l.settling, max(attempt.Hint, stateGap))
	}
	l.Out.Write(record.Entry{StateWrite: &w})
}

func (l *Load) readState(peer *Peer, read record.StateRead, follows bool) {
	var news stateNews
	peer.call(l.listening, &read.Call, func(ctx context.Context) (err error) {
		news, err = peer.keeper().readState(ctx, read.Channel, read.About)
		return err
	})
	if read.Outcome == record.OK {
		read.Views = []record.StateView{news.after(record.StateView{})}
	}
	if read.Outcome == record.OK && follows {
		read.Follow = &record.Call{Peer: peer.Name, Began: record.Now()}
		err := peer.keeper().followState(l.listening, read.Channel, news.Cursor, func(changes stateNews) {
			read.Views = append(read.Views, changes.onlyAbout(read.About).after(read.Views[len(read.Views)-1]))
		})
		conclude(l.listening, read.Follow, err)
		read.Reset = errors.Is(err, errStateReset)
	}
	l.Out.Write(record.Entry{StateRead: &read})
}
