//go:build linux

package floors

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// A peer at peak load gets about seven messages a second, which two frames can carry.
const (
	framesPerS = 2
	frameBytes = 4200
	fanOut     = 8
	// source is the number of the tree's root.
	source = -1
)

// relays are the bare relays of one process: a peer that does only what every design must.
type relays struct {
	config   *tls.Config
	listener net.Listener
	frames   atomic.Int64

	mu       sync.Mutex
	children map[int32][]net.Conn
}

func newRelays() (r *relays, err error) {
	r = &relays{children: map[int32][]net.Conn{}}
	if r.config, err = tlsConfig(); err != nil {
		return nil, err
	}
	r.listener, err = serve(func(conn net.Conn) {
		child, parent := tls.Server(conn, r.config), int32(0)
		if binary.Read(child, binary.BigEndian, &parent) == nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.children[parent] = append(r.children[parent], child)
			_ = binary.Write(child, binary.BigEndian, parent)
		}
	})
	return r, err
}

func (r *relays) push(from int32, frame []byte) {
	r.mu.Lock()
	children := r.children[from]
	r.mu.Unlock()
	for _, child := range children {
		// A frame that is lost shows in the count.
		_, _ = child.Write(frame)
	}
}

// attach returns a relay's link to its parent, once the parent knows of it.
func (r *relays) attach(tree relayTree, number int) (net.Conn, error) {
	parent, address := number/fanOut-1, tree.Addresses[tree.Processes]
	if parent != source {
		address = tree.Addresses[parent%tree.Processes]
	}
	raw, err := dial(address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, r.config)
	return conn, exchange(conn, binary.BigEndian.AppendUint32(nil, uint32(parent)))
}

func (r *relays) relay(number int32, parent net.Conn, verify verifier) {
	for frame := make([]byte, frameBytes); ; {
		if _, err := io.ReadFull(parent, frame); err != nil {
			return
		}
		if hash := sha256.Sum256(frame[ed25519.SignatureSize:]); verify(hash[:], frame[:ed25519.SignatureSize]) {
			r.frames.Add(1)
			r.push(number, frame)
		}
	}
}

// RunRelays is a process of relays. It writes its address, reads the tree, and then writes its
// count of frames once its relays are attached, and again whenever it is asked.
func RunRelays() error {
	// A blocking read would keep the runtime's monitor thread awake.
	if err := syscall.SetNonblock(syscall.Stdin, true); err != nil {
		return err
	}
	orders, replies := json.NewDecoder(os.NewFile(uintptr(syscall.Stdin), "orders")), json.NewEncoder(os.Stdout)
	r, err := newRelays()
	if err != nil {
		return err
	}
	var tree relayTree
	if err := errors.Join(replies.Encode(r.listener.Addr().String()), orders.Decode(&tree)); err != nil {
		return err
	}
	var attaching errgroup.Group
	verify := tableVerifier()
	for number := tree.Index; number < tree.Peers; number += tree.Processes {
		attaching.Go(func() error {
			parent, err := r.attach(tree, number)
			if err == nil {
				go r.relay(int32(number), parent, verify)
			}
			return err
		})
	}
	if err := attaching.Wait(); err != nil {
		return err
	}
	for asked := true; asked; asked = orders.Decode(new(any)) == nil {
		if err := replies.Encode(r.frames.Load()); err != nil {
			return err
		}
	}
	return nil
}
