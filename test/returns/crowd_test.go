package returns_test

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// crowdVariable has the test's program play a benchmark's crowd.
	crowdVariable = "SHARDLINE_RETURNING_CROWD"
	// atOnce is how many of it are on their way at a time.
	atOnce = 48
)

func TestMain(m *testing.M) {
	if os.Getenv(crowdVariable) == "" {
		os.Exit(m.Run())
	}
	playCrowd(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout))
}

// plan is a crowd, and the network that it returns to.
type plan struct {
	Devices, Watches       int
	Native, Token, Resumes bool
	// Confirms has joins take the place of the read, as they do for a TypeScript client that has not been away long.
	Confirms bool
	// NewGrant has each return show a grant that its token does not know, as an app does that keeps none.
	NewGrant bool
	Map      string
	Network  identity.Key
	Issuer   ed25519.PrivateKey
	Web      []string
}

// outcome says how many of a crowd needed a read after their joins, and what went wrong, if anything did.
type outcome struct {
	Unconfirmed int
	Failure     string
}

func (p plan) channels() int { return p.Devices / 3 }

func channelName(number int) string { return fmt.Sprint("room-", number) }

// hasNews says which channels get a post while the crowd is away: the busiest, and a tenth of the others.
func hasNews(channel int) bool { return channel < 20 || channel%10 == 0 }

// member is one of a crowd.
type member struct {
	device
	number      int
	joined      []int
	watched     []int
	cursors     []*wire.Cursor
	hashes      map[string]uint64
	stamps      map[uint32]uint64
	connection  *connection
	unconfirmed bool
}

func newMember(p plan, m *netmap.Map, number int) *member {
	random := rand.New(rand.NewPCG(1, uint64(number)))
	c := &member{device: device{netmap: m, key: identity.Generate()}, number: number, stamps: map[uint32]uint64{}, hashes: map[string]uint64{}}
	for zipf := rand.NewZipf(random, 1.1, 2, uint64(p.channels()-1)); len(c.joined) < 4; {
		if channel := int(zipf.Uint64()); !slices.Contains(c.joined, channel) {
			c.joined = append(c.joined, channel)
		}
	}
	c.watched = random.Perm(p.channels())[:min(p.Watches, p.channels())]
	if c.grants = c.issue(p, time.Hour); p.Resumes {
		c.sessions = tls.NewLRUClientSessionCache(1)
	}
	return c
}

func (c *member) issue(p plan, lifetime time.Duration) []string {
	scope := access.Scope{Prefixes: access.Names{"room-"}}
	// The name is valid, so there is no error.
	grant, _ := access.Issue(p.Issuer, fmt.Sprint("user-", c.number), access.Grant{Identity: identity.Of(c.key), Read: scope, Post: scope}, time.Now(), lifetime)
	return []string{grant}
}

// playCrowd connects, leaves and returns, and answers each of its two orders with an outcome.
func playCrowd(orders *json.Decoder, replies *json.Encoder) {
	var p plan
	var crowd []*member
	err := orders.Decode(&p)
	m, mapErr := netmap.Parse(p.Map, p.Network)
	for number := 0; number < p.Devices && mapErr == nil; number++ {
		crowd = append(crowd, newMember(p, m, number))
	}
	connectAll := func(after func(*member)) {
		var all sync.WaitGroup
		failures := make([]error, atOnce)
		for lane := range atOnce {
			all.Go(func() {
				for i := lane; i < len(crowd) && failures[lane] == nil; i += atOnce {
					if failures[lane] = crowd[i].connect(p); failures[lane] == nil {
						after(crowd[i])
					}
				}
			})
		}
		all.Wait()
		var result outcome
		for _, c := range crowd {
			if c.unconfirmed {
				result.Unconfirmed++
			}
		}
		if err = errors.Join(append(failures, err, mapErr)...); err != nil {
			result.Failure = err.Error()
		}
		_ = replies.Encode(result)
	}
	connectAll(func(c *member) {
		if c.connection.close(); p.NewGrant {
			c.grants = c.issue(p, 2*time.Hour)
		}
	})
	_ = orders.Decode(new(string))
	connectAll(func(*member) {})
	_ = orders.Decode(new(string))
}

