package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/send/scavenge"
	"github.com/steadycast/steadycast/internal/transport"
)

// measureEvery is about as often as a viewer's reports change its room.
const measureEvery = 30 * time.Millisecond

// rooms is what the links of those who are being sent stills have to spare. All are read at once, since that holds up the loops.
type rooms struct {
	mu         sync.Mutex
	bySession  map[session.ID]scavenge.Room
	measuredAt units.Instant
}

// viewerLink paces a still to what its viewer's video leaves, if it has a session, and for as long as its token holds.
type viewerLink struct {
	server  *stills
	ctx     context.Context
	pass    token.Pass
	session session.ID
	pacer   scavenge.Pacer
}

// room returns false once the session is sent no video, or the request has ended.
func (v *viewerLink) room() (scavenge.Room, bool) {
	s, all := v.server, &v.server.rooms
	all.mu.Lock()
	defer all.mu.Unlock()
	if _, known := all.bySession[v.session]; !known || transport.Now().Sub(all.measuredAt) >= measureEvery {
		s.endpoint.Do(v.ctx, func(now units.Instant) {
			all.bySession[v.session], all.measuredAt = scavenge.Room{}, now
			for id := range all.bySession {
				room, fed := s.relay.ViewerRoom(now, id)
				if all.bySession[id] = room; !fed {
					delete(all.bySession, id)
				}
			}
		})
	}
	room, fed := all.bySession[v.session]
	return room, fed && v.ctx.Err() == nil
}

func (v *viewerLink) forget() {
	v.server.rooms.mu.Lock()
	defer v.server.rooms.mu.Unlock()
	delete(v.server.rooms.bySession, v.session)
}

func (v *viewerLink) await(ready int) (int, error) {
	if err := v.server.door.lapsed(v.pass, time.Now()); err != nil || v.session == 0 {
		return ready, err
	}
	for {
		room, fed := v.room()
		if !fed {
			return 0, errors.New("the video has left this session")
		}
		n, wait := v.pacer.Take(transport.Now(), room, units.Bytes(ready))
		if n > 0 {
			return int(n), nil
		}
		time.Sleep(wait)
	}
}
