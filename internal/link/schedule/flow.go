package schedule

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A write is due so long after its frame was queued, and the earliest due goes first. One that is due before it was
// queued passes the writes that are less late than that, and no others.
const (
	atOnce         = -time.Hour
	relayPatience  = -1500 * time.Millisecond
	answerPatience = -time.Second
	pushPatience   = 800 * time.Millisecond
)

const (
	// quietTime is the silence after which a push or a beat is as pressing as any write. A peer that hears nothing pings, and then dials.
	quietTime = wire.BeatEvery - 300*time.Millisecond
	// heldBytes fill their packets, so they gain nothing by waiting. This also bounds the memory that waits.
	heldBytes = 32 << 10
	// trunkGap is the longest between two writes to another bridge. Those are a quarter of a bridge's packets.
	trunkGap = 40 * time.Millisecond
	// sampleEvery is how many packets one sample stands for, while the scheduler is not holding.
	sampleEvery = 16
	// checkEvery is how often a busy link's path is looked up.
	checkEvery = 2 * time.Second
	// A link's pushes are gapFactor times as far apart as its own queue is longer than usualJitter.
	gapFactor   = 8
	usualJitter = 150 * time.Millisecond
)

// Path is what TCP knows of a link. It is zero for one that has ended.
type Path struct {
	// Least and Mean are round trips.
	Least, Mean time.Duration
	// Stuck is whether TCP keeps repeating a packet. It sends nothing new meanwhile.
	Stuck bool
}

// Flow decides how pressing one link's next write is. It belongs to the link, so it needs no shared lock.
type Flow struct {
	trunk bool
	// bytes are queued, and patience is the least of their frames'.
	bytes    int
	patience time.Duration
	// age is what the oldest of their messages had spent of timing.Holds when it was queued.
	age time.Duration
	// beats is whether a heartbeat is among them, and asked whether the peer waits for an answer.
	beats, asked bool
	// heads is whether watched heads are among them, and headsDueAt is 0 until that has been planned.
	heads      bool
	headsDueAt time.Duration
	// beatAt is when the last heartbeat was planned, and newBeat whether another has been queued since.
	beatAt  time.Duration
	newBeat bool
	// echoes is whether the answer to a ping is among them, and pingedAt when that was first planned.
	echoes   bool
	pingedAt time.Duration
	// relays is whether the peer has had children in a channel that it gets from the bridge.
	relays bool
	stuck  bool
	// unsampled counts the packets since the last sample.
	unsampled int
	// job, if there is one, is the link's place in line. It was made with jobClass.
	job      *Job
	jobClass Class

	wroteAt, checkedAt, gap time.Duration
	// slack is what the last heartbeat has announced, and missedAt is shortly before the peer would take the link for silent.
	slack, missedAt time.Duration
}

// NewFlow returns the flow of a link. Links with different numbers are sampled at different writes.
func NewFlow(number uint64) Flow { return Flow{unsampled: int(number % sampleEvery)} }

// NewTrunk returns the flow of a link to another bridge.
func NewTrunk() Flow { return Flow{trunk: true} }

// Heard takes a frame from the peer.
func (f *Flow) Heard(frame *wire.Frame) {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Pull, *wire.Frame_Join, *wire.Frame_Watch, *wire.Frame_Promote:
		f.asked = true
	case *wire.Frame_Standing:
		// Peers before 0.9.0 show their children only by their room.
		serves := kind.Standing.Serves || kind.Standing.Room > 0 && kind.Standing.Room < wire.FanOut
		f.relays = (f.relays || kind.Standing.Eager && serves) && !kind.Standing.Resting
	}
}

// Queued takes a frame of so many bytes for the next write.
func (f *Flow) Queued(frame *wire.Frame, bytes int) {
	if patience := f.patienceFor(frame); f.bytes == 0 || patience < f.patience {
		f.patience = patience
	}
	if f.bytes += bytes; f.bytes >= heldBytes {
		f.patience = atOnce
	}
	if frame.GetBeat().GetEcho() != 0 && !f.trunk {
		f.echoes, f.pingedAt = true, 0
	}
	if beat := frame.GetBeat(); isHeartbeat(beat) {
		f.beats, f.newBeat, f.slack = true, true, time.Duration(beat.SlackMs)*time.Millisecond
	}
	f.age = max(f.age, time.Duration(frame.GetRun().GetWaitedMs())*time.Millisecond)
	f.heads = f.heads || frame.GetWatched() != nil
}

func isHeartbeat(beat *wire.Beat) bool { return beat != nil && beat.Echo == 0 && beat.Silent == 0 }

