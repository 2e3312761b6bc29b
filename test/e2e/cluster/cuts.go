package cluster

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/shardline/shardline/test/audit/fault"
)

// AuditProgram is the package whose bridge can be cut off.
const AuditProgram = "github.com/shardline/shardline/test/audit"

// Cut says which ways a bridge loses, and to whom.
type Cut struct {
	Mute, Deaf bool
	// Bridges is from how many of the others it is cut.
	Bridges int
	Peers   bool
}

// AllowCuts starts every bridge again under a build of AuditProgram.
func (c *Cluster) AllowCuts(audit string) {
	c.t.Helper()
	for _, bridge := range c.Bridges {
		bridge.Kill()
	}
	for _, bridge := range c.Bridges {
		bridge.Argv = slices.Concat([]string{audit}, bridge.Argv[1:], []string{"--conditions={}"})
		bridge.Launch()
	}
	c.AwaitHealthy()
}

// Cut holds up a bridge's links until the next Cut. It needs AllowCuts.
func (c *Cluster) Cut(victim *Node, cut Cut) {
	var far []string
	if cut.Peers {
		far = append(far, fault.Peers)
	}
	others := slices.DeleteFunc(slices.Clone(c.Bridges), func(bridge *Node) bool { return bridge == victim })
	for _, other := range others[:cut.Bridges] {
		// A link obeys only the bridge that dialled it.
		other.holdUp(cut.Deaf, cut.Mute, victim.Address)
		far = append(far, other.Address)
	}
	victim.holdUp(cut.Mute, cut.Deaf, far...)
}

func (n *Node) holdUp(writes, reads bool, addresses ...string) {
	n.t.Helper()
	var conditions fault.Conditions
	if writes {
		conditions.Mute = addresses
	}
	if reads {
		conditions.Deaf = addresses
	}
	response, err := http.Post(n.Admin+fault.ConditionsPath, "application/json", bytes.NewReader(Must(json.Marshal(conditions))))
	if err != nil {
		n.t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		n.t.Fatalf("%s did not take the conditions: %s", n.Name, response.Status)
	}
}
