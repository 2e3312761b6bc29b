// Package localnet runs a whole network on loopback, every node its own process.
package localnet

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/cli/apiclient"
)

// NodesFile lists a running network's nodes. It appears once sends can succeed.
const NodesFile = "nodes.json"

// The roles of a Node.
const (
	RoleBridge  = "bridge"
	RoleGateway = "gateway"
	RolePeer    = "peer"
)

// Node is an entry of NodesFile.
type Node struct {
	Name   string   `json:"name"`
	Role   string   `json:"role"`
	PID    int      `json:"pid"`
	Shards []uint32 `json:"shards"`
	Dir    string   `json:"dir"`
	// Argv starts the node again on the same addresses.
	Argv []string `json:"argv"`
	// Address is where the node takes links.
	Address string `json:"address"`
	Log     string `json:"log"`
	Admin   string `json:"admin,omitempty"`
	Web     string `json:"web,omitempty"`
	API     string `json:"api,omitempty"`
	Token   string `json:"token,omitempty"`
}

// Client returns the way to a peer's HTTP API.
func (n Node) Client() apiclient.Client { return apiclient.Client{API: n.API, Token: n.Token} }

// ReadNodes reads the NodesFile in a network's folder.
func ReadNodes(dir string) (nodes []Node, err error) {
	err = readJSON(filepath.Join(dir, NodesFile), &nodes)
	return nodes, err
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return &os.PathError{Op: "parse", Path: path, Err: err}
	}
	return nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o600)
}
