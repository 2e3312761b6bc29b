package launch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
)

// Program is the package of the shardline command.
const Program = "github.com/shardline/shardline/cmd/shardline"

// Build compiles programs into a folder.
func Build(ctx context.Context, folder string, packages ...string) error {
	if output, err := Command(ctx, "go", append([]string{"build", "-o", folder + "/"}, packages...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("building %v: %w\n%s", packages, err, output)
	}
	return nil
}

// Size is the flags of `shardline up`.
type Size struct{ Shards, Bridges, Peers, Gateways int }

// Up runs `shardline up` on a folder, and returns once sends can succeed. Its output goes to up.log there.
func Up(ctx context.Context, program, dir string, size Size, flags ...string) (*localnet.Process, []localnet.Node, error) {
	// `up` removes it too, but perhaps not before the first look below.
	_ = os.Remove(filepath.Join(dir, localnet.NodesFile))
	if size.Gateways > 0 {
		flags = append(flags, "--gateways", fmt.Sprint(size.Gateways))
	}
	up, err := localnet.Launch(append([]string{
		program, "up", "--dir", dir,
		"--shards", fmt.Sprint(size.Shards), "--bridges", fmt.Sprint(size.Bridges), "--peers", fmt.Sprint(size.Peers),
	}, flags...), filepath.Join(dir, "up.log"))
	if err != nil {
		return nil, nil, err
	}
	for {
		select {
		case <-up.Ended:
			return nil, nil, fmt.Errorf("shardline up has ended: %s", up.Outcome())
		case <-ctx.Done():
			up.Stop()
			return nil, nil, fmt.Errorf("shardline up has listed no nodes: %w", ctx.Err())
		case <-time.After(20 * time.Millisecond):
		}
		if nodes, err := localnet.ReadNodes(dir); err == nil {
			return up, nodes, nil
		}
	}
}

// A kept connection could lead to a process that has been killed since.
var fresh = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Ask sends a request to a bridge's admin address or a peer's API. Any status but 200 is an error, which comes with the body.
func Ask(ctx context.Context, node localnet.Node, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, cmp.Or(node.Admin, node.API)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if node.Token != "" {
		request.Header.Set("Authorization", "Bearer "+node.Token)
	}
	response, err := fresh.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s %s", node.Name, path, response.Status, text)
	}
	return text, err
}
