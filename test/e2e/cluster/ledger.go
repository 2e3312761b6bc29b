package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

// Post is one message as its sender saw it, over all its attempts.
type Post struct {
	Peer         *Node
	Channel, Key string
	Began        time.Time
	// Ack is zero unless the post was acknowledged.
	Ack httpapi.Ack
	// Retries counts the attempts that failed, and Unsettled says whether one may have been saved.
	Retries   int
	Unsettled bool
	// Err is why the last attempt failed.
	Err error
}

// Text is the post's payload, about 1 KB.
func (p *Post) Text() string { return p.Key + strings.Repeat(" lorem ipsum", 84) }

// Ledger is the outside record of a test: every post and its outcome, and all that each Reader got.
type Ledger struct {
	t testing.TB

	mu      sync.Mutex
	posts   []*Post
	readers []*Reader
	skipped map[string][]uint64
}

// NewLedger returns an empty record.
func NewLedger(t testing.TB) *Ledger { return &Ledger{t: t, skipped: map[string][]uint64{}} }

// Skip names the seqs of a channel whose records are of a kind that no client shows.
func (l *Ledger) Skip(channel string, seqs ...uint64) { l.skipped[channel] = seqs }

// Posts returns the posts so far, in the order they began. Read them only when none is in flight.
func (l *Ledger) Posts() []*Post {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.posts)
}

func (l *Ledger) begin(peer *Node, channel string) *Post {
	l.mu.Lock()
	defer l.mu.Unlock()
	post := &Post{Peer: peer, Channel: channel, Key: fmt.Sprint("post-", len(l.posts)), Began: time.Now()}
	l.posts = append(l.posts, post)
	return post
}

func (l *Ledger) attempt(ctx context.Context, post *Post) error {
	post.Ack, post.Err = post.Peer.Client.Send(ctx, post.Channel, post.Key, []byte(post.Text()))
	if post.Err != nil {
		post.Retries++
		post.Unsettled = post.Unsettled || apiclient.MayHaveSaved(post.Err)
	}
	if problem, ok := errors.AsType[*httpapi.Problem](post.Err); ok && problem.RetryAfter() == 0 {
		l.t.Errorf("%s through %s was turned away without a retry hint: %v", post.Key, post.Peer.Name, problem)
	}
	return post.Err
}

// TryPost makes one attempt, which may fail. It is safe on any goroutine.
func (l *Ledger) TryPost(peer *Node, channel string) *Post {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	post := l.begin(peer, channel)
	_ = l.attempt(ctx, post)
	return post
}

// Post follows retry hints until the post is saved, and marks the test failed if it never is. It
// is safe on any goroutine.
func (l *Ledger) Post(peer *Node, channel string) *Post {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	post := l.begin(peer, channel)
	if err := apiclient.Retry(ctx, func() error { return l.attempt(ctx, post) }); err != nil {
		l.t.Errorf("%s through %s was never saved: %v", post.Key, post.Peer.Name, err)
	}
	return post
}

// Load has each peer post in each channel, waiting gap after every ack, until stop is called. Stop
// waits for the posts in flight.
func (l *Ledger) Load(peers []*Node, channels []string, gap time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var senders sync.WaitGroup
	for _, peer := range peers {
		for _, channel := range channels {
			senders.Go(func() {
				for ctx.Err() == nil && l.Post(peer, channel).Err == nil {
					time.Sleep(gap)
				}
			})
		}
	}
	stop = func() { cancel(); senders.Wait() }
	l.t.Cleanup(stop)
	return stop
}

// AwaitPosts waits until Load has begun count more posts, and so has had nearly as many saved.
func (l *Ledger) AwaitPosts(count int) {
	l.t.Helper()
	want := len(l.Posts()) + count
	Eventually(l.t, func() error {
		if begun := len(l.Posts()); begun < want {
			return fmt.Errorf("sending has stalled at %d posts of %d", begun, want)
		}
		return nil
	})
}
