package roster

import "github.com/shardline/shardline/internal/bridge/feed"

func (r *rig) Watch(string, bool) *feed.Watched { panic("this rig has no summaries") }
func (r *rig) Confirm(*feed.Watched)            {}
