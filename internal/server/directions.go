package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/directing"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	peerDirectionsPath = "/peer/directions/"
	directScope        = "direct"
	// One holder may send so many directions a second, and ask as often who the pilots are.
	directRate, directBurst = 3, 15
	// Each of those is a question to every relay. All holders together may cause so many a second, of each kind.
	// A small cluster counts as leastRelays, so that no peer's requestRate is used up.
	questionRate, leastRelays = 500, 10
)

// directions serves experts and their pilots' phones. docs/guides/directing.md describes it.
type directions struct {
	door          *door
	refusals      *refusals
	life          context.Context
	relays        func() ([]directing.Relay, error)
	phones        directing.Phones
	sends, checks *rations
}

func routeDirections(s *Server, handle func(string, handler)) {
	ration := func() *rations {
		return newRations(directRate, directBurst, rate.NewLimiter(questionRate, 2*questionRate))
	}
	ds := &directions{door: s.door, refusals: s.refusals, life: s.life, sends: ration(), checks: ration()}
	ds.relays = func() ([]directing.Relay, error) {
		addresses, err := s.roll.take(s)
		relays := []directing.Relay{ds.phones.Relay()}
		for _, address := range addresses {
			if address != s.addrs.URL {
				relays = append(relays, peerForDirections(s.peers, s.config.Secret, address))
			}
		}
		catalogue, stalled := s.catalogue.take(s)
		unasked := func(member session.Address) bool { return !slices.Contains(addresses, member) }
		if catalogue.Partial || slices.ContainsFunc(catalogue.Unreached, unasked) {
			relays = append(relays, directing.Unknown)
		}
		return relays, cmp.Or(err, stalled)
	}
	handle("GET /api/directions/{camera}", ds.forExperts(ds.checks, ds.find))
	handle("POST /api/directions/{camera}", ds.forExperts(ds.sends, ds.send))
	handle("GET /api/pilot/{camera}", ds.connectPhone)
	handle("GET "+peerDirectionsPath+"{camera}", ds.answerPeer)
	handle("POST "+peerDirectionsPath+"{camera}", ds.answerPeer)
}

func peerForDirections(peers *whip.Dialer, secret token.Secret, address session.Address) directing.Relay {
	call := func(ctx context.Context, method, camera string, body, into any) error {
		_, err := peers.Call(ctx, method, string(address)+peerDirectionsPath+camera, secret.Credential(directScope, time.Now()), body, into)
		return err
	}
	return directing.Relay{
		Pilots: func(ctx context.Context, camera string) (pilots []directing.Pilot, err error) {
			err = call(ctx, http.MethodGet, camera, nil, &pilots)
			return pilots, err
		},
		Deliver: func(ctx context.Context, d *directing.Direction) (receipt directing.Receipt, err error) {
			err = call(ctx, http.MethodPost, d.Camera, d, &receipt)
			return receipt, err
		},
	}
}

func (ds *directions) answerPeer(w http.ResponseWriter, r *http.Request) *problem {
	if _, no := ds.door.checkPeer(r, directScope); no != nil {
		return no
	}
	if r.Method != http.MethodPost {
		reply(w, http.StatusOK, ds.phones.Pilots(r.PathValue("camera")))
		return nil
	}
	var d directing.Direction
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 2*directing.MostBytes)).Decode(&d); err != nil {
		return refuse(http.StatusBadRequest, "%v", err)
	}
	reply(w, http.StatusOK, ds.phones.Deliver(ds.life, &d))
	return nil
}

func (ds *directions) forExperts(ration *rations, serve func(http.ResponseWriter, *http.Request, token.Pass, []directing.Relay) *problem) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		pass, no := ds.door.checkRight(r, token.Pass.MayDirect, "direct the pilot of", "--direct")
		if no != nil {
			return no
		}
		relays, err := ds.relays()
		if err != nil {
			return stuck
		}
		if !ration.allow(time.Now(), stillHolder(r, pass), max(leastRelays, len(relays))) {
			return refuse(http.StatusTooManyRequests, "a relay takes %d of these a second from you, and a limited number from all; try again in a moment", directRate)
		}
		return serve(w, r, pass, relays)
	}
}

func (ds *directions) find(w http.ResponseWriter, r *http.Request, _ token.Pass, relays []directing.Relay) *problem {
	reply(w, http.StatusOK, directing.Find(r.Context(), relays, r.PathValue("camera")))
	return nil
}

func (ds *directions) send(w http.ResponseWriter, r *http.Request, pass token.Pass, relays []directing.Relay) *problem {
	draft, err := directing.ReadDraft(http.MaxBytesReader(w, r.Body, directing.MostBytes), time.Now())
	if err != nil {
		return refuse(http.StatusBadRequest, "%v", err)
	}
	reply(w, http.StatusOK, directing.Send(ds.life, relays, &directing.Direction{Draft: draft, Camera: r.PathValue("camera"), From: pass.Subject}))
	return nil
}

// connectPhone refuses in a greeting, since a page cannot read why an upgrade failed.
func (ds *directions) connectPhone(w http.ResponseWriter, r *http.Request) *problem {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return notUpgraded
	}
	phone, leave, no := ds.admitPhone(r)
	greeting := whip.Greeting{Status: http.StatusCreated}
	if no != nil {
		ds.refusals.note(r, no)
		greeting = whip.Greeting{Status: no.status, Problem: &no.Problem}
	} else {
		defer leave()
	}
	socket, err := greet(w, r, greeting)
	if err != nil {
		return nil
	}
	defer socket.Close()
	if no == nil {
		phone.Serve(ds.life, socket.Messages)
	}
	return nil
}

func (ds *directions) admitPhone(r *http.Request) (_ *directing.Phone, leave func(), _ *problem) {
	pass, no := ds.door.checkRight(r, token.Pass.MayPilot, "open the pilot's page of", "--pilot")
	if no != nil {
		return nil, nil, no
	}
	camera := r.PathValue("camera")
	seat := directing.Seat{Name: pass.Subject, Holder: pass.ID, Cameras: []string{camera}, Lapsed: func() error { return ds.door.lapsed(pass, time.Now()) }}
	if own := camera + token.PhoneSuffix; pass.MayPublish(own) {
		seat.Cameras = append(seat.Cameras, own)
	}
	phone, leave, err := ds.phones.Admit(seat)
	if errors.Is(err, directing.ErrFull) {
		return nil, nil, refuse(http.StatusTooManyRequests, "%v", err)
	}
	return phone, leave, nil
}
