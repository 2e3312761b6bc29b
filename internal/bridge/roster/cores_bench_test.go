//go:build unix

package roster

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// phonesVariable has the test's program play a share of BenchmarkCores' phones.
const phonesVariable = "SHARDLINE_BENCH_PHONES"

func TestMain(m *testing.M) {
	if os.Getenv(phonesVariable) == "" {
		os.Exit(m.Run())
	}
	if err := playPhones(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)); err != nil {
		panic(err)
	}
}

// phoneShare is the first order to such a process. It answers each later one with the messages that it has had.
type phoneShare struct {
	URL         string
	Certificate []byte
	Phones      int
}

func playPhones(orders *json.Decoder, replies *json.Encoder) error {
	var share phoneShare
	if err := orders.Decode(&share); err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(share.Certificate)
	if err != nil {
		return err
	}
	var messages atomic.Uint64
	for range share.Phones {
		endpoint := link.NewWebEndpoint(identity.Generate(), nil)
		endpoint.Roots = x509.NewCertPool()
		endpoint.Roots.AddCert(certificate)
		l, _, err := endpoint.Dial(context.Background(), share.URL, identity.Key{}, 0)
		if err != nil {
			return err
		}
		go readInOrder(l, &messages)
	}
	for orders.Decode(new(bool)) == nil && err == nil {
		err = replies.Encode(messages.Load())
	}
	return err
}

// readInOrder ends the process at a gap or a repeat.
func readInOrder(l *link.Link, messages *atomic.Uint64) {
	heads, recordBytes := map[string]uint64{}, len(benchRecord(1, 0))
	for frame, err := l.Read(); err == nil; frame, err = l.Read() {
		if run := frame.GetRun(); run != nil {
			if head, known := heads[run.Channel]; known && head != run.After {
				panic(fmt.Sprintf("a run after %d follows %d", run.After, head))
			}
			count := uint64(len(run.Records) / recordBytes)
			heads[run.Channel] = run.After + count
			messages.Add(count)
		}
	}
}

// BenchmarkCores reports how many phones a server could write to on some cores: it plays 16,000 real wss:// links
// as fast as it can. Each gets about seven posts of 1 KB a second. The phones need about twenty cores of their own.
// The links have no scheduler, which would hold the writes of a full processor back.
func BenchmarkCores(b *testing.B) {
	for _, cores := range []int{1, 8} {
		b.Run(fmt.Sprint(cores), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
			timeCores(b)
		})
	}
}

func timeCores(b *testing.B) {
	const processes, phones, channels, postsPerTick = 8, 16_000, 4000, 44
	l, random := &linkless{rig: newRig(netmap.Limits{ShardPeers: 10 * phones, BridgeLinks: 10 * phones})}, mathrand.New(mathrand.NewPCG(1, 0))
	l.hub = hub.New(l)
	defer l.hub.Shutdown()
	l.Roster = New(Config{Name: "a", Effects: l, Feeds: l, Notary: l.Notary, Rand: mathrand.New(l), Crew: l.hub}, l.netmap)
	anyChannel := func() string { return fmt.Sprint(int(math.Pow(channels, random.Float64()))) }
	accepted, counts := make(chan *link.Link, phones), make([]func() uint64, processes)
	for i := range counts {
		counts[i] = startPhones(b, phones/processes, accepted)
	}
	writes := new(link.Writes)
	for range phones {
		phone := <-accepted
		phone.CountWrites(writes)
		l.hub.Lock()
		id := l.hub.Add(phone)
		l.admitPhone(id, true, anyChannel)
		l.hub.ServeInBackground(id, phone, func(wire.LinkID, *wire.Frame) error { return nil }, func() {})
		l.hub.Unlock()
	}
	heads := map[string]chain.Run{}
	tick := func() {
		owed := l.Counters.Pushed
		for range postsPerTick {
			l.hub.Lock()
			channel := anyChannel()
			heads[channel], _ = chain.NewRun(heads[channel].Through(), heads[channel].Hash(), benchRecord(heads[channel].Through()+1, l.now))
			l.Deliver(l.now, channel, heads[channel], true, 0)
			next := l.now + l.netmap.Limits.Tick()/postsPerTick
			l.wait(next - l.now)
			l.now = next
			l.hub.Unlock()
		}
		// The phones may be one tick behind.
		for had := uint64(0); had < owed; time.Sleep(time.Millisecond) {
			had = 0
			for _, count := range counts {
				had += count()
			}
		}
	}
	for range 10 {
		tick()
	}
	from, pushed, used := l.now, l.Counters.Pushed, processorTime()
	for b.Loop() {
		tick()
	}
	b.ReportMetric(phones*(l.now-from).Seconds()/b.Elapsed().Seconds(), "phones")
	b.ReportMetric(float64(l.Counters.Pushed-pushed)/phones/(l.now-from).Seconds(), "posts/phone-s")
	b.ReportMetric((processorTime()-used).Seconds()/b.Elapsed().Seconds(), "busy-cores")
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// benchRecord has the same size whatever its place.
func benchRecord(seq uint64, at time.Duration) []byte {
	return chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stampAt(at), 0, 0, seq), User: "ada", Key: "k", Payload: make([]byte, 1000)})
}

// startPhones has a process dial so many links, and returns a function that asks it how many messages they have had.
func startPhones(b *testing.B, phones int, accepted chan<- *link.Link) (count func() uint64) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	key, template := identity.Generate(), &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l, err := link.AcceptWebSocket(b.Context(), w, r, &wire.Challenge{Bridge: key.Public().(ed25519.PublicKey)}, nil); err == nil {
			accepted <- l
		}
	})}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	go func() { _ = server.Serve(link.SecureWeb(link.WebListener(listener), config)) }()
	process := exec.CommandContext(b.Context(), os.Args[0])
	process.Env, process.Stderr = append(os.Environ(), phonesVariable+"=1", "GOMAXPROCS=3"), os.Stderr
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	check(errors.Join(inErr, outErr, process.Start()))
	b.Cleanup(func() { _, _ = process.Wait(), server.Close() })
	orders, replies := json.NewEncoder(in), json.NewDecoder(out)
	check(orders.Encode(phoneShare{"wss://" + listener.Addr().String(), certificate, phones}))
	return func() (messages uint64) {
		check(errors.Join(orders.Encode(true), replies.Decode(&messages)))
		return messages
	}
}
