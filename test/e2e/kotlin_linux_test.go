package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/slow"
)

// hotel is a network namespace whose only way out is port 443, where a proxy has a path for each bridge and for the grants.
type hotel struct {
	// inside runs functions on a thread of the namespace, so their sockets and processes are in it.
	inside    chan func()
	authority string
	urls      []string
}

func (h *hotel) do(job func()) {
	done := make(chan struct{})
	h.inside <- func() { job(); close(done) }
	<-done
}

func openHotel(t *testing.T) (*hotel, net.Listener) {
	h := &hotel{inside: make(chan func())}
	go func() {
		// The thread ends with the goroutine, since it stays locked.
		runtime.LockOSThread()
		for job := range h.inside {
			job()
		}
	}()
	t.Cleanup(func() { close(h.inside) })
	var err error
	if h.do(func() { err = syscall.Unshare(syscall.CLONE_NEWNET) }); err != nil {
		t.Skip("a network namespace needs root:", err)
	}
	var port net.Listener
	h.do(func() {
		must(exec.Command("ip", "link", "set", "lo", "up").Run())
		port = cluster.Must(net.Listen("tcp", "127.0.0.1:443"))
	})
	return h, port
}

func (h *hotel) serve(t *testing.T, port net.Listener, c *cluster.Cluster) {
	dir, paths, hosts, quiet := t.TempDir(), http.NewServeMux(), "", log.New(io.Discard, "", 0)
	issueCertificate(dir, "127.0.0.1", time.Now().Add(time.Hour))
	h.authority = filepath.Join(dir, "cert.pem")
	for _, b := range c.Map().Bridges {
		proxy := httputil.NewSingleHostReverseProxy(cluster.Must(url.Parse(strings.Replace(b.Web, "ws:", "http:", 1))))
		proxy.ErrorLog = quiet
		paths.Handle("/"+b.Name, proxy)
		h.urls = append(h.urls, "wss://127.0.0.1/"+b.Name)
		hosts += fmt.Sprintln(b.Name, b.Address, b.Key, "web=wss://127.0.0.1/"+b.Name)
	}
	cluster.WriteFile(filepath.Join(dir, "hosts.txt"), hosts)
	c.Operate("network", "add", filepath.Join(dir, "hosts.txt"))
	grant := grantsForAda(c, access.Everything())
	paths.HandleFunc("/grant", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, cluster.Must(grant(r.FormValue("identity"))))
	})
	certificate := cluster.Must(tls.LoadX509KeyPair(h.authority, filepath.Join(dir, "key.pem")))
	server := &http.Server{Handler: paths, ErrorLog: quiet}
	go func() {
		_ = server.Serve(tls.NewListener(port, &tls.Config{Certificates: []tls.Certificate{certificate}}))
	}()
	t.Cleanup(func() { _ = server.Close() })
}

// kotlinApp is the example, with all that its runs have printed.
type kotlinApp struct {
	t           *testing.T
	hotel       *hotel
	argv        []string
	dir, output string
	// seen is how much of the output has been waited for.
	seen    int
	process *exec.Cmd
	input   io.WriteCloser
}

func buildKotlinApp(t *testing.T, h *hotel, network string) *kotlinApp {
	built, dir := t.TempDir(), t.TempDir()
	bindings, jar, roots := filepath.Join(built, "shardline.jar"), filepath.Join(built, "chat.jar"), filepath.Join(built, "roots.p12")
	for _, argv := range [][]string{
		{"../../mobile/build-jvm", built},
		{"kotlinc", "../../examples/kotlin-chat/Chat.kt", "-cp", bindings, "-include-runtime", "-d", jar},
		{"keytool", "-importcert", "-noprompt", "-file", h.authority, "-keystore", roots, "-storepass", "public"},
	} {
		if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", argv[0], err, output)
		}
	}
	return &kotlinApp{t: t, hotel: h, dir: dir, output: filepath.Join(built, "output"), argv: []string{
		"-Djava.library.path=" + built, "-Djavax.net.ssl.trustStore=" + roots, "-Djavax.net.ssl.trustStorePassword=public", "-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8",
		"-cp", jar + ":" + bindings, "ChatKt", network, strings.Join(h.urls, ","), "https://127.0.0.1/grant", dir, "ada", "club",
	}}
}

