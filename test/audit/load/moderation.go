package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

const (
	moderatedGap = 100 * time.Millisecond
	// readersTime is twice what delivery may take.
	readersTime = 10 * time.Second
)

// Moderation is users who post and delete, outlaws who go on whatever they are told, and backends that tail the network.
type Moderation struct {
	// Channels must be new, and none of a Load's.
	Channels []string
	Members  []*shardline.Peer
	// Backends may moderate, tail and act for users.
	Backends []*shardline.Peer
	Outlaws  []*shardline.Peer
	Out      *record.Writer

	talking, listening         context.Context
	stopTalking, stopListening context.CancelFunc
	talkers, listeners         sync.WaitGroup
	readers                    []record.Act
}

// Start starts the clients.
func (m *Moderation) Start(seed uint64) {
	m.talking, m.stopTalking = context.WithCancel(context.Background())
	m.listening, m.stopListening = context.WithCancel(context.Background())
	for i, member := range m.Members {
		m.talkers.Go(func() { m.regret(rand.New(rand.NewPCG(seed, uint64(i))), member) })
		m.follow(member.Status().User, record.BySubscription, true, func(name string) { m.listen(name, member) })
	}
	for _, outlaw := range m.Outlaws {
		m.talkers.Go(func() { m.persist(rand.New(rand.NewPCG(seed, 0)), outlaw) })
		m.listeners.Go(func() { m.listen(outlaw.Status().User, outlaw) })
	}
	for _, peer := range slices.Concat(m.Members, m.Outlaws) {
		m.listeners.Go(func() {
			Library(peer.Status().User, peer).watchOnce(m.listening, record.Watch{Channels: m.Channels, Moderated: true}, m.Out)
		})
	}
	m.follow("the steady tail", record.ByTail, true, func(name string) { m.tail(m.listening, name, m.Backends[0], shardline.TailStart, false) })
	m.follow("the roaming tail", record.ByTail, false, func(name string) {
		random := rand.New(rand.NewPCG(seed, 0))
		for cursor := shardline.TailStart; pause(m.listening, about(random, 300*time.Millisecond)); {
			ctx, leave := context.WithTimeout(m.listening, about(random, 500*time.Millisecond))
			cursor = m.tail(ctx, name, pick(random, m.Backends), cursor, false)
			leave()
		}
	})
}

func (m *Moderation) follow(name string, way record.Way, steady bool, read func(name string)) {
	m.readers = append(m.readers, record.Act{Kind: record.Followed, Way: way, Steady: steady, Call: record.Call{Peer: name, Began: record.Now()}})
	m.listeners.Go(func() { read(name) })
}

// Finish gives the readers their time, and tails the whole network once more. Call it once the faults have ended.
func (m *Moderation) Finish() {
	m.stopTalking()
	m.talkers.Wait()
	due := record.Now()
	time.Sleep(readersTime)
	m.follow("the last tail", record.ByTail, false, func(name string) {
		ctx, cancel := context.WithTimeout(context.Background(), settleTime)
		defer cancel()
		m.tail(ctx, name, m.Backends[0], shardline.TailStart, true)
	})
	m.stopListening()
	m.listeners.Wait()
	for _, reader := range m.readers {
		reader.Ended = due
		m.Out.Write(record.Entry{Act: &reader})
	}
}

// act makes a call, and reports whether it succeeded.
func (m *Moderation) act(peer *shardline.Peer, act record.Act, call func(context.Context) (shardline.Ack, error)) (ack shardline.Ack, ok bool) {
	act.User = cmp.Or(act.User, peer.Status().User)
	(&Peer{Name: peer.Status().User}).call(context.Background(), &act.Call, func(ctx context.Context) (err error) {
		ack, err = call(ctx)
		return problemOf(err)
	})
	act.ID = ack.ID.String()
	m.Out.Write(record.Entry{Act: &act})
	return ack, act.Outcome == record.OK
}

// voice returns a way for an author to post, which one time in three is through a backend. A deleted
// post must be repeated in the same way, since only the device that sent it can prove what it held.
func (m *Moderation) voice(random *rand.Rand, author *shardline.Peer) func(act record.Act, key string) (shardline.Ack, bool) {
	peer, user, options := author, author.Status().User, []shardline.SendOption(nil)
	if random.IntN(3) == 0 {
		peer, options = pick(random, m.Backends), append(options, shardline.As(user))
	}
	return func(act record.Act, key string) (shardline.Ack, bool) {
		act.User = user
		return m.act(peer, act, func(ctx context.Context) (shardline.Ack, error) {
			return peer.Send(ctx, act.Channel, []byte("about "+key), append(options, shardline.WithKey(key))...)
		})
	}
}

