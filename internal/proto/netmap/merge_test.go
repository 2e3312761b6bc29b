package netmap_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/slow"
)

var networkKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// change signs an edit of m by a clock that reads now.
func change(m *netmap.Map, now uint64, edit func(*netmap.Map)) *netmap.Map {
	next := *m
	next.Bridges, next.Shards, next.Issuers, next.Retired = slices.Clone(m.Bridges), slices.Clone(m.Shards), slices.Clone(m.Issuers), slices.Clone(m.Retired)
	next.Version = max(m.Version+1, now)
	edit(&next)
	return must(netmap.Sign(next, networkKey))
}

func force(number int) func(*netmap.Map) {
	return func(m *netmap.Map) {
		s := &m.Shards[number]
		s.Epoch, s.Survivor, s.Forced, s.Seen, s.Contested = s.Epoch+1, s.Seats[0], m.Version, 0, false
	}
}

// deed is something that an operator asked for. It is the truth against which the merged maps are judged.
type deed struct {
	subject string
	value   int64
	knewOf  map[*deed]bool
}

// folder is a copy of the operator's folder, with a clock of its own.
type folder struct {
	*netmap.Map
	knows map[*deed]bool
	now   uint64
}

func (f *folder) note(subject string, value int64) {
	f.knows[&deed{subject, value, maps.Clone(f.knows)}] = true
}

// lastWords returns the values of the deeds on a subject which no later one has knowingly overruled.
func (f *folder) lastWords(subject string) (values []int64) {
	for d := range f.knows {
		stands := d.subject == subject
		for later := range f.knows {
			stands = stands && (later.subject != subject || !later.knewOf[d])
		}
		if stands {
			values = append(values, d.value)
		}
	}
	return values
}

func (f *folder) act(random *rand.Rand) {
	f.now += uint64(random.IntN(3))
	f.Map = change(f.Map, f.now, func(m *netmap.Map) {
		number, bridge := random.IntN(len(m.Shards)), &m.Bridges[random.IntN(len(m.Bridges))]
		shard, void := &m.Shards[number], bridge.Zone == ""
		switch issuer := (identity.Key{byte(1 + random.IntN(3))}); random.IntN(9) {
		case 0:
			if !slices.Contains(m.Issuers, issuer) {
				m.Issuers = append(m.Issuers, issuer)
				f.note(issuer.String(), 1)
			} else {
				m.Issuers = slices.DeleteFunc(m.Issuers, func(key identity.Key) bool { return key == issuer })
				f.note(issuer.String(), 0)
			}
		case 1:
			m.Limits.RetentionSeconds, m.RestatesRetention = int64(random.IntN(4)), true
			f.note("retention", m.Limits.RetentionSeconds)
		case 2:
			force(number)(m)
			shard.ForcedMs = random.Int64()
			f.note(fmt.Sprint("force ", number), int64(shard.Epoch))
		case 3:
			if name := fmt.Sprint("new", random.IntN(3)); m.Named(name) == nil {
				key := sha256.Sum256(fmt.Append(nil, random.Int()))
				m.Bridges = append(m.Bridges, netmap.Bridge{Name: name, Key: key, Address: "h:1", Web: "wss://h:1", Zone: "z"})
			}
		case 4:
			if len(m.ShardsOf(bridge.Name)) == 0 {
				gone := *bridge
				m.Retired, m.Bridges = append(m.Retired, gone.Key), slices.DeleteFunc(m.Bridges, func(b netmap.Bridge) bool { return b == gone })
				f.note(gone.Key.String(), 0)
			}
		case 5:
			if seat := random.IntN(netmap.Seats); !m.HasSeat(bridge.Name, uint32(number)) && !shard.Contested {
				shard.Seats[seat], shard.Since[seat] = bridge.Name, m.Version
			}
		case 6:
			if !shard.Contested {
				shard.Seen = m.Version
				f.note(fmt.Sprint("begun ", number, " ", shard.Epoch, " ", shard.ForcedMs), 1)
			}
		case 7:
			if !void {
				bridge.Web = fmt.Sprint("wss://h:", 1+random.IntN(99))
			}
		default:
			m.Limits.UserMessageRate = 1 + random.IntN(99)
		}
	})
}