// connect sends the first flight of a TypeScript client, or of a Go peer that has started again, and checks the answer.
func (c *member) connect(p plan) (err error) {
	seat := c.number % netmap.Seats
	if p.Native {
		c.connection, err = c.dialTLS(c.netmap.Bridges[seat])
	} else {
		c.connection, err = c.dialWeb(p.Web[seat])
	}
	if err != nil {
		return err
	}
	hello, returns := c.hello(wire.Role_ROLE_PRIMARY), c.cursors != nil
	hello.TakesToken = p.Token
	join, read, watch := &wire.Join{}, &wire.Read{Id: 1, Window: 256 << 10, Inflates: !p.Native, TakesSlices: true}, &wire.Watch{Serial: 1}
	missed := map[string]bool{}
	for i, channel := range c.joined {
		query := &wire.Query{Channel: channelName(channel), Newest: true, Limit: new(uint64(0))}
		if returns {
			query = &wire.Query{Channel: query.Channel, After: c.cursors[i]}
		}
		if returns && hasNews(channel) {
			missed[query.Channel] = true
		}
		join.Wants, read.Queries = append(join.Wants, &wire.Want{Channel: query.Channel, Eager: true}), append(read.Queries, query)
	}
	for number, channel := range c.watched {
		interest := &wire.Interest{Channel: channelName(channel), Number: uint32(number)}
		if stamp, has := c.stamps[interest.Number]; has {
			interest.Has = &stamp
		}
		watch.Interests = append(watch.Interests, interest)
	}
	flight := append(c.greeting(c.connection, c.netmap.Bridges[seat].Key, hello), &wire.Ping{Stamp: 1}, join)
	if join.Returns = returns && p.Confirms; join.Returns {
		join.Confirm = 1
		for i, want := range join.Wants {
			want.After, want.Hash = &c.cursors[i].Seq, c.hashes[want.Channel]
		}
	} else {
		flight = append(flight, read)
	}
	if len(c.watched) > 0 {
		flight = append(flight, watch)
	}
	c.connection.write(flight...)
	return c.awaitAnswer(read, missed)
}

// awaitAnswer sends the read after all if the join confirms too little, as a client does.
func (c *member) awaitAnswer(read *wire.Read, missed map[string]bool) error {
	for ended := false; !ended || len(c.stamps) < len(c.watched) || len(c.hashes) < len(c.joined); {
		frame, err := c.connection.read()
		if err != nil {
			return err
		}
		c.keep(frame)
		switch kind := frame.Kind.(type) {
		case *wire.Frame_Goodbye:
			return kind.Goodbye
		case *wire.Frame_Spans:
			c.cursors = nil
			for _, span := range kind.Spans.Spans {
				if span.Problem != nil {
					return span.Problem
				}
				c.cursors = append(c.cursors, proto.CloneOf(span.After))
			}
		case *wire.Frame_Page, *wire.Frame_Run:
			pushed := cmp.Or(frame.GetRun(), frame.GetPage().GetRun())
			run, err := chain.ParseRun(pushed)
			if err != nil {
				return err
			}
			if c.hashes[pushed.Channel] = run.Hash().Short(); run.After() == 1 && run.Len() == 1 {
				delete(missed, pushed.Channel)
			}
		case *wire.Frame_Confirmed:
			if ended = len(kind.Confirmed.Places) == len(c.joined); !ended {
				c.unconfirmed = true
				c.connection.write(read)
			}
		case *wire.Frame_Watched:
			for i, number := range kind.Watched.Numbers {
				c.stamps[number] = uint64(chain.ID(kind.Watched.Ids[16*i:]).Stamp())
			}
		case *wire.Frame_ReadEnd:
			if ended = true; kind.ReadEnd.Problem != nil {
				return kind.ReadEnd.Problem
			}
		}
	}
	if len(missed) > 0 {
		return fmt.Errorf("it has not got the posts in %v", missed)
	}
	return nil
}
