package fault

import (
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/abrupt"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// ConditionsPath is where a Bridge's admin address takes new Conditions, as JSON.
const ConditionsPath = "/conditions"

// Bridge is the product's bridge under Conditions. Its fields are the flags of `shardline bridge`,
// and the conditions to start under, as JSON.
type Bridge struct {
	Dir, Key, Map, Listen, Admin, Web, Conditions string
	Hold                                          bool
}

// Run serves until the bridge fails.
func (b Bridge) Run() error { return abrupt.Run(b.run) }

func (b Bridge) run(halt func(error)) (err error) {
	var conditions Conditions
	if err := json.Unmarshal([]byte(b.Conditions), &conditions); err != nil {
		return err
	}
	node := &Node{}
	node.Set(conditions)
	config := bridge.Config{
		Dir: b.Dir, Notes: b.Map, Held: b.Hold, Halt: halt,
		Dial: node.dialAsBridge, Clock: node.Now, FS: disk{vfs.Default, node},
		SaveMap: func(m *netmap.Map) error { return operate.WriteMap(b.Map, m) },
		Logger:  slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if config.Key, err = keyfile.Read(b.Key); err != nil {
		return err
	}
	if config.Map, err = operate.ReadMap(b.Map); err != nil {
		return err
	}
	links, err := net.Listen("tcp", b.Listen)
	if err != nil {
		return err
	}
	config.Listener = node.Listen(links)
	running, err := bridge.Start(config)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.Handle("/", running.AdminHandler())
	routes.Handle(operate.BackupRoute, operate.BackupHandler(identity.Of(config.Key), running.Backup))
	routes.HandleFunc("POST "+ConditionsPath, func(w http.ResponseWriter, r *http.Request) {
		var next Conditions
		if err := json.NewDecoder(r.Body).Decode(&next); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		node.Set(next)
	})
	failed := make(chan error, 2)
	if b.Web != "" {
		web, err := net.Listen("tcp", b.Web)
		if err != nil {
			return err
		}
		go func() { failed <- http.Serve(running.WebListener(node.Listen(web)), running.WebHandler()) }()
	}
	go func() { failed <- http.ListenAndServe(b.Admin, routes) }()
	select {
	case err := <-failed:
		return err
	case <-running.Done():
		return running.Err()
	}
}
