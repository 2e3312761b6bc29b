package cli

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// keyLine is a send key alone, as docs/import.md describes it.
type keyLine struct {
	ID      shardline.ID `json:"id"`
	Time    time.Time    `json:"time"`
	Held    string       `json:"held,omitzero"`
	Ended   string       `json:"ended,omitzero"`
	Channel string       `json:"channel,omitzero"`
	User    string       `json:"user,omitzero"`
	Shared  bool         `json:"shared,omitzero"`
	By      string       `json:"by,omitzero"`
	Key     string       `json:"key,omitzero"`
	About   shardline.ID `json:"about,omitzero"`
}

func lineOfKey(key shardline.UsedKey) keyLine {
	line := keyLine{ID: key.ID, Time: key.ID.Time(), Held: key.Held, Ended: key.Name, Channel: key.Channel, User: key.By, Key: key.Key, About: key.About}
	if key.Shared {
		line.User, line.Shared, line.By = "", true, key.By
	}
	return line
}

// printKeys prints a held key once, though after an import every shard has it.
func (e *export) printKeys() (count uint64, err error) {
	printed := map[string]chain.Stamp{}
	for key, err := range e.keys {
		if err != nil {
			return 0, err
		}
		if _, former, isTrail := apply.ParseTrail(key.Held); isTrail && e.firstIDs[former] {
			continue
		} else if key.Held != "" && printed[key.Held] >= key.ID.Stamp() || !e.hasReached(key.About) {
			continue
		} else if key.Held != "" {
			printed[key.Held] = key.ID.Stamp()
		}
		line, err := json.Marshal(lineOfKey(key))
		if count++; err == nil {
			err = e.out.message(line)
		}
		if err != nil {
			return 0, err
		}
	}
	return count, nil
}
