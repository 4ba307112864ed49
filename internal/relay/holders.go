package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/budget"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A token with no limit on its sessions may be a whole office's or a gateway's, so no fixed limit suits it.
// It is sure of as much as an ordinary token, and borrows the rest: seats until another token's viewer
// needs one, and sessions and handshakes until only a quarter of the relay's are left.

// ownShare is how many sessions `steadycast token` allows unless it is told otherwise.
const ownShare = 64

// A viewer that was sent to a free seat, and still asks here after referralFailed, has not got there. It is remembered for referralMemory.
const referralFailed, referralMemory = time.Second, 10 * time.Second

// referred is a viewer that was sent to another relay's free seat, rather than given a lent one.
type referred struct {
	at                     units.Instant
	token, camera, viewing string
}

// holder is what the sessions of one token have between them.
type holder struct {
	session.Holder
	sessions, handshakes int
	seated               []*watcher       // oldest first
	feedback             []budget.Account // on each loop
	many                 atomic.Bool      // sessions is over ownShare; loops read this apart
	givenBack            givenBack
}

// holders is the tokens that have sessions here.
type holders struct {
	byToken     map[session.Holder]*holder
	bySession   map[session.ID]*holder
	handshaking map[session.ID]bool
	borrowers   []*holder  // of seats
	referred    []referred // oldest first
}

func (h *holder) count(sessions int) {
	h.sessions += sessions
	h.many.Store(h.sessions > ownShare)
}

func newHolders() holders {
	return holders{byToken: map[session.Holder]*holder{}, bySession: map[session.ID]*holder{}, handshaking: map[session.ID]bool{}}
}

// hold counts a session as a token's, if it has one.
func (m *machine) hold(id session.ID, token session.Holder, handshaking bool) {
	if token.ID == "" {
		return
	}
	h := m.holders.byToken[token]
	if h == nil {
		h = &holder{Holder: token, feedback: make([]budget.Account, len(m.loops))}
	}
	m.holders.byToken[token], m.holders.bySession[id] = h, h
	if h.count(+1); handshaking {
		m.holders.handshaking[id] = true
		h.handshakes++
	}
}

func (hs *holders) endHandshake(id session.ID) {
	if hs.handshaking[id] {
		delete(hs.handshaking, id)
		hs.bySession[id].handshakes--
	}
}

func (hs *holders) forget(id session.ID) {
	if h := hs.bySession[id]; h != nil {
		hs.endHandshake(id)
		delete(hs.bySession, id)
		if h.count(-1); h.sessions == 0 {
			delete(hs.byToken, h.Holder)
		}
	}
}

// Renewed counts a session as that of the token which has renewed it.
func (m *machine) Renewed(id session.ID, token session.Holder) {
	if m.holders.bySession[id] == nil {
		return
	}
	handshaking := m.holders.handshaking[id]
	m.holders.forget(id)
	m.hold(id, token, handshaking)
	if w, ok := m.parties[id].(*watcher); ok {
		w.uncountSeat()
		if w.holder = m.holders.bySession[id]; w.seated {
			w.countSeat()
		}
	}
}

// overdrawn reports whether one more session of a token would take what is kept for the others.
func (r *Relay) overdrawn(token session.Holder) bool {
	h := r.holders.byToken[token]
	return h != nil && h.Unlimited && (h.sessions >= ownShare && len(r.parties) >= r.mostSessions()*3/4 ||
		h.handshakes >= ownShare && len(r.holders.handshaking) >= session.MaxHandshakes*3/4)
}

// seatShare is how many seats a token can have without borrowing.
func (m *machine) seatShare() int { return min(ownShare, (m.config.Capacity+1)/2) }

func (w *watcher) countSeat() {
	if h := w.holder; h != nil {
		if h.seated = append(h.seated, w); h.Unlimited && len(h.seated) == w.r.seatShare()+1 {
			w.r.holders.borrowers = append(w.r.holders.borrowers, h)
		}
	}
}

func (w *watcher) uncountSeat() {
	if h := w.holder; h != nil {
		if h.seated = without(h.seated, w); len(h.seated) == w.r.seatShare() {
			w.r.holders.borrowers = without(w.r.holders.borrowers, h)
		}
	}
}

// mayReclaim reports whether a seat is lent that a viewer of h, which may be nil, has a better claim to.
func (m *machine) mayReclaim(h *holder) bool {
	return len(m.holders.borrowers) > 0 && (h == nil || len(h.seated) < m.seatShare())
}

// hasRoomLent is for a viewer that would be refused for want of a seat or of CPU, and reports whether it may come in a borrower's place.
// Nobody gives way yet, since the offer may be abandoned.
func (r *Relay) hasRoomLent(now units.Instant, request session.Request) bool {
	return r.mayReclaim(r.holders.byToken[request.Holder]) && !r.missing(now, request.Camera) &&
		(!request.Steered || request.Purpose != session.Standby && (r.peerWithKeptSeat(now) == "" || r.holders.referredInVain(now, request)))
}

// referredInVain notes a viewer that can be sent to a free seat, and reports whether that has been tried.
func (hs *holders) referredInVain(now units.Instant, request session.Request) bool {
	for len(hs.referred) > 0 && (now.Sub(hs.referred[0].at) > referralMemory || len(hs.referred) > session.MaxHandshakes) {
		hs.referred = hs.referred[1:]
	}
	for _, v := range hs.referred {
		if v.viewing == request.Viewing && v.token == request.Holder.ID && v.camera == request.Camera {
			return now.Sub(v.at) >= referralFailed
		}
	}
	hs.referred = append(hs.referred, referred{now, request.Holder.ID, request.Camera, request.Viewing})
	return false
}

// takeLentSeat frees a seat for a session that has opened, if mayReclaim, and reports whether it did. A reservation goes before any viewer.
func (w *watcher) takeLentSeat() bool {
	if w.openedAt == 0 || !w.r.mayReclaim(w.holder) {
		return false
	}
	if !w.r.offers.yield() {
		w.r.unseatBorrower()
		w.crowds = false
	}
	return true
}

// takeLentCPU is for a viewer whose video is about to start.
func (w *watcher) takeLentCPU() {
	if r := w.r; w.crowds && len(r.holders.borrowers) > 0 && !slices.Contains(r.holders.borrowers, w.holder) {
		r.unseatBorrower()
	}
}

// unseatBorrower ends the newest viewing of the token that has borrowed most.
func (r *Relay) unseatBorrower() {
	most := slices.MaxFunc(r.holders.borrowers, func(a, b *holder) int { return len(a.seated) - len(b.seated) })
	w := most.seated[len(most.seated)-1]
	w.release()
	w.r.counts.Refused++
	w.r.condemn(w.id)
}