func (f *Flow) patienceFor(frame *wire.Frame) time.Duration {
	if f.trunk {
		return trunkPatience(frame)
	}
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Page, *wire.Frame_Goodbye, *wire.Frame_Progress:
		// Pages have had their turn before they were queued.
		return atOnce
	case *wire.Frame_Ack:
		// A refusal is answered with another attempt, so it takes its turn.
		if kind.Ack.Problem == nil {
			return atOnce
		}
		return 0
	case *wire.Frame_Run, *wire.Frame_Watched:
		if f.relays && frame.GetRun() != nil {
			return relayPatience
		}
		if !f.asked {
			return pushPatience
		}
	case *wire.Frame_Introduce, *wire.Frame_Banned:
		return pushPatience
	case *wire.Frame_Beat:
		if isHeartbeat(kind.Beat) {
			return pushPatience
		}
		if kind.Beat.Echo != 0 {
			// A late one costs a dial. But it must not pass the heartbeats, or every full bridge would look better than the peer's own.
			return relayPatience
		}
	}
	return answerPatience
}

// trunkPatience lets only the frequent frames wait. Some of the others time the way, or come just before a close.
func trunkPatience(frame *wire.Frame) time.Duration {
	switch frame.Kind.(type) {
	case *wire.Frame_Group, *wire.Frame_Send, *wire.Frame_Ack, *wire.Frame_Run, *wire.Frame_Locate, *wire.Frame_Spans, *wire.Frame_Follow, *wire.Frame_Unfollow:
		return 0
	}
	return atOnce
}

// WantsPath reports whether SetPath should come before Plan. No path puts off a write that has a heartbeat.
func (f *Flow) WantsPath(now time.Duration) bool {
	return f.stuck || f.patience == pushPatience && !f.beats && now-f.wroteAt < quietTime && now-f.checkedAt >= checkEvery
}

// SetPath spaces out the pushes of a link that has a queue of its own.
func (f *Flow) SetPath(now time.Duration, path Path) {
	f.checkedAt, f.stuck, f.gap = now, path.Stuck, min(gapFactor*max(path.Mean-path.Least-usualJitter, 0), quietTime)
}

// Plan decides whether what is queued waits, given the scheduler's Holding and Delay. If the link then needs
// a new place in line, it returns the job to add.
func (f *Flow) Plan(now time.Duration, holding bool, delay time.Duration) (job *Job, waits bool) {
	latest := max(timing.HoldUntil(now, f.age, f.wroteAt), now)
	class, dueAt, headStart := Push, min(now+f.patience, latest), time.Duration(0)
	if f.timeHeads(now); f.heads {
		dueAt = min(dueAt, f.headsDueAt)
	}
	switch {
	case f.patience == atOnce:
		return nil, false
	case f.trunk:
		if class, dueAt = Trunk, f.wroteAt+min(delay-networkTarget, trunkGap); !holding || dueAt <= now {
			return nil, false
		}
	case f.patience == pushPatience && !f.beats && now < min(f.wroteAt+f.gap, latest):
		class, dueAt = deferred, min(f.wroteAt+f.gap, latest)
	case !holding:
		return nil, false
	case (f.patience == pushPatience || f.beats) && f.missedAt <= max(dueAt, now):
		dueAt, headStart = max(f.missedAt, now), -relayPatience
		if f.job != nil {
			// The head start must not put off what is waiting already.
			dueAt = min(dueAt, max(f.job.dueAt, now))
		}
	}
	if f.job == nil || class < f.jobClass || dueAt-headStart < f.job.dueAt-f.job.headStart {
		job = &Job{class: class, dueAt: dueAt, headStart: headStart, packets: packetsOf(f.bytes), write: true, replaces: f.job}
		f.job, f.jobClass = job, class
	}
	if f.echoes {
		f.pingedAt = cmp.Or(f.pingedAt, now)
		f.job.pingedAt.Store(int64(f.pingedAt))
	}
	return job, true
}

// timeHeads counts the wait of watched heads from the heartbeat before theirs, since they may have changed just after that.
func (f *Flow) timeHeads(now time.Duration) {
	if f.heads && f.headsDueAt == 0 {
		f.headsDueAt = max(f.beatAt+wire.BeatEvery, now)
	}
	if f.newBeat {
		f.beatAt, f.newBeat = now, false
	}
}

// Called notes that a job has left the line.
func (f *Flow) Called(job *Job) {
	if f.job == job {
		f.job = nil
	}
}

// Wrote notes that all that was queued has been written. If the write is to be a sample, it returns the packets
// that it stands for. It also returns the link's job, if it has one, to be cancelled.
func (f *Flow) Wrote(now time.Duration, holding bool) (packets int, overtaken *Job) {
	switch {
	case f.stuck && !holding, f.trunk:
		// The first sends no packet. The second may take another way out of the host, so it proves nothing.
	case holding:
		packets = packetsOf(f.bytes)
	default:
		f.unsampled += packetsOf(f.bytes)
		packets = f.unsampled - f.unsampled%sampleEvery
		f.unsampled -= packets
	}
	overtaken, f.job, f.missedAt = f.job, nil, now+quietTime+f.slack
	f.wroteAt, f.bytes, f.beats, f.asked, f.echoes = now, 0, false, false, false
	f.heads, f.headsDueAt, f.age = false, 0, 0
	return packets, overtaken
}
