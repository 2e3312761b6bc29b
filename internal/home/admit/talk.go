package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/surge"
)

const (
	// A user is occasional in a home up to so many recent posts. A flood is past that as its pressure begins.
	occasionalPosts = 8
	// calmRefill is how much faster than its habit talk is forgotten in calm, so that no pressure finds it in debt by chance.
	calmRefill = 3
)

// talk is the posts of a home's occasional users, in all its channels. While these together keep to their habit, the
// pressure is others' doing. A quiet channel's own habit cannot show that: a few posts that meet by chance are over it.
type talk struct {
	habit surge.Habit
	bucket
}

func (u *user) occasional(now time.Duration) bool {
	return u.asked.value(now) <= occasionalPosts*ordinaryPost
}

// charge returns what a post costs all who get it. The burst has room for a flood's first posts, and as many again.
func (t *talk) charge(now time.Duration, weather *surge.Weather, audience, bytes int) charge {
	cost := func(bytes int) float64 { return float64(audience) * surge.MessageCost(1, bytes) }
	rate, burst := t.habit.Allowance(weather, 0)
	if weather.Pressure == 0 {
		rate *= calmRefill
	}
	post := charge{&t.bucket, cost(bytes), burst + 2*occasionalPosts*cost(ordinaryPost), rate, ""}
	post.refill(now)
	return post
}

// add lets no club's post, whose burst is small, cancel the debt of a large channel.
func (t *talk) add(now time.Duration, weather *surge.Weather, post charge) {
	t.spent = max(t.spent, min(t.spent+post.cost, 2*post.burst))
	t.habit.Add(now, weather, post.cost)
}
