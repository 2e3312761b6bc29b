package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// spaceInterval is how often free disk is measured.
const spaceInterval = 250 * time.Millisecond

// Host runs all of one bridge's seats on one store.
type Host struct {
	config       Config
	self         identity.Key
	started      time.Time
	metrics      *metrics
	links        *links
	folder       *store.Folder
	witness      *store.Witness
	witnessing   sync.WaitGroup
	draining     atomic.Bool
	backlogs     backlogs
	sifter       *Sifter
	sharedChecks sharedChecks

	netmap atomic.Pointer[netmap.Map]
	diskID atomic.Pointer[string]
	// seats is replaced, never changed, and only by the supervisor.
	seats atomic.Pointer[map[uint32]*seat]
	// called has the shards in which another bridge has asked for a seat that does not run.
	called sync.Map
	// storeMu keeps the supervisor from closing the store under a backup.
	storeMu    sync.RWMutex
	store      *store.Store
	stopUpkeep func()
	// keptMap is the signed map that the store has.
	keptMap     string
	seenVersion atomic.Uint64
	// leftovers are as of the arranged map, and are replaced under seating. Only the supervisor changes the next two.
	leftovers    atomic.Pointer[map[uint32]*leftover]
	arranged     *netmap.Map
	asideRetryAt time.Time
	// seating is held while seats start and stop, and asideMu while a damaged-N folder is purged or deleted.
	seating, asideMu sync.Mutex
	// strays are the shards of which the bridge has stray text, or nil until that is known. cutoffs has a toldCutoff for some shards.
	strays  atomic.Pointer[map[uint32]bool]
	cutoffs sync.Map
	// setsCut counts the damaged tables that have been cut out of sets of deletions.
	setsCut atomic.Uint32

	ctx      context.Context
	cancel   context.CancelFunc
	newMap   chan struct{}
	reseated chan struct{}
	failure  chan error
	finished chan struct{}
	closeErr error
}

