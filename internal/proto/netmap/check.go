package netmap

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

// checkDraft is check, and also refuses what a merge may lead to but no single change may ask for.
func (m *Map) checkDraft(old *Map) error {
	switch err := errors.Join(m.check(), m.checkCredentials()); {
	case err != nil:
		return err
	case len(m.Issuers) == 0:
		return errors.New("it names no grant issuer")
	case len(m.OwnLimits) > max(maxChannelLimits, len(old.OwnLimits)):
		return fmt.Errorf("%d channels and prefixes can have limits of their own", maxChannelLimits)
	case len(m.Retentions) > max(maxRetentions, len(old.Retentions)):
		return fmt.Errorf("%d channels and prefixes can have a retention of their own", maxRetentions)
	case old.Version == 0:
		return m.CheckCapacity()
	}
	return nil
}

func (m *Map) check() error {
	if len(m.Shards) == 0 || len(m.Shards) > chain.MaxShards {
		return fmt.Errorf("it has %d shards, and needs 1 to %d", len(m.Shards), chain.MaxShards)
	}
	return errors.Join(m.checkBridges(), m.checkShards(), m.Limits.check(), m.Limits.Budgets.check(), m.OwnLimits.check(), m.Retentions.check())
}

// checkBridges, like the other checks, avoids a search for each bridge, since every peer runs it when it joins.
func (m *Map) checkBridges() error {
	named, signers := make(map[string]bool, len(m.Bridges)), make(map[uint32]*Bridge, len(m.Bridges))
	for i := range m.Bridges {
		bridge := &m.Bridges[i]
		if err := chain.CheckName("bridge name", bridge.Name); err != nil {
			return err
		}
		if _, _, err := net.SplitHostPort(bridge.Address); err != nil {
			return fmt.Errorf("bridge %q: %w", bridge.Name, err)
		}
		if named[bridge.Name] {
			return fmt.Errorf("two bridges are named %q", bridge.Name)
		}
		if twin := signers[bridge.Key.Signer()]; twin != nil {
			return fmt.Errorf("the keys of %q and %q begin alike: give one a new key", twin.Name, bridge.Name)
		}
		named[bridge.Name], signers[bridge.Key.Signer()] = true, bridge
	}
	return nil
}

func (m *Map) checkShards() error {
	named := make(map[string]bool, len(m.Bridges))
	for _, bridge := range m.Bridges {
		named[bridge.Name] = true
	}
	for i, shard := range m.Shards {
		for seat, name := range shard.Seats {
			if !named[name] {
				return fmt.Errorf("shard %d seats %q, which is not a bridge", i, name)
			}
			if slices.Index(shard.Seats[:], name) != seat {
				return fmt.Errorf("shard %d seats %q twice", i, name)
			}
		}
		if shard.Epoch > chain.MaxEpoch {
			return fmt.Errorf("shard %d has epoch %d, over the limit of %d", i, shard.Epoch, chain.MaxEpoch)
		}
	}
	return nil
}

func (l Limits) check() error {
	lowest := min(l.ShardPeers, l.BridgeLinks, l.UserMessageRate, l.UserMessageBurst,
		l.ChannelMessageRate, l.ChannelMessageBurst, l.ChannelByteRate)
	if lowest <= 0 || l.RetentionSeconds < 0 {
		return errors.New("every limit must be positive")
	}
	if l.Tick() < minTick || l.Tick() > maxTick {
		return fmt.Errorf("--tick-ms must be from %d to %d", minTick.Milliseconds(), maxTick.Milliseconds())
	}
	if l.ChannelByteBurst < chain.MaxPayloadBytes {
		return fmt.Errorf("--channel-byte-burst must hold the largest payload, %d bytes", chain.MaxPayloadBytes)
	}
	return nil
}

// CheckCapacity makes sure that no bridge runs out of links when any other one is down. It then
// takes half of each full shard that the two share, and a third of its other shards.
func (m *Map) CheckCapacity() error {
	seated, shared := make(map[string][]int, len(m.Bridges)), map[string]int{}
	for i, shard := range m.Shards {
		for _, name := range shard.Seats {
			seated[name] = append(seated[name], i)
		}
	}
	for _, bridge := range m.Bridges {
		shards, mostShared := seated[bridge.Name], 0
		clear(shared)
		for _, shard := range shards {
			for _, other := range m.Shards[shard].Seats {
				if other != bridge.Name {
					shared[other]++
					mostShared = max(mostShared, shared[other])
				}
			}
		}
		peers := m.Limits.ShardPeers * (2*len(shards) + mostShared) / 6
		if peers > m.Limits.BridgeLinks {
			remedy := fmt.Sprintf("raise --bridge-links to %d or lower --shard-peers", peers)
			if len(shards) > 1 {
				remedy += ", or spread its seats over more bridges"
			}
			return fmt.Errorf("with one bridge down, %q would hold %d peers, over its limit of %d links: %s", bridge.Name, peers, m.Limits.BridgeLinks, remedy)
		}
	}
	return nil
}
