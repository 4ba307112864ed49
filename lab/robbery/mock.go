//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/beat"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/mesh"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// A mock is a healthy, full peer, as the real relays see it. It has the product's own transport and mesh.Mesh, but only toward the real relays.
// It beats, lists its cameras, sends rate groups' tallies, answers as a guarantor, and pings as a neighbour. It carries no video, and takes no client.
type mock struct {
	*mocks
	address session.Address
	zone    placement.Zone
	claims  []cluster.Claim
	mesh    *mesh.Mesh
	chorus  *beat.Chorus

	due, beatAt, awayUntil units.Instant
	beats                  int
	tallyAt                []units.Instant // by party
	pingers                []*pinger
}

// pinger is the neighbour's session that a relay keeps to one on which its viewers stand by. The times are the product's.
type pinger struct {
	relay         session.Address
	id            session.ID
	open          bool
	heard, nextAt units.Instant
}

// mocks are all on one loop.
type mocks struct {
	o         options
	endpoint  *transport.Endpoint
	all       []*mock
	byHost    map[string]*mock
	reals     []session.Address
	parties   map[session.ID]*party
	clock     beat.Clock
	churnAt   units.Instant
	churning  atomic.Bool
	pingsLost int
	pongs     []time.Duration // round trips, since they were last taken
}

type party struct {
	*mock
	isMesh bool
	pinger *pinger
}

type noBroker struct{}

func (noBroker) Subscribe(string)       {}
func (noBroker) Unsubscribe(string)     {}
func (noBroker) Publish(string, []byte) {}

// zoneOf deals relays out as lab/drill/world.yaml does: 93, 39 and 27 of 159.
func zoneOf(i, n int) placement.Zone {
	region := "eu"
	if i*159 >= 132*n {
		region = "ap"
	} else if i*159 >= 93*n {
		region = "us"
	}
	return placement.Zone(fmt.Sprintf("%s/%c", region, 'a'+i%3))
}

func mockIP(i int) net.IP { return net.IPv4(127, 2, byte(i/250), byte(1+i%250)) }

func startMocks(ctx context.Context, o options, reals []session.Address, secret token.Secret, trust *tls.Config) (ms *mocks, err error) {
	ms = &mocks{o: o, byHost: map[string]*mock{}, reals: reals, parties: map[session.ID]*party{}}
	dialers := map[string]*whip.Dialer{}
	signal := func(ctx context.Context, to session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
		return dialers[request.Viewing].Signal(ctx, to, request, offer)
	}
	if ms.endpoint, err = transport.Listen(transport.Config{Listen: "127.2.255.1:8189", Signal: signal, Crowded: true}); err != nil {
		return nil, err
	}
	now := transport.Now()
	ms.clock.Set(now, time.Now())
	for i := len(reals); i < o.relays; i++ {
		ip := mockIP(i)
		host := ip.String() + ":8443"
		m := &mock{mocks: ms, address: session.Address("https://" + host), zone: zoneOf(i, o.relays), beatAt: now.Add(rand.N(time.Second)), beats: rand.N(5)}
		for c := range o.mockCameras {
			m.claims = append(m.claims, cluster.Claim{Camera: fmt.Sprintf("far-%03d-%04d", i, c), Epoch: 1})
		}
		m.mesh = mesh.New(now, mesh.Config{Self: m.address, Shell: m, Broker: noBroker{}, Heard: m.hear, Joined: func(_ units.Instant, peer session.Address) {
			m.say(cluster.Subject+"."+hex.EncodeToString([]byte(peer)), true, false)
		}})
		m.chorus = beat.NewChorus(m.address, m.mesh)
		m.chorus.Set(now, time.Now())
		m.mesh.Subscribe(cluster.Subject)
		for _, name := range share.RateGroups {
			m.mesh.Subscribe(share.Subject + name)
		}
		for v := range 380 {
			m.mesh.Subscribe(fmt.Sprintf("%sat.10-%d-%d", share.Subject, i, v))
		}
		if m.zone.Region() == "eu" {
			m.tallyAt = make([]units.Instant, o.parties)
			for r, real := range reals {
				if m.zone != zoneOf(r, o.relays) {
					m.pingers = append(m.pingers, &pinger{relay: real, nextAt: now.Add(3*time.Second + rand.N(3*time.Second))})
				}
			}
		}
		from := &net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}}
		dialers[string(m.address)] = whip.NewDialer(&http.Transport{DialContext: from.DialContext, IdleConnTimeout: whip.IdleFor, TLSClientConfig: trust.Clone()},
			func(r session.Request) string { return secret.Credential("pull/"+r.Camera, time.Now()) })
		listener, err := net.Listen("tcp", host)
		if err != nil {
			return nil, err
		}
		ms.all, ms.byHost[host] = append(ms.all, m), m
		go (&http.Server{Handler: m, ErrorLog: log.New(io.Discard, "", 0)}).ServeTLS(listener, filepath.Join(o.dir, "tls-cert.pem"), filepath.Join(o.dir, "tls-key.pem"))
	}
	go ms.endpoint.Run(ctx, ms)
	return ms, nil
}

