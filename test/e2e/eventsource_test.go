package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const listener = `
const source = new EventSource(process.argv[1]);
source.addEventListener("ready", () => console.log("ready"));
source.onmessage = (event) => console.log("seq", JSON.parse(event.data).seq);
source.onerror = () => console.log(source.readyState === EventSource.CLOSED ? "gave up" : "retrying");
setInterval(() => {}, 1000);`

// behindNginx serves a peer's streams as the manual says, and returns the proxy's URL.
func behindNginx(t *testing.T, peer *cluster.Node) string {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	dir, address := t.TempDir(), cluster.FreeAddress(t)
	manual := string(cluster.Must(os.ReadFile("../../docs/http-api.md")))
	routes := strings.NewReplacer("http://127.0.0.1:7410", peer.API, "TOKEN", peer.Token).Replace(
		regexp.MustCompile("(?s)```nginx\n(.*?)```").FindStringSubmatch(manual)[1])
	config := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += kind + "_temp_path " + kind + ";"
	}
	cluster.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Sprintf("%s server { listen %s;\n%s} }", config, address, routes))
	t.Cleanup(cluster.Must(localnet.Launch([]string{nginx, "-p", dir, "-c", "nginx.conf", "-e", "stderr"}, filepath.Join(dir, "log"))).Stop)
	cluster.Eventually(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			err = conn.Close()
		}
		return err
	})
	return "http://" + address
}

func TestAStockEventSourceBehindNginxOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2})
	writer, peer, log := c.Peers[0], c.Peers[1], filepath.Join(t.TempDir(), "log")
	argv := []string{"node", "--experimental-eventsource", "--no-warnings", "-e", listener, behindNginx(t, peer) + "/v1/events?channel=talk"}
	defer cluster.Must(localnet.Launch(argv, log)).Stop()
	heard := func() string { return string(cluster.Must(os.ReadFile(log))) }
	await := func(text string, times int) {
		cluster.Eventually(t, func() error {
			if strings.Contains(heard(), "gave up") {
				t.Fatalf("the EventSource has closed:\n%s", heard())
			} else if strings.Count(heard(), text) < times {
				return fmt.Errorf("no %q in:\n%s", text, heard())
			}
			return nil
		})
	}
	ledger := cluster.NewLedger(t)
	await("ready", 1)
	ledger.Post(writer, "talk")
	await("seq 1", 1)

	// The peer is first gone, then back and unable to join.
	peer.Kill()
	ledger.Post(writer, "talk")
	await("retrying", 2)
	for _, bridge := range c.Bridges {
		bridge.Pause()
	}
	peer.Launch()
	await("retrying", strings.Count(heard(), "retrying")+2)
	for _, bridge := range c.Bridges {
		bridge.Resume()
	}
	ledger.Post(writer, "talk")
	await("seq 3", 1)
	if got := regexp.MustCompile(`seq \d+`).FindAllString(heard(), -1); fmt.Sprint(got) != "[seq 1 seq 2 seq 3]" {
		t.Errorf("it heard %v", got)
	}
}

func TestTheWidestStreamResumesBehindNginx(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer, channels := c.Peers[0], make([]string, wire.MaxChannels)
	proxy := apiclient.Client{API: behindNginx(t, peer)}
	var request httpapi.EventsRequest
	for i := range channels {
		// Each byte of such a name takes three in a URL, and six in JSON.
		channels[i] = fmt.Sprint(strings.Repeat("<", 124), i)
		request.Channels = append(request.Channels, httpapi.From{Channel: channels[i]})
	}
	body := cluster.Must(json.Marshal(request))
	first := cluster.Must(http.NewRequestWithContext(patient(t), http.MethodPost, proxy.API+"/v1/events", bytes.NewReader(body)))
	first.Header.Set("Content-Type", "application/json")
	answer, err := http.DefaultClient.Do(first)
	must(err)
	ready, err := apiclient.ReadEvents(answer.Body).Next()
	if must(answer.Body.Close()); err != nil {
		t.Fatalf("%s: %v", answer.Status, err)
	}

	missed := cluster.NewLedger(t).Post(peer, channels[0])
	resumed := cluster.Must(proxy.Events(patient(t), map[string][]string{"channel": channels}, ready.ID))
	defer resumed.Close()
	for heard := false; !heard; {
		heard = bytes.Contains(cluster.Must(resumed.Next()).Data, []byte(missed.Text()))
	}
}

