//go:build linux

package floors

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/shardline/shardline/test/rig/launch"
)

// relayTree is a tree of bare relays, dealt out over processes in turn.
type relayTree struct {
	Peers, Processes int
	// Addresses are of the processes, and then of the source. Index is that of the process being told.
	Addresses []string
	Index     int
}

type relayProcess struct {
	*exec.Cmd
	orders  *json.Encoder
	replies *json.Decoder
}

func startRelays(ctx context.Context) (*relayProcess, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := launch.Command(ctx, self, RelayArgument)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return &relayProcess{cmd, json.NewEncoder(in), json.NewDecoder(out)}, cmd.Start()
}

// time returns the processor time of one relay's second, in microseconds.
func (tree relayTree) time(ctx context.Context, length time.Duration) (float64, error) {
	ctx, stop := context.WithCancel(ctx)
	var processes []*relayProcess
	defer func() {
		stop()
		for _, process := range processes {
			_ = process.Wait()
		}
	}()
	root, err := newRelays()
	if err != nil {
		return 0, err
	}
	defer root.listener.Close()
	tree.Addresses = append(make([]string, tree.Processes), root.listener.Addr().String())
	for index := range tree.Processes {
		process, err := startRelays(ctx)
		if err != nil {
			return 0, err
		}
		if processes = append(processes, process); process.replies.Decode(&tree.Addresses[index]) != nil {
			return 0, errors.New("a process did not start")
		}
	}
	for tree.Index = range processes {
		if err := errors.Join(processes[tree.Index].orders.Encode(tree), processes[tree.Index].replies.Decode(new(int))); err != nil {
			return 0, err
		}
	}
	frames := max(int(length.Seconds()*framesPerS), 2)
	feed(ctx, root, processes, frames/2)
	spent := feed(ctx, root, processes, frames)
	return microseconds(spent, float64(tree.Peers*frames)/framesPerS), awaitFrames(ctx, processes, tree.Peers*(frames/2+frames))
}

// feed sends frames down the tree, and returns the processor time that the relays took.
func feed(ctx context.Context, root *relays, processes []*relayProcess, frames int) (spent time.Duration) {
	for _, process := range processes {
		spent -= cpuOf(process.Process.Pid)
	}
	for frame := make([]byte, frameBytes); frames > 0 && ctx.Err() == nil; frames-- {
		_, _ = rand.Read(frame)
		hash := sha256.Sum256(frame[ed25519.SignatureSize:])
		copy(frame, ed25519.Sign(signer, hash[:]))
		root.push(source, frame)
		time.Sleep(time.Second / framesPerS)
	}
	for _, process := range processes {
		spent += cpuOf(process.Process.Pid)
	}
	return spent
}

// awaitFrames makes sure that the relays did the work that they were timed for.
func awaitFrames(ctx context.Context, processes []*relayProcess, want int) error {
	for earlier := -1; ctx.Err() == nil; time.Sleep(time.Second) {
		got := 0
		for _, process := range processes {
			var count int
			if err := errors.Join(process.orders.Encode(nil), process.replies.Decode(&count)); err != nil {
				return err
			}
			got += count
		}
		switch got {
		case want:
			return nil
		case earlier:
			return fmt.Errorf("%d of %d frames arrived", got, want)
		}
		earlier = got
	}
	return ctx.Err()
}