// regret deletes every second post, or has a moderator do so, once it has been read into the bridges' caches.
func (m *Moderation) regret(random *rand.Rand, author *shardline.Peer) {
	for n := 0; pause(m.talking, about(random, moderatedGap)); n++ {
		channel, key, say := pick(random, m.Channels), fmt.Sprint("post-", n), m.voice(random, author)
		post, saved := say(record.Act{Kind: record.Said, Channel: channel}, key)
		if !saved || n%2 == 0 {
			continue
		}
		reader, deleter := pick(random, m.Members), pick(random, []*shardline.Peer{author, pick(random, m.Backends)})
		m.look(reader, channel)
		act := record.Act{Kind: record.Deleted, Channel: channel, Target: post.ID.String()}
		if _, deleted := m.act(deleter, act, func(ctx context.Context) (shardline.Ack, error) { return deleter.Delete(ctx, channel, post.ID) }); deleted {
			m.look(reader, channel)
			act.Kind = record.Repeated
			say(act, key)
		}
	}
}

// Confide has a member save a payload, and reports whether that was acknowledged. Retract deletes the message.
func (m *Moderation) Confide(channel string, payload []byte) (retract func() bool, saved bool) {
	author := m.Members[0]
	post, saved := m.act(author, record.Act{Kind: record.Said, Channel: channel}, func(ctx context.Context) (shardline.Ack, error) {
		return author.Send(ctx, channel, payload)
	})
	return func() bool {
		act := record.Act{Kind: record.Deleted, Channel: channel, Target: post.ID.String()}
		_, deleted := m.act(author, act, func(ctx context.Context) (shardline.Ack, error) { return author.Delete(ctx, channel, post.ID) })
		return deleted
	}, saved
}

func (m *Moderation) persist(random *rand.Rand, outlaw *shardline.Peer) {
	for n := 0; pause(m.talking, about(random, moderatedGap)); n++ {
		channel := m.Channels[n%len(m.Channels)]
		m.voice(random, outlaw)(record.Act{Kind: record.Said, Channel: channel}, fmt.Sprint("post-", n))
		m.look(outlaw, channel)
	}
}

func (m *Moderation) look(peer *shardline.Peer, channel string) {
	sight := record.Sight{Reader: peer.Status().User, Way: record.ByHistory, Asked: record.Now()}
	m.act(peer, record.Act{Kind: record.Looked, Channel: channel}, func(ctx context.Context) (none shardline.Ack, _ error) {
		for message, err := range peer.History(ctx, shardline.Query{Channel: channel, Descending: true, Limit: 10}).Messages() {
			if err != nil {
				return none, err
			}
			m.see(sight, message)
		}
		return none, nil
	})
}

func (m *Moderation) listen(name string, peer *shardline.Peer) {
	sight, from := record.Sight{Reader: name, Way: record.BySubscription, Asked: record.Now()}, map[string]shardline.Position{}
	for _, channel := range m.Channels {
		from[channel] = shardline.Start()
	}
	subscription, err := peer.Subscribe(m.listening, from)
	if err != nil {
		return
	}
	defer subscription.Close()
	for event, err := range subscription.Events(m.listening) {
		if err == nil && event.Kind == shardline.EventMessage {
			m.see(sight, event.Message)
		}
	}
}

// tail returns where it has got to. What an error costs, the checker finds missing.
func (m *Moderation) tail(ctx context.Context, name string, peer *shardline.Peer, from shardline.TailCursor, once bool) shardline.TailCursor {
	sight := record.Sight{Reader: name, Way: record.ByTail, Asked: record.Now()}
	tail, err := peer.Tail(ctx, from)
	if err != nil {
		return from
	}
	defer tail.Close()
	for event, err := range tail.Events(ctx) {
		if err == nil && event.Kind == shardline.EventMessage {
			m.see(sight, event.Message)
		} else if event.Kind == shardline.EventCaughtUp && once {
			break
		}
	}
	return tail.Cursor()
}

func (m *Moderation) see(sight record.Sight, message shardline.Message) {
	sight.Message, sight.At, sight.Erased = messageOf(message), record.Now(), message.Deleted && len(message.Payload) == 0
	if !message.Deletes.IsZero() {
		sight.Deletes = message.Deletes.String()
	}
	m.Out.Write(record.Entry{Sight: &sight})
}
