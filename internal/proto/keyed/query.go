package keyed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// MaxAbout bounds the messages that one query names.
	MaxAbout = 200
	// MaxFollowers bounds those of one peer.
	MaxFollowers = 200
	// MaxRequests bounds the reads of state that a link has unanswered.
	MaxRequests = 256
	// PageBytes is the size at which a page is cut.
	PageBytes = 128 << 10
	// LargestPageBytes is the most that a bridge may ask for instead. It leaves a frame room for a page's last entry and its overhead.
	LargestPageBytes = 1536 << 10
	// maxFromBytes is more than any page's next.
	maxFromBytes = 512
)

// ErrNoState is what a read gets from a bridge or a shard that does not have state yet.
var ErrNoState = errors.New("state needs feature level 2: upgrade all the bridges")

// ErrNoAuthors is what a read of the authors' entries gets if a bridge on its way has ignored that filter.
var ErrNoAuthors = errors.New("a bridge cannot choose the authors' entries yet: upgrade all the bridges")

// CheckQuery reports a query that is past a limit.
func CheckQuery(q *wire.StateQuery) error {
	isNoID := func(raw []byte) bool { return chain.IDFromBytes(raw).Seq() == 0 }
	isNoCursor := func(raw []byte) bool { return len(raw) != 0 && len(raw) != len(chain.ID{}) }
	switch {
	case len(q.About) > MaxAbout:
		return fmt.Errorf("the query is about %d messages, over the limit of %d", len(q.About), MaxAbout)
	case slices.ContainsFunc(q.About, isNoID):
		return errors.New("the query is about an ID that no message has")
	case q.Expand != "" && !q.Count:
		return errors.New("only a query for counts can expand some of them")
	case q.Shared && q.User != "":
		return errors.New("a query is for one user's entries or for the shared ones, not both")
	case q.Author && q.Count && q.Expand == "":
		return errors.New("a query for counts needs a prefix to expand, to give the authors' entries")
	case q.Author && !q.Count && NamesOwner(q):
		return errors.New("a query without counts is for the authors' entries, for one user's or for the shared ones")
	case len(q.From) > maxFromBytes || isNoCursor(q.After) || isNoCursor(q.Since):
		return errors.New("the query's cursor is garbled")
	}
	return cmp.Or(chain.CheckChannel(q.Channel), checkText("prefix", q.Prefix), checkText("prefix to expand", q.Expand), checkText("user name", q.User))
}

func checkText(what, text string) error {
	if len(text) <= chain.MaxNameBytes && utf8.ValidString(text) {
		return nil
	}
	return chain.CheckName(what, text)
}

// WantsEveryones reports whether a query asks for all the entries with a name. Otherwise it asks only for one owner's, if it names one.
// The query's Author then narrows all to one.
func WantsEveryones(q *wire.StateQuery, name string) bool {
	if q.Count {
		return q.Expand != "" && strings.HasPrefix(name, q.Expand)
	}
	return !NamesOwner(q)
}

// NamesOwner reports whether the query's User is an owner. That of the shared entries is empty.
func NamesOwner(q *wire.StateQuery) bool { return q.User != "" || q.Shared }

// Wants reports whether a query asks for an entry that has its prefix.
func Wants(q *wire.StateQuery, e *wire.StateEntry, byAuthor bool) bool {
	if WantsEveryones(q, e.Name) {
		return byAuthor || !q.Author
	}
	return NamesOwner(q) && q.User == e.User
}
