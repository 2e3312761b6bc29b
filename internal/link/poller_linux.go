package link

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// napTime is the longest that the first frame of a long silent link waits for those of others. To wake up for each
	// costs several times as much as to answer it (journal/polled-links.md). A bridge calls WakeSleepers more often.
	napTime = 35 * time.Millisecond
	// manyLinks send several frames in that time, even if they only ping.
	manyLinks = 4000
	// longSilence tells a link that only pings from one that is in the middle of something.
	longSilence = 2 * time.Second
	// linksPerGoroutine are served one after another, unless that takes until the next are woken.
	linksPerGoroutine = 128
	eventsAtOnce      = 256
)

// poller watches the sockets of links that are mostly silent, which then need no goroutine.
// Like the runtime's own, it lasts as long as the process.
type poller struct {
	// readers and writers are woken at once, and sleepers together.
	readers, writers, sleepers pollSet
	// links counts the sockets that it has. None sleeps while they are fewer than manyLinks.
	links     atomic.Int64
	manyLinks int64
	opened    time.Time

	mu sync.Mutex
	// woken are the sleepers that no goroutine has taken yet.
	woken []func()
	nap   *time.Timer
}

var (
	openingPoller sync.Mutex
	thePoller     atomic.Pointer[poller]
)

// WakeSleepers serves the silent links that have bytes, and may wait for their handlers. It is for a timer that has
// just woken the process, and spares it the next such cause.
func WakeSleepers() {
	if p := thePoller.Load(); p != nil && p.crowded() {
		p.wakeSleepers()
	}
}

// sharedPoller tries again after a shortage of descriptors.
func sharedPoller() (*poller, error) {
	openingPoller.Lock()
	defer openingPoller.Unlock()
	if p := thePoller.Load(); p != nil {
		return p, nil
	}
	p, err := openPoller(manyLinks)
	thePoller.Store(p)
	return p, err
}

func openPoller(manyLinks int64) (*poller, error) {
	p := &poller{manyLinks: manyLinks, opened: time.Now()}
	if err := errors.Join(p.readers.open(unix.EPOLLIN), p.writers.open(unix.EPOLLOUT), p.sleepers.open(unix.EPOLLIN)); err != nil {
		for _, set := range p.sets() {
			_ = unix.Close(set.fd)
		}
		return nil, err
	}
	go p.readers.serve()
	go p.writers.serve()
	p.wakeSleepers()
	return p, nil
}

func (p *poller) sets() [3]*pollSet { return [...]*pollSet{&p.readers, &p.writers, &p.sleepers} }

func (p *poller) crowded() bool { return p.links.Load() >= p.manyLinks }

// placeFor returns where and how a link waits for its next frame, if it had been silent for so long before the last.
func (p *poller) placeFor(silence time.Duration, resume func()) (*pollSet, waiter) {
	if silence >= longSilence && p.crowded() {
		return &p.sleepers, waiter{call: resume}
	}
	return &p.readers, waiter{call: resume, sleepsAt: time.Since(p.opened) + longSilence}
}

// wakeSleepers serves all that have bytes. While they are many, nothing watches their set.
func (p *poller) wakeSleepers() {
	p.mu.Lock()
	// These are behind one that waits for something.
	for _, late := range p.woken {
		go late()
	}
	if p.woken = p.sleepers.takeReady(nil); p.crowded() {
		p.woken = p.readers.takeDrowsy(p.woken, time.Since(p.opened))
	}
	ready := len(p.woken)
	if p.nap != nil {
		// After a Reset to a later time, the runtime would still wake the process at the earlier one.
		p.nap.Stop()
	}
	if ready > 0 || p.crowded() || p.readers.notify(p.sleepers.fd, waiter{call: p.wakeSleepers}) != nil {
		p.nap = time.AfterFunc(napTime, p.wakeSleepers)
	}
	p.mu.Unlock()
	for range ready / linksPerGoroutine {
		go p.serveWoken()
	}
	p.serveWoken()
}

