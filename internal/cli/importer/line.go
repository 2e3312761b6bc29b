package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// line is a message, an entry of state, a send key alone or the end. docs/import.md describes each.
type line struct {
	ID      string       `json:"id"`
	Channel string       `json:"channel"`
	Time    time.Time    `json:"time"`
	Sender  identity.Key `json:"sender"`
	User    string       `json:"user"`
	Key     string       `json:"key"`
	FirstID chain.ID     `json:"first_id"`
	Text    *string      `json:"text"`
	Base64  []byte       `json:"base64"`

	Seq     *uint64 `json:"seq"`
	Deleted bool    `json:"deleted"`
	Lost    bool    `json:"lost"`
	Deletes string  `json:"deletes"`

	Name   *string `json:"name"`
	About  string  `json:"about"`
	Shared bool    `json:"shared"`
	By     string  `json:"by"`

	Expired          uint64  `json:"expired"`
	ExpiredDeletions *uint64 `json:"expired_deletions"`

	Ended string `json:"ended"`
	Held  string `json:"held"`

	End      bool    `json:"end"`
	Messages *uint64 `json:"messages"`
	Entries  *uint64 `json:"entries"`
	Keys     *uint64 `json:"keys"`

	span
	// stamp is the one that it would like to keep.
	stamp chain.Stamp
	// exported is its ID if that has the form of one, or else zero.
	exported chain.ID
}

// span is where a line is in its file.
type span struct {
	number uint64
	offset int64
	size   int32
}

func (s span) errorf(format string, args ...any) error {
	return fmt.Errorf("line %d: %w", s.number, fmt.Errorf(format, args...))
}

func parseLine(text []byte, l *line) error {
	if !utf8.Valid(text) {
		return errors.New("it is not UTF-8; the file must be plain JSON Lines, and not compressed or in UTF-16")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(l); err != nil {
		return fmt.Errorf("it is not a whole JSON object with the fields of an export: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	}
	switch {
	case decoder.InputOffset() < int64(len(text)):
		return errors.New("something follows its JSON object")
	case l.End && l.Channel != "":
		return errors.New(`it has both "end" and "channel"`)
	case l.End:
		return nil
	case l.Expired > chain.MaxSeq/2 || l.Expired > 0 && l.ExpiredDeletions == nil:
		return fmt.Errorf(`a line with "expired" counts up to %d there, and needs "expired_deletions"`, chain.MaxSeq/2)
	case l.ExpiredDeletions != nil && (l.isWrite() || l.Held != "" || l.User != "" || !l.Time.IsZero()):
		return errors.New(`a line with "expired_deletions" has only that, "expired" and "channel"`)
	case l.ExpiredDeletions != nil:
		return chain.CheckChannel(l.Channel)
	case l.Held != "":
		return cmp.Or(l.checkHeld(), l.date())
	case l.isWrite():
		return cmp.Or(chain.CheckChannel(l.Channel), l.checkWrite(), l.date())
	}
	return cmp.Or(chain.CheckChannel(l.Channel), l.checkMessage(), l.date())
}

// isWrite is true of an entry of state, and of a write that has ended.
func (l *line) isWrite() bool { return l.Name != nil || l.Ended != "" }

func (l *line) isMessage() bool {
	return !l.End && l.ExpiredDeletions == nil && l.Held == "" && !l.isWrite()
}

func count(all ...bool) (set int) {
	for _, is := range all {
		if is {
			set++
		}
	}
	return set
}

func (l *line) checkMessage() error {
	switch {
	case count(l.Text != nil, l.Base64 != nil, l.Deleted || l.Lost, l.Deletes != "") != 1:
		return errors.New(`a message needs exactly one of "text", "base64", "deleted" and "deletes"`)
	case l.About != "" || l.Shared || l.By != "":
		return errors.New(`only an entry of state, which has a "name", can have "about", "shared" or "by"`)
	case l.Seq != nil && (*l.Seq == 0 || *l.Seq > chain.MaxSeq/2):
		return fmt.Errorf("its seq is not from 1 to %d", chain.MaxSeq/2)
	case len(l.payload()) > chain.MaxPayloadBytes:
		return chain.ErrPayloadTooLarge
	case !l.FirstID.IsZero() && !l.kind().HasText():
		return errors.New(`only a post can have a "first_id"`)
	case l.Lost:
		return nil
	}
	return cmp.Or(chain.CheckName("user name", l.User), chain.CheckName("send key", cmp.Or(l.Key, "none")))
}

func (l *line) checkHeld() error {
	if chain.CheckName("hash", l.Held) != nil || !apply.HoldHashedKey(l.Held, chain.ID{}).HoldsAKey() || l.Channel != "" {
		return errors.New(`a line with "held" must be as an export prints it`)
	}
	return nil
}

func (l *line) checkWrite() error {
	switch values := count(l.Text != nil, l.Base64 != nil); {
	case l.Ended != "" && (!keyed.IsHash(l.Ended) || !keyed.IsHash(l.Key) || l.Name != nil || values > 0):
		return errors.New(`a line with "ended" has hashes there and in "key", as an export prints them, and no name or value`)
	case l.Ended == "" && values != 1:
		return errors.New(`an entry of state needs either "text" or "base64"`)
	case l.Seq != nil || l.Deleted || l.Lost || l.Deletes != "":
		return errors.New(`an entry of state, which has a "name", cannot have "seq", "deleted" or "deletes"`)
	case l.Shared && (l.User != "" || l.By == "") || !l.Shared && l.By != "":
		return errors.New(`a shared entry names its writer with "by", and any other with "user"`)
	case l.Ended != "":
		return chain.CheckName("user name", l.writer())
	}
	return cmp.Or(chain.CheckName("user name", l.writer()), l.write(chain.ID{}).Check())
}

// date prefers the ID's stamp, which is finer than some tools keep a time.
func (l *line) date() error {
	l.stamp = chain.StampAt(l.Time)
	l.exported, _ = chain.ParseID(l.ID)
	if id := l.exported; id.Stamp().UnixMilli() == l.stamp.UnixMilli() && (l.Seq != nil && *l.Seq == id.Seq() || !l.isMessage()) {
		l.stamp = id.Stamp()
	}
	if l.stamp < apply.EarliestImport {
		return errors.New(`it needs a "time" in RFC 3339 form, after the first day of 1970`)
	}
	return nil
}

// formerIDs returns those by which a message may have been named in the exported network.
func (l *line) formerIDs() []chain.ID {
	return slices.DeleteFunc(slices.Compact([]chain.ID{l.exported, l.FirstID}), func(id chain.ID) bool { return id.Seq() == 0 })
}

func (l *line) kind() wire.Kind {
	switch {
	case l.isWrite():
		return wire.Kind_KIND_STATE
	case l.Lost:
		return wire.Kind_KIND_LOST
	case l.Deletes != "":
		return wire.Kind_KIND_DELETION
	}
	return wire.Kind_KIND_POST
}

func (l *line) payload() []byte {
	if l.Text != nil {
		return []byte(*l.Text)
	}
	return l.Base64
}

func (l *line) sendKey(seq uint64) string {
	if l.Key == "" {
		return "imported-" + strconv.FormatUint(seq, 10)
	}
	return l.Key
}

func (l *line) writer() string { return cmp.Or(l.By, l.User) }

func (l *line) nameHash() string {
	if l.Ended != "" {
		return l.Ended
	}
	return keyed.HashName(*l.Name)
}

func (l *line) write(about chain.ID) keyed.Write {
	return keyed.Write{About: about, Name: *l.Name, Shared: l.Shared, Value: l.payload()}
}
