package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// plan gives each line of a file its ID in a network. It depends only on the file and the number of shards, so a second run goes on
// where the first was killed. It keeps no text.
type plan struct {
	netmap   *netmap.Map
	channels map[string]*channel
	// ordered has the channels as the file first names them.
	ordered                 []*channel
	messages, entries, keys uint64
	// held has the keys that name no channel, so that every shard gets them.
	held []heldKey
	// trails has, by apply.TrailOf, the IDs that some messages had before an earlier move.
	trails map[string][]chain.ID
	// skipped counts the entries about deleted messages.
	skipped uint64
	// records counts each shard's, and latest is its last time.
	records []uint64
	latest  []dated
	end     *line
}

type heldKey struct {
	hash  string
	stamp chain.Stamp
	seq   uint64
}

type dated struct {
	span
	stamp chain.Stamp
}

// label stands for an ID of the file's, which may be any text.
type label [16]byte

func labelOf(text string) label {
	if text == "" {
		return label{}
	}
	sum := sha256.Sum256([]byte(text))
	return label(sum[:])
}

type channel struct {
	name     string
	shard    uint32
	firstSeq uint64
	// expiredDeletions counts those before firstSeq.
	expiredDeletions uint64
	messages         []message
	entries          []entry
	// deletions are the lines that name another message, and places has the index of each message that some line names.
	deletions []deletion
	places    map[label]int
	// earlierIDs has the plan's trails by the index of their messages.
	earlierIDs map[int][]chain.ID
	lastMs     millisecond
}

type message struct {
	label   label
	stamp   chain.Stamp
	origin  origin
	kind    uint8
	deleted bool
	// moved is set if it cannot keep the stamp of its exported ID.
	moved bool
	// formerIDs counts those that it has had, and traced is set if aliases are to lead back to them.
	formerIDs uint8
	traced    bool
}

type deletion struct {
	span
	index  int
	target string
}

// entry is a current value, or else a write that has ended.
type entry struct {
	dated
	origin origin
	ended  bool
	about  label
	// owner stands for the user, slot also for the name, and value for the payload.
	owner, slot, value label
}

func newPlan(m *netmap.Map) *plan {
	return &plan{
		netmap: m, channels: map[string]*channel{}, trails: map[string][]chain.ID{},
		records: make([]uint64, len(m.Shards)), latest: make([]dated, len(m.Shards)),
	}
}

func (c *channel) hasAllExpired() bool { return len(c.messages) == 0 && c.firstSeq > 1 }

func (c *channel) idAt(index int) chain.ID {
	return chain.NewID(c.messages[index].stamp, c.shard, 0, c.firstSeq+uint64(index))
}

func entryOf(l *line) entry {
	return entry{
		dated: dated{l.span, l.stamp}, origin: originOf(l.exported), ended: l.Ended != "", about: labelOf(l.About),
		owner: labelOf(l.User), slot: labelOf(l.User + "\x00" + l.nameHash()), value: labelOf(string(l.payload())),
	}
}

// add takes the file's next line.
func (p *plan) add(l *line) error {
	if p.end != nil {
		return l.errorf("it follows the end line, which is line %d", p.end.number)
	} else if l.End {
		p.end = l
		return nil
	} else if of, former, isTrail := apply.ParseTrail(l.Held); isTrail {
		p.trails[of], p.keys = append(p.trails[of], former), p.keys+1
		return nil
	} else if l.Held != "" {
		p.held, p.keys = append(p.held, heldKey{l.Held, l.stamp, max(l.exported.Seq(), 1)}), p.keys+1
		return nil
	}
	c := p.channels[l.Channel]
	if c == nil {
		c = &channel{name: l.Channel, shard: p.netmap.Home(l.Channel), firstSeq: 1}
		p.channels[c.name], p.ordered = c, append(p.ordered, c)
	}
	if l.Expired > 0 && len(c.messages) > 0 || c.hasAllExpired() && (l.isMessage() || l.Expired > 0) {
		return l.errorf(`channel %q can have either messages or one line with "expired"`, c.name)
	} else if l.Expired > 0 {
		c.firstSeq = l.Expired + 1
		p.records[c.shard]++
	}
	if l.ExpiredDeletions != nil {
		if len(c.messages) == 0 && l.Expired == 0 || *l.ExpiredDeletions >= c.firstSeq {
			return l.errorf("it must follow the first message of channel %q, and count only messages before that", l.Channel)
		}
		c.expiredDeletions = *l.ExpiredDeletions
		return nil
	}
	if l.stamp > p.latest[c.shard].stamp {
		p.latest[c.shard] = dated{l.span, l.stamp}
	}
	switch {
	case l.isMessage():
		p.messages++
		return c.addMessage(l)
	case l.Ended != "":
		p.keys++
	default:
		p.entries++
	}
	c.entries = append(c.entries, entryOf(l))
	return nil
}

