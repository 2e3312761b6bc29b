// Package phone runs an app on the TypeScript client as a Node process, which can be killed and started again.
package phone

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/shardline/shardline/test/rig/launch"
)

// Script is the name of the app's file, beside the audit's program.
const Script = "phone.cjs"

// ErrGone ends the calls of a process that has died.
var ErrGone = errors.New("the phone's process has ended")

// Build bundles the app and the client's source into one file, which needs only Node.
func Build(bin string) error {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return err
	}
	if bin, err = filepath.Abs(bin); err != nil {
		return err
	}
	cmd := exec.Command("node_modules/.bin/esbuild", "../../test/audit/phone/phone.mjs", "--bundle", "--platform=node",
		"--alias:@shardline/client=./src/index.ts", "--alias:@shardline/client/node=./src/node.ts", "--alias:ws=ws",
		"--outfile="+filepath.Join(bin, Script))
	cmd.Dir = filepath.Join(strings.TrimSpace(string(module)), "sdk", "js")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("the TypeScript client needs `npm ci` in sdk/js: %w\n%s", err, output)
	}
	return nil
}

// Config describes a phone. Its storage is Dir, and its log lies beside that.
type Config struct {
	Dir      string   `json:"dir"`
	User     string   `json:"user"`
	Network  string   `json:"network"`
	Bridges  []string `json:"bridges"`
	Channels []string `json:"channels"`
	// Bin is the folder that Build has filled.
	Bin   string                                                     `json:"-"`
	Grant func(ctx context.Context, identity string) (string, error) `json:"-"`
	// Notify takes each Notice, in order.
	Notify func(Notice) `json:"-"`
}

// Notice says that a post has begun to wait for a refusal. Ms is the phone's time.
type Notice struct {
	Channel, Key string
	Ms, HintMs   int64
}

// Request is one of those in phone.mjs, named by its "kind".
type Request map[string]any

// Process is one life of a phone.
type Process struct {
	cmd *exec.Cmd
	// ended is closed once every reply has been handed over.
	ended chan struct{}

	writing  sync.Mutex
	requests *json.Encoder

	mu    sync.Mutex
	last  int
	calls map[int]*call
}

type call struct {
	take func(reply []byte) (last bool, err error)
	done chan error
}

// Start starts a process, which ends with this one at the latest.
func Start(config Config) (*Process, error) {
	argument, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(config.Dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := launch.Command(context.Background(), "node", filepath.Join(config.Bin, Script), string(argument))
	cmd.Stderr = log
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut, cmd.Start()); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, ended: make(chan struct{}), requests: json.NewEncoder(in), calls: map[int]*call{}}
	go p.read(out, config)
	return p, nil
}

func (p *Process) read(out io.Reader, config Config) {
	defer close(p.ended)
	defer func() { _ = p.cmd.Wait() }()
	for lines := json.NewDecoder(out); ; {
		var reply json.RawMessage
		var head struct {
			Call     int
			Identity string
			Notice   *Notice
		}
		if lines.Decode(&reply) != nil || json.Unmarshal(reply, &head) != nil {
			return
		}
		if head.Identity != "" {
			go p.grant(config, head.Identity)
			continue
		}
		if head.Notice != nil {
			config.Notify(*head.Notice)
			continue
		}
		p.mu.Lock()
		if c := p.calls[head.Call]; c != nil {
			if last, err := c.take(reply); last || err != nil {
				c.done <- err
				delete(p.calls, head.Call)
			}
		}
		p.mu.Unlock()
	}
}

func (p *Process) grant(config Config, identity string) {
	token, err := config.Grant(context.Background(), identity)
	answer := Request{"kind": "grant", "token": token}
	if err != nil {
		answer["error"] = err.Error()
	}
	p.write(answer)
}

// write ignores a failure, which means that the process has ended.
func (p *Process) write(request Request) {
	p.writing.Lock()
	defer p.writing.Unlock()
	_ = p.requests.Encode(request)
}

// Ask makes a request, and hands each reply to take. Requests reach the client in the order of the calls.
// Once wait has returned, take is called no more.
func (p *Process) Ask(request Request, take func(reply []byte) (last bool, err error)) (wait func(context.Context) error) {
	c := &call{take, make(chan error, 1)}
	p.mu.Lock()
	p.last++
	number := p.last
	p.calls[number], request["call"] = c, number
	p.mu.Unlock()
	p.write(request)
	return func(ctx context.Context) error {
		select {
		case err := <-c.done:
			return err
		case <-ctx.Done():
		case <-p.ended:
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.calls, number)
		if len(c.done) > 0 {
			return <-c.done
		}
		return cmp.Or(ctx.Err(), ErrGone)
	}
}

// Link names the pipes to this process.
func (p *Process) Link() string { return fmt.Sprint("process ", p.cmd.Process.Pid) }

// Signal sends a signal. It fails if the process has ended.
func (p *Process) Signal(signal os.Signal) error { return p.cmd.Process.Signal(signal) }

// Kill ends the process as a crash would. It fails if the process had ended by itself.
func (p *Process) Kill() error {
	err := p.Signal(os.Kill)
	<-p.ended
	return err
}