// meet has two folders exchange texts as nodes do, and checks that this comes to the same as a merge.
func (f *folder) meet(t *testing.T, other *folder) {
	want := must(f.Merge(other.Map))
	for number, shard := range want.Shards {
		if shard.Epoch < max(f.Shards[number].Epoch, other.Shards[number].Epoch) {
			t.Fatalf("the epoch of shard %d has gone back", number)
		}
	}
	text, reader, writer := other.NewsAfter(f.Version), f, other
	if alone, _, err := f.Receive(text); err != nil || alone.Version < other.Version {
		t.Fatalf("a peer whose reply is never read cannot take the news: %v", err)
	}
	for texts := 1; text != ""; texts, reader, writer = texts+1, writer, reader {
		var err error
		if reader.Map, text, err = reader.Receive(text); err != nil || texts > 4 {
			t.Fatalf("text %d: %v", texts, err)
		}
	}
	if f.Signed != want.Signed || other.Signed != want.Signed {
		t.Fatalf("after an exchange they hold\n%s\nand\n%s\nand not\n%s", f.Signed, other.Signed, want.Signed)
	}
	maps.Copy(f.knows, other.knows)
	maps.Copy(other.knows, f.knows)
}

func (f *folder) judge(t *testing.T) {
	for n := range byte(3) {
		issuer := identity.Key{n + 1}
		words := f.lastWords(issuer.String())
		if want := len(words) > 0 && !slices.Contains(words, 0); slices.Contains(f.Issuers, issuer) != want {
			t.Fatalf("the last words on issuer %d are %v, and the issuers are %v", n+1, words, f.Issuers)
		}
	}
	words, want := f.lastWords("retention"), int64(0)
	if len(words) > 0 && !slices.Contains(words, 0) {
		want = slices.Max(words)
	}
	if f.Limits.RetentionSeconds != want {
		t.Fatalf("the last words on retention are %v, and it is %d", words, f.Limits.RetentionSeconds)
	}
	for _, bridge := range f.Bridges {
		if len(f.lastWords(bridge.Key.String())) > 0 {
			t.Fatalf("%s has come back from retirement", bridge.Name)
		}
	}
	for number, shard := range f.Shards {
		epochs := f.lastWords(fmt.Sprint("force ", number))
		highest := uint32(slices.Max(append(epochs, 0)))
		if rivals := len(epochs) > 1; shard.Contested != rivals || shard.Epoch > highest != rivals || rivals && shard.Rivalled < uint32(slices.Min(epochs)) {
			t.Fatalf("the last forces began epochs %v, and the shard is %+v", epochs, shard)
		}
		if begun := len(f.lastWords(fmt.Sprint("begun ", number, " ", shard.Epoch, " ", shard.ForcedMs))) > 0; shard.Begun() != begun {
			t.Fatalf("it is %v that the epoch was seen to begin, and the shard is %+v", begun, shard)
		}
	}
}

// drift has four folders with wrong clocks make changes, and now and then meet.
func drift(t *testing.T, random *rand.Rand, first *netmap.Map) (folders []*folder, all []*netmap.Map) {
	for range 4 {
		folders = append(folders, &folder{Map: first, knows: map[*deed]bool{}, now: uint64(random.IntN(3)) * 1000})
	}
	for range 40 {
		f := folders[random.IntN(len(folders))]
		if random.IntN(4) == 0 {
			f.meet(t, folders[random.IntN(len(folders))])
		} else {
			f.act(random)
		}
		f.judge(t)
		all = append(all, f.Map)
	}
	return folders, all
}

func firstMap(t *testing.T, legacy bool) *netmap.Map {
	first := draft(t, 2, 5)
	first.Issuers = []identity.Key{{9}}
	for i := range first.Bridges {
		first.Bridges[i].Web = fmt.Sprint("wss://h:", i+1)
	}
	if legacy {
		return signLegacy(first, nil)
	}
	return must(netmap.Sign(first, networkKey))
}

func TestAnyOrderOfAnyFactsGivesOneMapThatNobodyHasToRegret(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			folders, all := drift(t, random, firstMap(t, seed%2 == 0))
			for _, other := range folders[1:] {
				folders[0].meet(t, other)
				folders[0].judge(t)
			}
			want := folders[0].Map
			for range 3 {
				random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
				got := all[0]
				for _, m := range all {
					got = must(got.Merge(m))
				}
				if !reflect.DeepEqual(got, want) {
					t.Fatalf("one order gives\n%s\nand another\n%s", got.Signed, want.Signed)
				}
			}
			if read := must(netmap.Parse(want.Signed, want.Network)); !reflect.DeepEqual(read, want) {
				t.Fatalf("%+v is read back as %+v", want, read)
			}
		})
	}
}