func (c *channel) addMessage(l *line) error {
	index := len(c.messages)
	if index == 0 && l.Seq != nil {
		c.firstSeq = *l.Seq
	}
	if next := c.firstSeq + uint64(index); l.Seq != nil && *l.Seq != next {
		return l.errorf("it has seq %d, and the next in channel %q is %d", *l.Seq, c.name, next)
	}
	if index > 0 && l.stamp < c.messages[index-1].stamp {
		return l.errorf("it is earlier than the message before it in channel %q, of %s; sort each channel's messages by time",
			c.name, c.messages[index-1].stamp.Time().Format(time.RFC3339Nano))
	}
	if err := c.lastMs.add(l, c.firstSeq+uint64(index)); err != nil {
		return err
	}
	if l.Deletes != "" {
		c.deletions = append(c.deletions, deletion{l.span, index, l.Deletes})
	}
	m := message{label: labelOf(l.ID), stamp: l.stamp, kind: uint8(l.kind()), deleted: l.Deleted || l.Lost, formerIDs: uint8(len(l.formerIDs()))}
	if l.exported.Seq() == c.firstSeq+uint64(index) {
		m.origin, m.moved = originOf(l.exported), l.exported.Stamp() != l.stamp
	}
	c.messages = append(c.messages, m)
	return nil
}

// eachMessage reads the plan's file again.
func (p *plan) eachMessage(ctx context.Context, f *file, visit func(c *channel, index int, l *line) error) error {
	next := make(map[*channel]int, len(p.ordered))
	return f.eachLine(ctx, func(l *line) error {
		if !l.isMessage() {
			return nil
		}
		c := p.channels[l.Channel]
		next[c]++
		return visit(c, next[c]-1, l)
	})
}

// finish follows the last line.
func (p *plan) finish() error {
	switch end := p.end; {
	case end == nil:
		return errors.New(`the file has no end line, so it may be cut short; a whole one ends with {"end":true}`)
	case end.Messages != nil && *end.Messages != p.messages:
		return end.errorf("it counts %d messages, and the file has %d", *end.Messages, p.messages)
	case end.Entries != nil && *end.Entries != p.entries:
		return end.errorf("it counts %d entries of state, and the file has %d", *end.Entries, p.entries)
	case end.Keys != nil && *end.Keys != p.keys:
		return end.errorf("it counts %d send keys, and the file has %d", *end.Keys, p.keys)
	}
	for _, c := range p.ordered {
		c.findNamed()
		values := c.values()
		if err := cmp.Or(c.followDeletions(), c.settleEntries()); err != nil {
			return err
		}
		p.skipped += values - c.values()
		p.records[c.shard] += uint64(len(c.messages) + len(c.entries))
		if len(p.held) > 0 {
			p.records[c.shard] += c.traceSubjects(p.trails)
		}
	}
	p.separateStamps()
	for shard := range p.records {
		p.records[shard] += uint64(len(p.held))
	}
	return nil
}

// traceSubjects marks the messages that a held key may be about, and returns how many aliases they take. A write's key is held
// because a later write has changed its entry, so that one has a line.
func (c *channel) traceSubjects(trails map[string][]chain.ID) (aliases uint64) {
	c.earlierIDs = map[int][]chain.ID{}
	for _, e := range c.entries {
		if place, isAbout := c.places[e.about]; isAbout && !c.messages[place].traced {
			m := &c.messages[place]
			if m.origin != 0 && len(trails) > 0 {
				c.earlierIDs[place] = trails[apply.TrailOf(c.name, chain.NewID(m.stamp, uint32(m.origin)-1, 0, c.firstSeq+uint64(place)))]
			}
			m.traced, aliases = true, aliases+uint64(int(m.formerIDs)+len(c.earlierIDs[place]))
		}
	}
	return aliases
}