func (a *kotlinApp) start() {
	output := cluster.Must(os.OpenFile(a.output, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer output.Close()
	a.process = exec.Command("java", a.argv...)
	a.process.Env = append(os.Environ(), "CHAT_ROOTS="+a.hotel.authority, "HTTPS_PROXY=", "https_proxy=")
	a.process.Stdout, a.process.Stderr, a.input = output, output, cluster.Must(a.process.StdinPipe())
	a.hotel.do(func() { must(a.process.Start()) })
	a.t.Cleanup(a.kill)
}

func (a *kotlinApp) kill() {
	_ = a.process.Process.Kill()
	_ = a.process.Wait()
}

// await returns the rest of the next line that has a text.
func (a *kotlinApp) await(text string) (rest string) {
	a.t.Helper()
	cluster.Eventually(a.t, func() error {
		unseen := string(cluster.Must(os.ReadFile(a.output)))[a.seen:]
		before, after, _ := strings.Cut(unseen, text)
		line, _, found := strings.Cut(after, "\n")
		if !found {
			return fmt.Errorf("the app has not printed %q, but:\n%s", text, unseen[max(len(unseen)-3000, 0):])
		}
		rest, a.seen = line, a.seen+len(before)+len(text)
		return nil
	})
	return rest
}

func (a *kotlinApp) enter(line, answer string) {
	a.t.Helper()
	if cluster.Must(fmt.Fprintln(a.input, line)); answer != "" {
		a.await(answer)
	}
}

// wantTranscript waits until the app has stored exactly the channel's history, which must have each sender's texts once and in order.
func (a *kotlinApp) wantTranscript(c *cluster.Cluster, sent map[string]int) {
	a.t.Helper()
	cluster.Eventually(a.t, func() error {
		history, _ := cluster.History(a.t, c.Peers[0], url.Values{"channel": {"club"}})
		want, got, counts := "", "", map[string]int{}
		for _, m := range history {
			if counts[m.User]++; cluster.Payload(m) != fmt.Sprint("größe 👍 ", counts[m.User]) {
				a.t.Fatalf("%s's post %d is %q", m.User, counts[m.User], cluster.Payload(m))
			}
			want += fmt.Sprintf("#%d %v <%s> %s\n", m.Seq, m.ID, m.User, cluster.Payload(m))
		}
		for line := range strings.Lines(string(cluster.Must(os.ReadFile(filepath.Join(a.dir, "transcript-club"))))) {
			_, message, _ := strings.Cut(line, " ")
			got += message
		}
		if got != want || fmt.Sprint(counts) != fmt.Sprint(sent) {
			return fmt.Errorf("of %v, the channel has %v, and the app has:\n%s", sent, counts, got)
		}
		return nil
	})
}

func TestAKotlinAppBehindPort443LosesNothingWhenItAndItsBridgeAreKilled(t *testing.T) {
	if slow.Test(t); testing.Short() {
		t.Skip("it builds the bindings and a Kotlin program")
	}
	for _, tool := range []string{"kotlinc", "javac", "cc", "ip"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("driving the package mobile from Kotlin needs %s on the PATH: see docs/mobile.md", tool)
		}
	}
	t.Parallel()
	h, port := openHotel(t)
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	h.serve(t, port, c)
	app, sent := buildKotlinApp(t, h, c.Map().Network.String()), map[string]int{}
	options := c.Options("bob")
	options.Dir = t.TempDir()
	bob := c.Open(options)
	outbox := cluster.Must(bob.OpenOutbox("bob"))
	talk := func() {
		for range 10 {
			sent["ada"], sent["bob"] = sent["ada"]+1, sent["bob"]+1
			cluster.Must(outbox.Send("club", fmt.Append(nil, "größe 👍 ", sent["bob"])))
			app.enter(fmt.Sprint("größe 👍 ", sent["ada"]), "* sending: ")
		}
	}
	app.start()
	victim := c.Node(strings.Fields(app.await("* connected "))[0])
	talk()
	victim.Kill()
	talk()
	app.wantTranscript(c, sent)
	victim.Start()
	victim.AwaitReady()

	// With two bridges paused nothing can be saved, so the app dies with posts in its outbox.
	eachNode(c.Bridges[:2], (*cluster.Node).Pause)
	talk()
	app.kill()
	eachNode(c.Bridges[:2], (*cluster.Node).Resume)
	app.start()
	talk()
	app.kill()
	app.start()
	app.await("* connected ")
	app.enter("/network", "")
	talk()
	app.wantTranscript(c, sent)
	app.enter("/background", "* background")
	talk()
	app.enter("/foreground", "")
	app.wantTranscript(c, sent)
	useTheOtherCalls(t, app, bob)
	must(app.input.Close())
	defer time.AfterFunc(cluster.Patience, func() { _ = app.process.Process.Kill() }).Stop()
	if err := app.process.Wait(); err != nil {
		t.Error("at the end of its input the app has not exited well:", err)
	}
}

func useTheOtherCalls(t *testing.T, app *kotlinApp, bob *shardline.Peer) {
	id := cluster.Must(bob.Send(patient(t), "club", []byte("first text"))).ID
	app.enter("/quote "+id.String(), "* quoted: first text")
	app.enter("/history 1", "* earlier: first text")
	app.enter("/edits", "* following edits")
	must(bob.SetState(patient(t), "club", shardline.StateKey{Name: "m/edit", About: id}, []byte("second text")))
	app.await(id.String() + " now reads: second text")
	cluster.Eventually(t, func() error { return bob.Signal(patient(t), "club", []byte("typing"), time.Minute) })
	app.await("* bob is typing")
	cluster.Must(bob.Send(patient(t), "announcements", nil))
	app.await("* announcements has 1 posts")
	app.enter("/delete "+id.String(), "! denied: ")
	app.enter("/quote nonsense", "! invalid: ")
	app.enter("/quote 7ZZZZZZZZZZZZZZZZZZZZZZZZZ", "! not_found: ")
	app.enter(strings.Repeat("x", shardline.MaxPayloadBytes+1), "! too_large: ")
}
