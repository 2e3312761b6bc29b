package operate

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// recoveryPatience without progress ends a recovery. It outlasts an election.
	recoveryPatience = 30 * time.Second
	// A step's posts fit a frame. The leader saves them one after another, within the life of an attempt.
	postsAStep, bytesAStep = 64, 512 << 10
)

// Recovery brings the stranded posts of one shard back, or gives them up. Every step can be repeated.
type Recovery struct {
	network *Network
	guest   guest
	shard   uint32
	epoch   uint32
	say     func(string)
	// sources are the bridges that are asked for posts. Each has merged its deletions with leader, if that is set.
	sources []netmap.Bridge
	leader  *netmap.Bridge
}

// TakeRecoveryTurn waits for another command of this folder that is changing the shard's stranded posts, since each
// would report the other's as its own. A folder that cannot be written has no turns.
func (n *Network) TakeRecoveryTurn(ctx context.Context, shard uint32, say func(string)) (end func(), _ error) {
	lock := flock.New(filepath.Join(n.Dir, fmt.Sprintf("%s.recover-%d.lock", MapFile, shard)))
	if free, err := lock.TryLock(); !free && err == nil {
		say("waiting for another `shardline network recover` of this shard")
		if _, err := lock.TryLockContext(ctx, pollTime); err != nil {
			return nil, err
		}
	}
	return func() { _ = lock.Close() }, nil
}

// BeginRecovery waits until every bridge but those in without has compared its idle copies with the shard.
func (n *Network) BeginRecovery(ctx context.Context, shard uint32, without []string, say func(string)) (*Recovery, error) {
	if _, err := n.networkKey(); err != nil {
		return nil, err
	}
	g, err := n.newGuest(access.Grant{Operator: true}, 24*time.Hour)
	if err != nil {
		return nil, err
	}
	if _, err := n.Survey(ctx, ""); err != nil {
		return nil, err
	}
	if int(shard) >= len(n.Map.Shards) {
		return nil, fmt.Errorf("the network has no shard %d", shard)
	}
	for _, name := range without {
		if err := checkNamed(n.Map, name); err != nil {
			return nil, fmt.Errorf("--without: %w", err)
		}
	}
	r := &Recovery{network: n, guest: g, shard: shard, epoch: n.Map.Shards[shard].Epoch, say: say}
	r.sources = slices.DeleteFunc(slices.Clone(n.Map.Bridges), func(b netmap.Bridge) bool { return slices.Contains(without, b.Name) })
	return r, r.awaitSifting(ctx)
}

// awaitSifting has no deadline while all the bridges answer and the shard runs, since a large copy takes long to read.
func (r *Recovery) awaitSifting(ctx context.Context) error {
	told := map[string]bool{}
	for began, soundAt := time.Now(), time.Now(); ; time.Sleep(pollTime) {
		survey, err := r.survey(ctx)
		if err != nil {
			return err
		}
		if obstacle := survey.obstacleToRecovery(r.network.Map, r.shard); obstacle != nil {
			if time.Since(soundAt) > 2*GraceTime {
				return fmt.Errorf("nothing was changed: %w", obstacle)
			}
			continue
		}
		soundAt = time.Now()
		waits := survey.unsifted(r.shard)
		if len(waits) == 0 {
			return nil
		}
		for _, wait := range waits {
			if !told[wait] && time.Since(began) > GraceTime {
				if err := r.checkOpen(ctx); err != nil {
					return err
				}
				told[wait] = true
				r.say("waiting, since " + wait)
			}
		}
	}
}

// checkOpen fails if the shard is closed for an import, since no copy can be compared with it then.
func (r *Recovery) checkOpen(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, GraceTime)
	defer cancel()
	leaders, err := r.network.Leaders(ctx)
	if err != nil {
		return nil //nolint:nilerr // The next survey says what is wrong.
	}
	defer leaders.Close()
	if state, _ := leaders.Ask(ctx, &wire.Import{Shard: r.shard, Step: wire.ImportStep_IMPORT_STEP_ASK}); state.GetClosed() {
		return fmt.Errorf("nothing was changed, since shard %d has lost the end of its import: run `shardline import` again, and then this", r.shard)
	}
	return nil
}

// survey asks only the sources, since a bridge that is left out may be slow to fail.
func (r *Recovery) survey(ctx context.Context) (Survey, error) {
	survey, err := r.network.visitAll(ctx, r.sources, visit{publish: true})
	if err = errors.Join(err, r.network.learnFrom(survey)); err == nil && r.network.Map.Shards[r.shard].Epoch != r.epoch {
		err = fmt.Errorf("shard %d has been forced meanwhile, so repeat the command", r.shard)
	}
	return survey, err
}

