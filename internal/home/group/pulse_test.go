package group

import (
	"testing"
	"time"
)

// holdLoop keeps a node's seat from its next turn until release is closed.
func holdLoop(n *node, release <-chan struct{}) (held chan struct{}) {
	held = make(chan struct{})
	n.host.Load().seat(0).do(func() {
		close(held)
		<-release
	})
	return held
}

func TestALeaderThatIsBusyStaysAndOneThatIsStuckGoes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader := c.nodes[0]
	seat := leader.host.Load().seat(0)
	c.await("the first seat to lead for a tick", func() bool {
		armed := make(chan bool)
		seat.do(func() { armed <- seat.disarmPulses != nil })
		return <-armed
	})
	term, release := seat.status().Term, make(chan struct{})
	<-holdLoop(leader, release)
	time.Sleep(1100 * time.Millisecond)
	close(release)
	if c.save("club", "a", nil); c.nodes[1].host.Load().Status()[0].Term != term {
		t.Error("one long turn caused an election")
	}

	release = make(chan struct{})
	defer close(release)
	<-holdLoop(leader, release)
	c.await("another to lead", func() bool {
		name := c.nodes[1].host.Load().Leader(0)
		return name != "" && name != leader.name
	})
}