func TestAnEventSourceWhoseAccessHasLapsedIsToldToComeBack(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer := c.Peers[0]
	events := cluster.Must(peer.Client.Events(patient(t), map[string][]string{"channel": {"talk"}}, ""))
	defer events.Close()
	place, key := cluster.Must(events.Next()).ID, statusOf(t, peer).Identity.String()
	peer.Kill()
	cluster.WriteFile(filepath.Join(c.Dir, "config", "peer-0.grant"), c.Operate("grant", "peer-0", "--identity", key, "--read", "lobby"))
	peer.Start()
	for lastID, want := range map[string]int{"": http.StatusForbidden, place: http.StatusOK} {
		request := cluster.Must(http.NewRequestWithContext(patient(t), http.MethodGet, peer.API+"/v1/events?channel=talk", nil))
		request.Header = http.Header{"Authorization": {"Bearer " + peer.Token}, "Accept": {"text/event-stream"}, "Last-Event-Id": {lastID}}
		answer, err := http.DefaultClient.Do(request)
		must(err)
		if must(answer.Body.Close()); answer.StatusCode != want {
			t.Errorf("with Last-Event-ID %q the status is %d", lastID, answer.StatusCode)
		}
	}
}

func TestAStreamResumesFromAnIDInItsURL(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer, ledger := c.Peers[0], cluster.NewLedger(t)
	texts := []string{ledger.Post(peer, "talk").Text(), ledger.Post(peer, "talk").Text(), ledger.Post(peer, "talk").Text()}
	for _, stream := range []struct{ method, url, body string }{
		{http.MethodGet, "/v1/events?channel=talk&after=start&", ""},
		{http.MethodPost, "/v1/events?", `{"channels":[{"channel":"talk","after":"start"}]}`},
		{http.MethodGet, "/v1/tail?after=start&", ""},
	} {
		expectFirst := func(text, inURL, inHeader string) (id string) {
			target := peer.API + stream.url + "lastEventId=" + url.QueryEscape(inURL)
			request := cluster.Must(http.NewRequestWithContext(patient(t), stream.method, target, strings.NewReader(stream.body)))
			request.Header = http.Header{"Authorization": {"Bearer " + peer.Token}, "Last-Event-Id": {inHeader}}
			answer, err := http.DefaultClient.Do(request)
			must(err)
			defer func() { must(answer.Body.Close()) }()
			for events := apiclient.ReadEvents(answer.Body); ; {
				event, err := events.Next()
				if err != nil {
					t.Fatalf("%s %s: %s, %v", stream.method, target, answer.Status, err)
				} else if bytes.Contains(event.Data, []byte(text)) {
					return event.ID
				} else if bytes.Contains(event.Data, []byte(`"text"`)) {
					t.Fatalf("%s %s began with %s, and not %s", stream.method, target, event.Data, text)
				}
			}
		}
		first := expectFirst(texts[0], "", "")
		expectFirst(texts[2], first, expectFirst(texts[1], first, ""))
	}
}

func TestOnlyTheProxysOwnPagesCanPostForAStream(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	proxy := behindNginx(t, c.Peers[0])
	for origin, want := range map[string]int{proxy: http.StatusOK, "http://other.example": http.StatusForbidden, "null": http.StatusForbidden} {
		request := cluster.Must(http.NewRequestWithContext(patient(t), http.MethodPost, proxy+"/v1/events", strings.NewReader(`{"channels":[{"channel":"talk"}]}`)))
		request.Header.Set("Origin", origin)
		answer, err := http.DefaultClient.Do(request)
		must(err)
		if must(answer.Body.Close()); answer.StatusCode != want {
			t.Errorf("from %s the status is %d", origin, answer.StatusCode)
		}
	}
}
