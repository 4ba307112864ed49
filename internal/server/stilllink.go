package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// farLink paces all the stills on the way to one edge or region, to what its video leaves.
type farLink struct {
	name  string
	users int // guarded by the stills' mutex

	mu         sync.Mutex
	pacer      scavenge.Pacer
	room       scavenge.Room
	carrying   bool // this relay sends video on it
	measuredAt units.Instant
}

// cross returns a link, as relay.LinkRoom names it, which is kept until ctx ends.
func (s *stills) cross(ctx context.Context, name string) *farLink {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.links[name]
	if l == nil {
		l = &farLink{name: name}
		s.links[name] = l
	}
	l.users++
	context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if l.users--; l.users == 0 {
			delete(s.links, name)
		}
	})
	return l
}

// measure needs the link's mutex.
func (l *farLink) measure(ctx context.Context, s *stills) {
	if transport.Now().Sub(l.measuredAt) >= measureEvery {
		s.endpoint.Do(ctx, func(now units.Instant) {
			l.room, l.carrying = s.relay.LinkRoom(now, l.name)
			l.measuredAt = now
		})
	}
}

// sendAcross answers with the still that fetch gets, sized and paced for a link. With no name, there is none to spare.
func (s *stills) sendAcross(ctx context.Context, w http.ResponseWriter, link string, q stillQuery, fetch func(stillQuery) (stillBody, *problem)) *problem {
	pace := func(body io.Reader) io.Reader { return body }
	if link != "" {
		l := s.cross(ctx, link)
		l.mu.Lock()
		l.measure(ctx, s)
		carried := l.carrying
		if rate := l.room.Likely(); l.room.Most < scavenge.Fastest && (q.Rate == 0 || rate < q.Rate) {
			q.Rate = rate
		}
		l.mu.Unlock()
		pace = func(body io.Reader) io.Reader {
			return whip.Paced(body, func(ready int) (int, error) { return l.await(ctx, s, ready, carried) })
		}
	}
	body, no := fetch(q)
	if no == nil {
		body.writeHeader(w)
		stream(w, pace(body))
	}
	return no
}

// await ends a transfer if the video that was carried has left this relay. The rest is then asked for where that has gone.
func (l *farLink) await(ctx context.Context, s *stills, ready int, carried bool) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ctx.Err() == nil {
		if l.measure(ctx, s); !l.carrying && carried {
			return 0, errors.New("the video has left this link")
		} else if !l.carrying {
			return ready, nil
		}
		n, wait := l.pacer.Take(transport.Now(), l.room, units.Bytes(ready))
		if n > 0 {
			return int(n), nil
		}
		time.Sleep(wait)
	}
	return 0, ctx.Err()
}