// awaitSessions gives the real relays a head start, and returns once every mock has a direct session with each.
func (ms *mocks) awaitSessions(ctx context.Context) error {
	time.Sleep(3 * time.Second)
	ms.join(ctx)
	direct := 0
	for range 9 {
		time.Sleep(3 * time.Second)
		if direct, _, _ = ms.look(ctx); direct == len(ms.all)*len(ms.reals) {
			return nil
		}
	}
	return fmt.Errorf("only %d direct sessions opened; see the relays' logs", direct)
}

// join has the mocks keep direct sessions too. The other mocks are listed as its own address, so that the mesh is as large and none is dialled.
func (ms *mocks) join(ctx context.Context) {
	ms.endpoint.Do(ctx, func(now units.Instant) {
		for _, m := range ms.all {
			m.mesh.SetPeers(now, append(slices.Repeat([]session.Address{m.address}, len(ms.all)-1), ms.reals...))
			m.due = 0
		}
	})
}

func (m *mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	camera, pulls := strings.CutPrefix(r.URL.Path, whip.Prefix(session.Pull))
	switch {
	case pulls:
		want := whip.Request(session.Pull, camera, r.URL.Query())
		if offer, _ := io.ReadAll(r.Body); relay.IsNeighbour(want) {
			want.Viewing = r.Host
			if _, answer, refusal := m.endpoint.Accept(r.Context(), want, string(offer)); refusal == nil {
				w.Header().Set("Content-Type", whip.SDP)
				w.Header().Set(whip.NameHeader, string(m.address))
				w.WriteHeader(http.StatusCreated)
				io.WriteString(w, answer)
				return
			}
		}
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, `{"error":"the camera does not publish to this relay"}`)
	case r.URL.Path == "/peer/members":
		json.NewEncoder(w).Encode([]cluster.Record{{Address: m.address, Standing: cluster.Member}})
	case r.URL.Path == "/peer/cameras":
		s := cluster.Statement{Address: m.address}
		for _, c := range m.claims {
			s.Here = append(s.Here, c.Camera)
		}
		json.NewEncoder(w).Encode(s)
	case r.URL.Path == "/api/cameras":
		io.WriteString(w, `{"cameras":[]}`)
	default:
		io.WriteString(w, `{}`)
	}
}

func (m *mock) hear(now units.Instant, subject string, message []byte) {
	if strings.HasPrefix(subject, beat.Subject) {
		m.chorus.Heard(now, message)
	}
}

// say is a beat. The least weight and no seat keep clients away.
func (m *mock) say(subject string, roster, news bool) {
	a := struct {
		cluster.Load
		Claims []cluster.Claim `json:"claims,omitempty"`
		Roster bool            `json:"roster,omitempty"`
		News   bool            `json:"news,omitempty"`
	}{cluster.Load{Address: m.address, Ready: m.awayUntil == 0, Capacity: 380, Viewers: 380, Cameras: len(m.claims), Zone: m.zone, Weight: 1}, nil, roster, news}
	if roster {
		a.Claims = m.claims
	}
	message, _ := json.Marshal(a)
	m.mesh.Publish(subject, message)
}

func (m *mock) dial(to session.Address, camera string, p *party) session.ID {
	id := m.endpoint.Dial(to, session.Request{Role: session.Pull, Camera: camera, Steered: true, Insist: true, Purpose: session.Standby, Viewing: string(m.address)})
	m.parties[id] = p
	return id
}

// Dial, Send and Close implement mesh.Shell.
func (m *mock) Dial(to session.Address) session.ID {
	return m.dial(to, "none"+relay.MeshSuffix, &party{mock: m, isMesh: true})
}
func (m *mock) Send(id session.ID, head, body []byte) { m.endpoint.Send(id, head, body) }
func (m *mock) Close(id session.ID) {
	delete(m.parties, id)
	m.endpoint.Close(id)
}