func (s Survey) obstacleToRecovery(m *netmap.Map, shard uint32) (obstacles error) {
	for _, report := range s {
		if report.Status == nil {
			obstacles = errors.Join(obstacles, fmt.Errorf("%s does not answer, and may have stranded posts or deletions of them: "+
				"start it, or go on with --without %[1]s: %s", report.Name, report.Error))
		} else if report.Status.Stranded == nil {
			obstacles = errors.Join(obstacles, fmt.Errorf("%s is older than 0.9.0: upgrade it first", report.Name))
		}
	}
	if obstacles == nil && !s.runs(s.InForce(m), shard) {
		return fmt.Errorf("no bridge that is asked leads shard %d: see `shardline status`", shard)
	}
	return obstacles
}

// prepare gives the present leader every source's deletions, so that it saves no post that was deleted on the far side.
func (r *Recovery) prepare(ctx context.Context) error {
	r.leader = nil
	survey, err := r.survey(ctx)
	if err != nil {
		return err
	}
	m := survey.InForce(r.network.Map)
	if err := survey.obstacleToRecovery(m, r.shard); err != nil {
		return err
	}
	leader := m.Named(survey.Leader(m, r.shard))
	err = r.atEachSource(func(_ int, source netmap.Bridge) error {
		_, err := r.ask(ctx, source, &wire.Recover{Step: wire.Recover_STEP_PREPARE, Leader: leader.Name})
		return err
	})
	if err == nil {
		r.leader = leader
	}
	return err
}

func (r *Recovery) atEachSource(do func(int, netmap.Bridge) error) error {
	failures := make([]error, len(r.sources))
	var all sync.WaitGroup
	for i, source := range r.sources {
		all.Go(func() { failures[i] = do(i, source) })
	}
	all.Wait()
	return errors.Join(failures...)
}

// Find returns the posts that the shard lacks, in the order in which they would be saved.
func (r *Recovery) Find(ctx context.Context) ([]StrandedPost, error) {
	posts, err := r.listAndJudge(ctx)
	return distinct(posts), err
}

func (r *Recovery) listAndJudge(ctx context.Context) ([]StrandedPost, error) {
	if err := r.persist(ctx, func() error { return r.prepare(ctx) }); err != nil {
		return nil, err
	}
	var posts []StrandedPost
	for _, source := range r.sources {
		for from := []byte(nil); ; {
			page, err := r.list(ctx, source, from)
			if err != nil {
				return nil, err
			}
			judged, err := r.judge(ctx, &strandedPage{source, from, slices.Clone(page.Next)}, page.Posts)
			if err != nil {
				return nil, err
			}
			if posts, from = append(posts, judged...), slices.Clone(page.Next); len(from) == 0 {
				break
			}
		}
	}
	return posts, nil
}

// strandedPage is a part of one bridge's list: the posts after from, through the place next.
type strandedPage struct {
	source     netmap.Bridge
	from, next []byte
}

func (r *Recovery) list(ctx context.Context, source netmap.Bridge, from []byte) (page *wire.Recovered, _ error) {
	err := r.persist(ctx, func() (err error) {
		page, err = r.ask(ctx, source, &wire.Recover{Step: wire.Recover_STEP_LIST, From: from})
		return err
	})
	return page, err
}

func (r *Recovery) judge(ctx context.Context, page *strandedPage, listed []*wire.Stranded) ([]StrandedPost, error) {
	posts, offers := make([]StrandedPost, len(listed)), make([]offer, len(listed))
	for i, one := range listed {
		var err error
		if posts[i], err = parseStranded(one); err != nil {
			return nil, fmt.Errorf("%s has listed a malformed post: %w", page.source.Name, err)
		}
		posts[i].listedIn, offers[i] = page, offer{one, &posts[i].Verdict}
	}
	return posts, r.giveLeader(ctx, wire.Recover_STEP_JUDGE, offers)
}

