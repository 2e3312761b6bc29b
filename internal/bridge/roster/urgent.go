package roster

import "time"

// These beats go out of turn, with news that cannot wait.

// warnSiblings follows a member's repair. Its parent's other children would learn only at their own next beats.
func (h *heartbeats) warnSiblings(now time.Duration, m *membership) {
	if m.given == nil || now < m.given.doubtedUntil {
		return
	}
	m.given.doubtedUntil = now + doubtTime
	for sibling := range m.given.children.All {
		if !sibling.eager && sibling.told < m.topic.window.Head.Seq && sibling != m {
			h.beatAndWait(now, sibling.peer, now)
		}
	}
}

// tellOutages beats at once for those who follow a home that another seat may have and this one has not, and
// when a feed has caught up. What that brings is late already, and a peer's parent may have gone with the fault.
func (h *heartbeats) tellOutages(now time.Duration) {
	before := h.outages.stale
	ended := h.outages.review(now)
	if h.strain.slack > 0 {
		ended = nil
	} else if len(ended) > 0 {
		h.fanout.pushLate(now, ended)
	}
	hasRoom := !h.strain.congested(now) || h.strain.jammed
	for _, shard := range h.ownShards() {
		count := h.headcounts.of(shard)
		told := without(before, count.everywhere)
		count.everywhere = h.outages.staleEverywhere(now, shard, h.outages.stale)
		if news := without(without(h.outages.stale, count.everywhere), told); len(news)+len(ended) > 0 && hasRoom {
			h.beatFollowers(now, shard, news, ended)
		}
	}
}

func (h *heartbeats) beatFollowers(now time.Duration, shard uint32, stale, ended []uint32) {
	for peer := range h.wheel.all {
		if peer.Shard == shard && (peer.follows(stale) || peer.watchlist.follows(stale) || peer.follows(ended) && !h.strain.mustHold(shard)) && peer.mayUrge(now) {
			h.beat(now, peer, now)
		}
	}
}