func (m *mock) advance(now units.Instant) units.Instant {
	if m.awayUntil != 0 && now >= m.awayUntil {
		m.awayUntil = 0
		m.say(cluster.Subject, false, true)
	}
	if now >= m.beatAt {
		m.beats++
		m.beatAt = now.Add(max(time.Second, time.Duration(m.o.relays-1)*time.Second/64))
		m.say(cluster.Subject, m.beats%5 == 0, false)
	}
	next := m.beatAt
	// A party that has members says so at the three steps of adding up a ramp, as share.Group.Advance does.
	for p, at := range m.tallyAt {
		if now >= at {
			number, end := m.clock.Count(now, ramp.Period)
			m.mesh.Publish(share.Subject+share.RateGroups[1+p%3], fmt.Appendf(nil,
				`{"relay":"%s#%d","members":1,"alone":1,"ramp":{"number":%d,"weight":0},"link":{"ramps":0,"newest":0}}`, m.address, p+1, number))
			step := end.Add(-450 * time.Millisecond)
			for n := 0; step <= now; n++ {
				if step = step.Add(150 * time.Millisecond); n == 2 {
					step = end.Add(ramp.Period - 450*time.Millisecond)
				}
			}
			m.tallyAt[p] = step.Add(rand.N(20 * time.Millisecond))
		}
		next = min(next, m.tallyAt[p])
	}
	for _, p := range m.pingers {
		switch {
		case now < p.nextAt:
		case p.id == 0:
			p.id, p.nextAt = m.dial(p.relay, "none", &party{mock: m, pinger: p}), now.Add(2*time.Second)
		case !p.open || now.Sub(p.heard) > 900*time.Millisecond:
			m.Close(p.id)
			m.endPinger(now, p)
		default:
			m.Send(p.id, control.Ping{Sent: control.StampAt(now)}.Append(nil), nil)
			p.nextAt = now.Add(200 * time.Millisecond)
		}
		next = min(next, p.nextAt)
	}
	return min(next, m.mesh.Advance(now))
}

func (ms *mocks) endPinger(now units.Instant, p *pinger) {
	if p.open {
		ms.pingsLost++
	}
	p.id, p.open, p.nextAt = 0, false, now.Add(250*time.Millisecond)
}

func (ms *mocks) Advance(now units.Instant) units.Instant {
	next := now.Add(100 * time.Millisecond)
	if ms.o.churn > 0 && ms.churning.Load() && now >= ms.churnAt { // one leaves service for 10 s, as from a busy host
		ms.churnAt = now.Add(time.Duration(2 * float64(time.Second) / ms.o.churn))
		m := ms.all[rand.N(len(ms.all))]
		m.awayUntil, m.due = now.Add(10*time.Second), 0
		m.say(cluster.Subject, false, true)
	}
	for _, m := range ms.all {
		if m.due <= now {
			m.due = m.advance(now)
		}
		next = min(next, m.due)
	}
	return next
}

func (ms *mocks) Admit(_ units.Instant, id session.ID, request session.Request) *session.Refusal {
	ms.parties[id] = &party{mock: ms.byHost[request.Viewing], isMesh: relay.IsMesh(request)}
	return nil
}

func (ms *mocks) Opened(now units.Instant, id session.ID, _ session.Terms) {
	switch p := ms.parties[id]; {
	case p == nil:
	case p.isMesh:
		p.due = 0
		p.mesh.Opened(now, id)
	case p.pinger != nil:
		p.due, p.pinger.open, p.pinger.heard, p.pinger.nextAt = 0, true, now, now
	}
}

func (ms *mocks) Closed(now units.Instant, id session.ID, _ session.Refusal) {
	p := ms.parties[id]
	switch delete(ms.parties, id); {
	case p == nil:
	case p.isMesh:
		p.due = 0
		p.mesh.Closed(now, id)
	case p.pinger != nil:
		p.due = 0
		ms.endPinger(now, p.pinger)
	}
}

func (ms *mocks) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	p := ms.parties[id]
	kind, body, _ := control.Parse(datagram)
	switch {
	case p == nil:
	case p.isMesh:
		p.due = 0
		p.mesh.Receive(now, id, datagram)
	case p.pinger != nil && kind == control.KindPong:
		p.pinger.heard = arrived
		if pong, err := control.ParsePong(body); err == nil {
			if asked, ok := pong.Echo.Instant(now); ok {
				ms.pongs = append(ms.pongs, arrived.Sub(asked))
			}
		}
	case kind == control.KindPing:
		if ping, err := control.ParsePing(body); err == nil {
			pong := control.Pong{Echo: ping.Sent, Sent: control.StampAt(now), Bond: control.Bond(id) | 1}
			if ping.Lease > 0 {
				pong.Epoch = 1
			}
			ms.endpoint.Send(id, pong.Append(nil), nil)
		}
	}
}

// look returns how many direct sessions the mocks have, how many neighbours' they have lost, and the round trips of their Pings since the last look.
func (ms *mocks) look(ctx context.Context) (direct, neighboursLost int, pongs []time.Duration) {
	ms.endpoint.Do(ctx, func(units.Instant) {
		for _, m := range ms.all {
			direct += m.mesh.Stats().Peers
		}
		neighboursLost, pongs, ms.pongs = ms.pingsLost, ms.pongs, nil
	})
	return direct, neighboursLost, pongs
}

func (*mocks) Checked(units.Instant, session.ID)                  {}
func (*mocks) Moving(units.Instant, session.ID, session.AddrPort) {}
func (*mocks) Moved(units.Instant, session.ID, session.AddrPort)  {}
func (*mocks) Delayed(_, _ units.Instant)                         {}
func (*mocks) Worked(units.Instant, session.Work)                 {}
func (*mocks) Heard(units.Instant, string, []byte)                {}