func (c *channel) values() (count uint64) {
	for _, e := range c.entries {
		if !e.ended {
			count++
		}
	}
	return count
}

// nowhere is the place of a label that no message has.
const nowhere = -1

func (c *channel) findNamed() {
	if len(c.deletions)+len(c.entries) == 0 {
		return
	}
	c.places = map[label]int{}
	for _, d := range c.deletions {
		c.places[labelOf(d.target)] = nowhere
	}
	for _, e := range c.entries {
		c.places[e.about] = nowhere
	}
	delete(c.places, label{})
	for i, m := range c.messages {
		if _, named := c.places[m.label]; named {
			c.places[m.label] = i
		}
	}
}

// followDeletions marks the messages whose text must never be stored.
func (c *channel) followDeletions() error {
	for _, d := range c.deletions {
		switch place := c.places[labelOf(d.target)]; {
		case place == nowhere && !c.gone(d.target).IsZero():
		case place == nowhere || place >= d.index || wire.Kind(c.messages[place].kind) == wire.Kind_KIND_DELETION:
			return d.errorf("it deletes %.60q, which is no earlier post of channel %q", d.target, c.name)
		default:
			c.messages[place].deleted = true
		}
	}
	c.deletions = nil
	return nil
}

// gone returns the new ID of a message that had expired or been lost before the export, or zero if the text names none.
func (c *channel) gone(text string) chain.ID {
	id, err := chain.ParseID(text)
	index := id.Seq() - c.firstSeq
	if err != nil || id.Seq() == 0 || id.Seq() >= c.firstSeq && (index >= uint64(len(c.messages)) || wire.Kind(c.messages[index].kind) != wire.Kind_KIND_LOST) {
		return chain.ID{}
	}
	return chain.NewID(id.Stamp(), c.shard, 0, id.Seq())
}

// newID returns that of a message which some line names.
func (c *channel) newID(text string) chain.ID {
	if place, named := c.places[labelOf(text)]; named && place >= 0 {
		return c.idAt(place)
	}
	return c.gone(text)
}

// settleEntries puts them in the order of their log, and leaves out those that have gone with their messages.
func (c *channel) settleEntries() error {
	if len(c.entries) == 0 {
		return nil
	}
	values, counts := map[[2]label]dated{}, map[[2]label]int{}
	for _, e := range c.entries {
		place, isAbout := c.places[e.about]
		limit := keyed.MaxEntries
		if isAbout {
			limit = keyed.MaxEntriesAbout
		}
		slot, owner := [2]label{e.about, e.slot}, [2]label{e.about, e.owner}
		switch {
		case isAbout && (place < 0 || wire.Kind(c.messages[place].kind) == wire.Kind_KIND_DELETION):
			return e.errorf(`its "about" is not the id of a post of channel %q`, c.name)
		case e.ended:
			continue
		case values[slot].number != 0:
			return e.errorf("line %d sets the same entry; keep only the latest value", values[slot].number)
		case counts[owner] >= limit && e.origin == 0:
			// An export can have more, since a recovery saves what was acknowledged whatever the limit.
			return e.errorf("its owner can have only %d such entries in channel %q", limit, c.name)
		}
		values[slot], counts[owner] = e.dated, counts[owner]+1
	}
	for _, e := range c.entries {
		// In the log it would end that value.
		if value, has := values[[2]label{e.about, e.slot}]; has && e.ended && e.stamp >= value.stamp {
			return e.errorf("its write has ended, and is no earlier than the entry's value in line %d", value.number)
		}
	}
	c.entries = slices.DeleteFunc(c.entries, func(e entry) bool {
		place, isAbout := c.places[e.about]
		return isAbout && c.messages[place].deleted
	})
	slices.SortFunc(c.entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.stamp, b.stamp), cmp.Compare(a.number, b.number)) })
	return nil
}
