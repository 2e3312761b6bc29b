package roster

import "github.com/shardline/shardline/internal/proto/wire"

// mostDevices is the most that one user counts for in a channel. All its channels share what is over one.
const mostDevices = 64

// audiences counts the members by which homes throttle channels. A user counts once in each of its channels,
// up to as many as one device may join. Its further devices count only a little, so that a few accounts
// which join everything from everywhere do not pass for a crowd.
type audiences struct {
	users     map[string]*listener
	presences map[presenceKey]presence
}

// listener is a user that has memberships. It counts in so many channels, and so many extra times.
type listener struct{ memberships, channels, extras int }

type presenceKey struct {
	user  *listener
	topic *topic
}

// presence is a user's devices in a channel, and how many of them count.
type presence struct{ devices, counted int32 }

func newAudiences() audiences {
	return audiences{users: map[string]*listener{}, presences: map[presenceKey]presence{}}
}

func (a *audiences) enter(name string, t *topic) {
	user := a.users[name]
	if user == nil {
		user = &listener{}
		a.users[name] = user
	}
	p := a.presences[presenceKey{user, t}]
	user.memberships++
	p.devices++
	used, most := &user.extras, mostDevices-1
	if p.counted == 0 {
		used, most = &user.channels, wire.MaxChannels
	}
	if *used < most {
		*used++
		p.counted++
		t.audience++
	}
	a.presences[presenceKey{user, t}] = p
}

// leave takes an uncounted device first, whichever has really left.
func (a *audiences) leave(name string, t *topic) {
	user := a.users[name]
	key := presenceKey{user, t}
	p := a.presences[key]
	user.memberships--
	p.devices--
	if p.counted > p.devices {
		p.counted--
		t.audience--
		if p.counted == 0 {
			user.channels--
		} else {
			user.extras--
		}
	}
	a.presences[key] = p
	if p.devices == 0 {
		delete(a.presences, key)
	}
	if user.memberships == 0 {
		delete(a.users, name)
	}
}
