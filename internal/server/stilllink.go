package server

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/send/scavenge"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/tcp"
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
func (s *stills) sendAcross(ctx context.Context, w http.ResponseWriter, conn net.Conn, link string, q stillQuery, fetch func(stillQuery) (stillBody, *problem)) *problem {
	asked := time.Now()
	pace := func(body stillBody) io.Reader { return body }
	if link != "" {
		l := s.cross(ctx, link)
		l.mu.Lock()
		l.measure(ctx, s)
		carried := l.carrying
		if rate := l.room.Likely(); l.room.Most < scavenge.Fastest && (q.Rate == 0 || rate < q.Rate) {
			q.Rate = rate
		}
		l.mu.Unlock()
		pace = func(body stillBody) io.Reader {
			c := &crossing{server: s, ctx: ctx, link: l, carried: carried, conn: conn}
			c.alone.Floor = units.Bitrate(8 * float64(body.Size) / slowestCrossing.Seconds())
			c.alone.Unwatched = strings.HasPrefix(link, relay.EdgePrefix) // an edge asks where its video comes from, and anew once any does
			return whip.Paced(body, c.await)
		}
	}
	body, no := fetch(q)
	if no == nil {
		w.Header().Set(askedAgeHeader, strconv.FormatInt(asked.Sub(body.filmed).Milliseconds(), 10))
		body.writeHeader(w)
		stream(w, pace(body))
	}
	return no
}

// slowestCrossing leaves a still that gives way to others' traffic the time to arrive all the same.
const slowestCrossing = still.Longest / 2

// mostUnsentStill is what the kernel may hold back of one. That cannot be paced, if video begins.
const mostUnsentStill = 16 << 10

// crossing is one still on a farLink.
type crossing struct {
	server  *stills
	ctx     context.Context
	link    *farLink
	carried bool // this relay sent video on the link when the still began
	conn    net.Conn
	alone   scavenge.Alone
}

func (c *crossing) await(ready int) (int, error) {
	for c.ctx.Err() == nil {
		n, wait, err := c.take(units.Bytes(ready))
		if n > 0 || err != nil {
			return int(n), err
		}
		time.Sleep(wait)
	}
	return 0, c.ctx.Err()
}

// take ends a transfer if the video that was carried has left this relay. The rest is then asked for where that has gone.
func (c *crossing) take(ready units.Bytes) (n units.Bytes, wait time.Duration, err error) {
	if n, carrying := c.link.await(c.ctx, c.server, ready); carrying {
		return n, 0, nil
	}
	switch {
	case c.carried:
		return 0, 0, errors.New("the video has left this link")
	case c.conn == nil || !transport.SeesIntoTCP:
		return ready, 0, nil
	case tcp.Unsent(c.conn) > mostUnsentStill:
		return 0, 5 * time.Millisecond, nil
	}
	n, wait = c.alone.Take(transport.Now(), tcp.Written(c.conn), tcp.Acknowledged(c.conn), ready)
	return n, wait, nil
}

// await waits for room beside the video, for as long as this relay sends any. Transfers take turns by the mutex.
func (l *farLink) await(ctx context.Context, s *stills, ready units.Bytes) (_ units.Bytes, carrying bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.measure(ctx, s); l.carrying && ctx.Err() == nil; l.measure(ctx, s) {
		n, wait := l.pacer.Take(transport.Now(), l.room, ready)
		if n > 0 {
			return n, true
		}
		time.Sleep(wait)
	}
	return 0, l.carrying
}
