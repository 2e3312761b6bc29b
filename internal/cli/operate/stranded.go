package operate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// siftingWait is how long a force or a retirement waits for the bridges' counts of stranded posts.
const siftingWait = 5 * time.Second

var errSifting = errors.New("wait for that, and repeat the command")

// CountPosts says how many posts of some kind there are.
func CountPosts(count int, kind string) string {
	switch count {
	case 0:
		return "no " + kind + " posts"
	case 1:
		return "1 " + kind + " post"
	}
	return fmt.Sprintf("%d %s posts", count, kind)
}

// strandedShards lists the shards of which a bridge has stranded posts, or a copy that it has yet to sift.
func (r Report) strandedShards() []uint32 {
	if r.Status == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(r.Status.Stranded))
}

func (r Report) unsifted(shard uint32) string {
	if r.Status == nil || !r.Status.Stranded[shard].Unsifted {
		return ""
	}
	return fmt.Sprintf("%s has yet to compare an earlier copy of shard %d with the shard, so it may have stranded posts", r.Name, shard)
}

// unsiftedEnded leaves out a copy of the present epoch, which only a rollback can have left with more than the holders have.
func (r Report) unsiftedEnded(shard uint32) string {
	if r.Status == nil || !r.Status.Stranded[shard].UnsiftedEnded {
		return ""
	}
	return r.unsifted(shard)
}

func (r Report) due(shard uint32) string {
	if r.Status == nil || r.Status.Stranded[shard].Due == 0 {
		return ""
	}
	return fmt.Sprintf("%s has %s of shard %d, which readers cannot see: run `shardline network recover %[3]d`",
		r.Name, CountPosts(r.Status.Stranded[shard].Due, "stranded"), shard)
}

func (r Report) vanished(shard uint32) string {
	if r.Status == nil || !r.Status.Stranded[shard].Vanished {
		return ""
	}
	return fmt.Sprintf("%s had stranded posts of shard %d, and its data folder no longer has them: stop it, and copy stranded/%[2]d from its "+
		"old folder. If that is lost, recover what other bridges have, and then run `shardline network recover %[2]d --give-up --yes`", r.Name, shard)
}

func (r Report) doubtful(shard uint32) string {
	if r.Status == nil || r.Status.Stranded[shard].Doubtful == 0 {
		return ""
	}
	return fmt.Sprintf("%s has %s of shard %d, which may never have been saved: see `shardline network recover %[3]d`",
		r.Name, CountPosts(r.Status.Stranded[shard].Doubtful, "doubtful"), shard)
}

// eachStranded collects what some of the methods above say of every bridge and shard.
func (s Survey) eachStranded(describe ...func(Report, uint32) string) (sentences []string) {
	for _, report := range s {
		for _, shard := range report.strandedShards() {
			sentences = append(sentences, report.strandedIn(shard, describe...)...)
		}
	}
	return sentences
}

func (r Report) strandedIn(shard uint32, describe ...func(Report, uint32) string) (sentences []string) {
	for _, one := range describe {
		if sentence := one(r, shard); sentence != "" {
			sentences = append(sentences, sentence)
		}
	}
	return sentences
}

// Stranded lists the running bridges that have, or may have, saved posts which a shard lacks.
func (s Survey) Stranded() []string {
	if s.hasBridgeTooOldToSift() {
		return s.eachStranded(Report.due, Report.vanished)
	}
	return s.eachStranded(Report.due, Report.vanished, Report.unsiftedEnded)
}

// hasBridgeTooOldToSift means that an upgrade is under way, and that no wait need end a sifting.
func (s Survey) hasBridgeTooOldToSift() bool {
	return slices.ContainsFunc(s, func(r Report) bool { return r.Status != nil && r.Status.Stranded == nil })
}

func (s Survey) siftingsAwaitingUpgrade() (warnings []string) {
	for _, sentence := range s.eachStranded(Report.unsiftedEnded) {
		if s.hasBridgeTooOldToSift() {
			warnings = append(warnings, sentence+": it can do so once the holders are upgraded")
		}
	}
	return warnings
}

