package placement

import "slices"

// Leaders returns the bridge that should lead each shard. That is the one in its first seat, except where another choice
// spreads the leaders more evenly. Who is down plays no part, so a restart moves no other shard's leader.
func (f Fleet) Leaders() []int {
	leaders, led := make([]int, len(f.Shards)), make([][]int, len(f.Bridges))
	for number, shard := range f.Shards {
		first := shard.Members[0]
		leaders[number], led[first] = first, append(led[first], number)
	}
	for changed := true; changed; {
		changed = false
		for bridge := range led {
			for _, pass := range f.chainFrom(bridge, led) {
				from := leaders[pass.shard]
				led[from] = slices.DeleteFunc(led[from], func(shard int) bool { return shard == pass.shard })
				leaders[pass.shard], led[pass.to], changed = pass.to, append(led[pass.to], pass.shard), true
			}
		}
	}
	return leaders
}

// handover is the lead of a shard passing between two of its members.
type handover struct{ shard, from, to int }

// chainFrom returns the fewest handovers that take one lead from a bridge and give one to a bridge with at least two less.
func (f Fleet) chainFrom(start int, led [][]int) (chain []handover) {
	if len(led[start]) < 2 {
		return nil
	}
	reachedBy := map[int]handover{start: {}}
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		bridge := queue[0]
		if len(led[bridge]) <= len(led[start])-2 {
			for ; bridge != start; bridge = reachedBy[bridge].from {
				chain = append(chain, reachedBy[bridge])
			}
			return chain
		}
		for _, shard := range led[bridge] {
			for _, member := range f.Shards[shard].Members {
				if _, reached := reachedBy[member]; !reached {
					reachedBy[member], queue = handover{shard, bridge, member}, append(queue, member)
				}
			}
		}
	}
	return nil
}