// Save has the leader save posts in their order, and sets their verdicts. After an error, the earlier ones are saved.
// Each bridge lists its posts in that order too, so one page of each is enough to hold.
func (r *Recovery) Save(ctx context.Context, posts []StrandedPost) (err error) {
	held := map[string]fetchedPage{}
	var offers []offer
	for i, bytes := 0, 0; i < len(posts); i++ {
		post, source := &posts[i], posts[i].listedIn.source.Name
		if held[source].strandedPage != post.listedIn {
			if held[source], err = r.fetch(ctx, post.listedIn); err != nil {
				return err
			}
		}
		// A bridge drops a post only if that has been saved, deleted or given up meanwhile.
		if listed := held[source].posts[post.name()]; listed != nil {
			offers, bytes = append(offers, offer{listed, &post.Verdict}), bytes+len(listed.Record)
		}
		if len(offers) == postsAStep || bytes >= bytesAStep || i == len(posts)-1 {
			if err := r.giveLeader(ctx, wire.Recover_STEP_SAVE, offers); err != nil {
				return err
			}
			offers, bytes = nil, 0
		}
	}
	return nil
}

type fetchedPage struct {
	*strandedPage
	posts map[postName]*wire.Stranded
}

// fetch can take several requests, if the bridge has found more posts since it was listed.
func (r *Recovery) fetch(ctx context.Context, page *strandedPage) (fetchedPage, error) {
	fetched := fetchedPage{page, map[postName]*wire.Stranded{}}
	for from := page.from; ; {
		part, err := r.list(ctx, page.source, from)
		if err != nil {
			return fetchedPage{}, err
		}
		for _, listed := range part.Posts {
			post, err := parseStranded(listed)
			if err != nil {
				return fetchedPage{}, fmt.Errorf("%s has listed a malformed post: %w", page.source.Name, err)
			}
			fetched.posts[post.name()] = listed
		}
		if from = part.Next; len(from) == 0 || slices.Compare(from, page.next) >= 0 {
			return fetched, nil
		}
	}
}

// offer is a post for the leader, and the place for its verdict.
type offer struct {
	*wire.Stranded
	verdict *wire.Recovered_Verdict
}

// giveLeader sets each post's verdict.
func (r *Recovery) giveLeader(ctx context.Context, step wire.Recover_Step, posts []offer) error {
	for len(posts) > 0 {
		err := r.persist(ctx, func() error {
			if r.leader == nil {
				if err := r.prepare(ctx); err != nil {
					return err
				}
			}
			some := firstStep(posts)
			answer, err := r.ask(ctx, *r.leader, &wire.Recover{Step: step, Posts: some})
			if err != nil {
				r.leader = nil
			}
			answered := min(len(answer.GetVerdicts()), len(some))
			if answered == 0 {
				return errors.Join(errors.New("the leader has not taken the posts"), err)
			}
			for i := range answered {
				*posts[i].verdict = answer.Verdicts[i]
			}
			posts = posts[answered:]
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func firstStep(posts []offer) (some []*wire.Stranded) {
	for bytes := 0; len(some) < min(len(posts), postsAStep) && bytes < bytesAStep; {
		post := posts[len(some)]
		some, bytes = append(some, &wire.Stranded{Channel: post.Channel, Record: post.Record}), bytes+len(post.Record)
	}
	return some
}

// Remaining is Find, once the bridges have dropped the posts that the shard now has.
func (r *Recovery) Remaining(ctx context.Context) ([]StrandedPost, error) {
	for deadline := time.Now().Add(recoveryPatience); ; time.Sleep(pollTime) {
		posts, err := r.listAndJudge(ctx)
		if err != nil || !slices.ContainsFunc(posts, StrandedPost.settled) {
			return distinct(posts), err
		}
		if time.Now().After(deadline) {
			r.say("some bridges still count posts that the shard now has, until two of its holders confirm them")
			return distinct(posts), nil
		}
	}
}

// GiveUp has every source erase the stranded posts that it still has.
func (r *Recovery) GiveUp(ctx context.Context) error {
	return r.atEachSource(func(_ int, source netmap.Bridge) error {
		return r.persist(ctx, func() error {
			_, err := r.ask(ctx, source, &wire.Recover{Step: wire.Recover_STEP_GIVE_UP})
			return err
		})
	})
}

// persist repeats a step until it succeeds, is refused for good, or the patience has run out.
func (r *Recovery) persist(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(recoveryPatience); ; time.Sleep(pollTime) {
		err := step()
		problem, _ := errors.AsType[*wire.Problem](err)
		final := problem.GetCode() == wire.Code_CODE_INVALID || problem.GetCode() == wire.Code_CODE_DENIED
		if err == nil || final || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (r *Recovery) ask(ctx context.Context, to netmap.Bridge, step *wire.Recover) (*wire.Recovered, error) {
	step.Shard, step.Epoch = r.shard, r.epoch
	answer, err := exchange(ctx, r.guest, to, step, (*wire.Frame).GetRecovered)
	if problem := answer.GetProblem(); problem != nil {
		err = problem
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", to.Name, err)
	}
	return answer, err
}