// Doubtful lists those that have posts which may never have been saved.
func (s Survey) Doubtful() []string { return s.eachStranded(Report.doubtful) }

func (s Survey) unsifted(shard uint32) (sentences []string) {
	for _, report := range s {
		sentences = append(sentences, report.strandedIn(shard, Report.unsifted)...)
	}
	return sentences
}

// Sifting reports whether a bridge has yet to count the posts that a force has stranded with it.
func (s Survey) Sifting() bool {
	return len(s.eachStranded(Report.unsiftedEnded)) > 0 && !s.hasBridgeTooOldToSift()
}

// checkNoneStranded keeps a running bridge in the map while it has such posts, since a retired key never returns.
func (s Survey) checkNoneStranded(m, draft *netmap.Map) error {
	for _, report := range s {
		if report.Status == nil || m.Named(report.Name) == nil || draft.Named(report.Name) != nil {
			continue
		}
		reasons := Survey{report}.Stranded()
		for shard, held := range report.Status.Copies {
			if report.Status.Stranded == nil && int(shard) < len(m.Shards) && held.Epoch < m.Shards[shard].Epoch {
				reasons = append(reasons, report.Name+" keeps a copy from before a force, and is too old to say what is stranded in it: upgrade it")
			}
		}
		if waits := (Survey{report}).eachStranded(Report.unsiftedEnded); len(waits) > 0 {
			return fmt.Errorf("nothing was changed: %s: %w", waits[0], errSifting)
		} else if len(reasons) > 0 {
			return errors.New("nothing was changed: " + reasons[0])
		}
	}
	return nil
}

// adviseOnRetiring says what to do with the data folder of a bridge that has been retired since the survey, and had not emptied it.
func (s Survey) adviseOnRetiring(m *netmap.Map, name string, say func(string)) {
	say(name + " may still have messages in its data folder: wipe that before you give up its disk")
	const remedy = "to save those, first add a bridge with a new key, start it on that folder, and run `shardline network recover`"
	if report := s.Of(name); len(Survey{report}.Doubtful()) > 0 {
		say("that folder has doubtful posts, which were logged and may never have been saved: " + remedy)
	} else if report.Status == nil && slices.ContainsFunc(m.Shards, func(shard netmap.Shard) bool { return shard.Epoch > 0 }) {
		say(name + " did not answer, so that folder may have posts that a force has stranded: " + remedy)
	}
}

// CountStranded says what the bridges have kept of shards that have just been forced. It asks those that answered before.
func (n *Network) CountStranded(ctx context.Context, before Survey, shards []uint32) (sentences []string, err error) {
	asked := slices.DeleteFunc(slices.Clone(n.Map.Bridges), func(b netmap.Bridge) bool { return before.Of(b.Name).Status == nil })
	var survey Survey
	for deadline := time.Now().Add(siftingWait); ; time.Sleep(orderGap) {
		if survey, err = n.visitAll(ctx, asked, visit{publish: true}); err != nil {
			return nil, err
		}
		if time.Now().After(deadline) || !slices.ContainsFunc(shards, func(shard uint32) bool { return len(survey.unsifted(shard)) > 0 }) {
			break
		}
	}
	for _, shard := range shards {
		sentences = append(sentences, survey.countStranded(n.Map, shard)...)
	}
	return sentences, nil
}

func (s Survey) countStranded(m *netmap.Map, shard uint32) (sentences []string) {
	var untold []string
	for _, listed := range m.Bridges {
		report := s.Of(listed.Name)
		if report.Status == nil || report.Status.Stranded == nil {
			untold = append(untold, listed.Name)
		}
		sentences = append(sentences, report.strandedIn(shard, Report.due, Report.doubtful, Report.unsifted)...)
	}
	if len(sentences) == 0 {
		sentences = []string{fmt.Sprintf("no bridge that has answered has stranded posts of shard %d", shard)}
	}
	for _, name := range untold {
		sentences = append(sentences, fmt.Sprintf("%s has not said whether it has stranded posts of shard %d: "+
			"if it comes back, run `shardline network recover %[2]d`", name, shard))
	}
	return sentences
}