func (p *poller) serveWoken() {
	for {
		p.mu.Lock()
		if len(p.woken) == 0 {
			p.mu.Unlock()
			return
		}
		next := p.woken[0]
		p.woken[0], p.woken = nil, p.woken[1:]
		p.mu.Unlock()
		next()
	}
}

// pollSet has at most one waiter for each descriptor. A waiter may be called for nothing.
type pollSet struct {
	fd     int
	events uint32

	mu      sync.Mutex
	waiters []waiter
	swept   int
	// ready belongs to whoever calls takeReady.
	ready [eventsAtOnce]unix.EpollEvent
}

type waiter struct {
	call func()
	// sleepsAt, if set, is when it may be called so that it joins the sleepers.
	sleepsAt time.Duration
	// listed is whether the kernel's set has the descriptor.
	listed bool
}

func (s *pollSet) open(events uint32) (err error) {
	s.events = events | unix.EPOLLONESHOT
	if s.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	// Only then does os.NewFile have the runtime watch it.
	return unix.SetNonblock(s.fd, true)
}

// notify has call run once when a descriptor is ready, or has failed. The descriptor must stay open meanwhile.
func (s *pollSet) notify(fd int, w waiter) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if fd >= len(s.waiters) {
		s.waiters = append(s.waiters, make([]waiter, fd+1-len(s.waiters))...)
	}
	change := unix.EPOLL_CTL_ADD
	if s.waiters[fd].listed {
		change = unix.EPOLL_CTL_MOD
	}
	err := unix.EpollCtl(s.fd, change, fd, &unix.EpollEvent{Events: s.events, Fd: int32(fd)})
	if w.listed = true; err == nil {
		s.waiters[fd] = w
	}
	return err
}

// forget comes before a descriptor is closed, and returns its waiter, if any.
func (s *pollSet) forget(fd int) func() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if fd >= len(s.waiters) || !s.waiters[fd].listed {
		return nil
	}
	return s.unlist(fd)
}

// unlist needs the lock. To close the descriptor would not do while a child process that is starting has a copy.
func (s *pollSet) unlist(fd int) (call func()) {
	call, s.waiters[fd] = s.waiters[fd].call, waiter{}
	_ = unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, fd, nil)
	return call
}

// takeDrowsy looks at a share of the waiters, and appends those that may sleep by now.
func (s *pollSet) takeDrowsy(calls []func(), now time.Duration) []func() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range min(len(s.waiters), 1+len(s.waiters)/int(longSilence/napTime)) {
		s.swept = (s.swept + 1) % len(s.waiters)
		if w := s.waiters[s.swept]; w.call != nil && w.sleepsAt != 0 && now >= w.sleepsAt {
			calls = append(calls, s.unlist(s.swept))
		}
	}
	return calls
}

// takeReady appends the waiters of all descriptors that are ready. It does not wait.
func (s *pollSet) takeReady(calls []func()) []func() {
	for count := eventsAtOnce; count == eventsAtOnce; {
		// With no time to wait it cannot fail, and the runtime need not be told.
		result, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd), uintptr(unsafe.Pointer(&s.ready)), eventsAtOnce, 0, 0, 0)
		count = max(int(result), 0)
		s.mu.Lock()
		for _, event := range s.ready[:count] {
			if w := &s.waiters[event.Fd]; w.call != nil {
				calls, w.call = append(calls, w.call), nil
			}
		}
		s.mu.Unlock()
	}
	return calls
}

// serve starts a goroutine for each waiter as soon as its descriptor is ready.
func (s *pollSet) serve() {
	// Neither fails for a file that stays open.
	raw, _ := os.NewFile(uintptr(s.fd), "epoll").SyscallConn()
	var calls []func()
	err := raw.Read(func(uintptr) bool {
		calls = s.takeReady(calls[:0])
		for _, call := range calls {
			go call()
		}
		clear(calls)
		return false
	})
	panic("the runtime cannot watch a set of sockets: " + err.Error())
}