// Open starts the bridge's seats. Damaged data is set aside, and the seats
// then refill from the others.
func Open(config Config) (*Host, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Clock == nil {
		config.Clock = time.Now
	}
	if config.Mark == nil {
		config.Mark = func(uint32) marks.Mark { return marks.Mark{} }
	}
	if config.Served == nil {
		config.Served = func(uint32) bool { return false }
	}
	folder, err := store.Lock(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	folder.Memory, folder.Halt = config.Memory, config.Halt
	if config.WitnessFile != "" {
		folder.UncountedFile = config.WitnessFile + ".uncounted.1"
	}
	h := &Host{
		config: config, self: identity.Of(config.Key), started: time.Now(), folder: folder,
		newMap: make(chan struct{}, 1), reseated: make(chan struct{}, 1), failure: make(chan error, 1), finished: make(chan struct{}),
	}
	h.witness = store.OpenWitness(config.WitnessFile, config.Map.Network, h.self, config.Logger)
	h.witness.Recall(config.FormerWitnessFile)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	if config.Whole == nil {
		h.config.Whole = func(shard uint32) bool { return h.netmap.Load().Shards[shard].Settled() }
	}
	if config.Lag == nil {
		h.config.Lag = startLagProbe(h.ctx.Done()).lag
	}
	h.netmap.Store(config.Map)
	folder.Map = h.netmap.Load
	h.seats.Store(&map[uint32]*seat{})
	h.leftovers.Store(&map[uint32]*leftover{})
	h.sifter = newSifter(h)
	h.links, h.metrics = newLinks(h), newMetrics(h)
	if err = h.openStore(); errors.Is(err, store.ErrDamaged) {
		err = h.startAfresh(err)
	}
	if err != nil {
		return nil, errors.Join(err, h.shutDown())
	}
	h.witnessing.Go(h.keepWitness)
	go h.supervise()
	return h, nil
}

// Close stops the seats. Every Save and Confirm has been answered when it returns.
func (h *Host) Close() error {
	h.cancel()
	<-h.finished
	return h.closeErr
}

// SetMap follows a newer map, which is already durable. It does not block: retired keys lose
// their links at once, and seats start and stop shortly after.
func (h *Host) SetMap(m *netmap.Map) {
	h.netmap.Store(m)
	h.links.follow()
	signal(h.newMap)
}

func (h *Host) supervise() {
	defer close(h.finished)
	ticker := time.NewTicker(spaceInterval)
	defer ticker.Stop()
	var err error
	for space := h.folder.Space(); err == nil && h.ctx.Err() == nil; {
		select {
		case <-h.ctx.Done():
		case <-h.newMap:
			err = h.arrangeSeats()
		case err = <-h.failure:
		case err = <-h.store.Damage():
		case <-ticker.C:
			if now := h.folder.Space(); now != space {
				space = now
				h.config.Logger.Warn("free disk crossed a mark", "space", space.String())
				h.eachSeat(func(s *seat) { s.core.SetSpace(now) })
			}
			err = h.dropRottenLeftover()
		}
		if errors.Is(err, store.ErrDamaged) {
			err = h.startAfresh(err)
		}
	}
	h.closeErr = h.shutDown()
	if err != nil {
		// Fatal may well call Close, which waits for this goroutine.
		go h.config.Fatal(err)
	}
}

// fail passes the supervisor an error that a seat cannot go on from.
func (h *Host) fail(err error) {
	select {
	case h.failure <- err:
	default:
	}
}

func (h *Host) openStore() error {
	opened, err := h.folder.Open(h.config.Map, h.config.Logger)
	if err != nil {
		return err
	}
	diskID, err := h.folder.DiskID(h.self)
	if err != nil {
		h.config.Logger.Warn("the data has no ID, so a repeated force may send readers further back than it needs to", "error", err)
	}
	h.diskID.Store(&diskID)
	h.storeMu.Lock()
	h.store = opened
	h.storeMu.Unlock()
	h.stopUpkeep = h.startUpkeep(opened)
	if err := h.recallMap(); err != nil {
		return err
	}
	return h.arrangeSeats()
}

func (h *Host) startAfresh(damage error) error {
	if err := h.closeStore((*store.Store).CloseAsItIs); err != nil {
		h.config.Logger.Warn("closing damaged data", "error", err)
	}
	aside, err := h.folder.SetAside()
	if err != nil {
		return fmt.Errorf("%w, and cannot be set aside: %w", damage, err)
	}
	h.config.Logger.Error("set damaged data aside; refilling from the other bridges", "moved_to", aside, "error", damage)
	h.metrics.damage.Inc()
	select {
	case again := <-h.failure:
		h.config.Logger.Debug("a seat met the damage too", "error", again)
	default:
	}
	return h.openStore()
}

func (h *Host) closeStore(how func(*store.Store) error) error {
	stopping := *h.seats.Swap(&map[uint32]*seat{})
	for _, s := range stopping {
		s.stop()
	}
	if h.store == nil {
		return nil
	}
	h.stopUpkeep()
	h.leftovers.Store(&map[uint32]*leftover{})
	h.storeMu.Lock()
	closing := h.store
	h.store = nil
	h.storeMu.Unlock()
	return how(closing)
}

func (h *Host) shutDown() error {
	h.cancel()
	h.links.close()
	h.witnessing.Wait()
	defer h.witness.Close()
	return errors.Join(h.closeStore((*store.Store).Close), h.folder.Close())
}

func (h *Host) seat(shard uint32) *seat { return (*h.seats.Load())[shard] }

// eachSeat runs an event in every seat's loop.
func (h *Host) eachSeat(event func(*seat)) {
	for _, s := range *h.seats.Load() {
		s.do(func() { event(s) })
	}
}

// Status describes each seat that the map gives this bridge, and each that it has yet to give up.
func (h *Host) Status() []Status {
	m := h.netmap.Load()
	bridge := m.WithKey(h.self)
	if bridge == nil {
		return nil
	}
	var all []Status
	for number, shard := range m.Shards {
		status := Status{Shard: uint32(number), Epoch: shard.Epoch, Waiting: "the seat to start", Holders: shard.Seats}
		if s := h.seat(status.Shard); s != nil {
			if shown := s.status(); shown.Epoch == status.Epoch {
				status = shown
			}
			status.Uncounted, status.Values = s.disk.Uncounted(), s.values.shownIn(status.Epoch)
		}
		mapped := m.HasSeat(bridge.Name, status.Shard)
		status.Leaving = status.Leaving || !mapped
		if mapped || slices.Contains(status.Holders[:], bridge.Name) {
			all = append(all, status)
		}
	}
	return all
}

// Leader returns the name of a shard's leader, or "" if this bridge does not know it.
func (h *Host) Leader(shard uint32) string {
	if s := h.seat(shard); s != nil {
		return s.status().Leader
	}
	return ""
}

// HandOver moves every leadership to another bridge and keeps it away. It returns once each shard
// that this bridge led has a new leader, or no quorum. It does not wait for the shards that will stall anyway.
func (h *Host) HandOver(ctx context.Context, stalling ...uint32) error {
	h.draining.Store(true)
	h.eachSeat(func(s *seat) { s.core.Drain() })
	ticker := time.NewTicker(5 * time.Millisecond)
	defer ticker.Stop()
	for _, s := range *h.seats.Load() {
		led := false
		for s.ctx.Err() == nil && !slices.Contains(stalling, s.shard) {
			status := s.status()
			if led = led || status.leads; !led || status.OutOfTouch || status.Leader != "" && !status.leads {
				break
			}
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return fmt.Errorf("no other bridge took the lead of shard %d: %w", s.shard, ctx.Err())
			}
		}
	}
	return nil
}
