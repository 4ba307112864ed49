package server

import (
	"net/http"
	"strconv"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// mostEarlierSignIns is how many of a person's other sign-ins one sign-out may end.
const mostEarlierSignIns = 8

// signOutReceipt is as much of a revocation's as anybody who signs in may see.
type signOutReceipt struct {
	Confirmed bool              `json:"confirmed"`
	Unreached []session.Address `json:"unreached,omitempty"`
}

// signOut ends a sign-in at every relay. A browser keeps one apart for each address, and the provider would renew them all.
func (d *denials) signOut(w http.ResponseWriter, r *http.Request) *problem {
	if d.door.people == nil {
		return nobodySignsIn
	}
	text, no := d.door.read(r)
	if no != nil {
		return no
	}
	signer, err := d.door.people.Signer(r.Context(), text)
	name, signedIn := signer.Subject, signer.Issued
	switch {
	case err != nil:
		return refuse(statusOf(err), "%v", err)
	case signedIn.IsZero():
		return refuse(http.StatusUnprocessableEntity, "the provider does not say when you signed in, so this sign-in cannot be told from your next")
	}
	times, no := earlierSignIns(r)
	if no != nil {
		return no
	}
	if d.door.revoked.Load().SignedOut(signer) {
		reply(w, http.StatusOK, signOutReceipt{}) // what has ended can end nothing else, nor keep every relay busy
		return nil
	}
	now := time.Now()
	ended := []revocation.Entry{revocation.SignOutOf(now, name, signedIn)}
	if signer.Person.Session != "" {
		ended = append(ended, revocation.SignOutOfSession(now, name, signer.Person.Session))
	}
	for _, at := range times {
		ended = append(ended, revocation.SignOutOf(now, name, at))
	}
	poll := denylist.NewPoll(d.addrs.URL)
	d.spread(poll, ended[0], revocation.Of(ended...))
	receipt := poll.Receipt(nil)
	answer := signOutReceipt{Confirmed: receipt.Confirmed}
	for _, failure := range receipt.Unreached {
		answer.Unreached = append(answer.Unreached, failure.Relay)
	}
	d.log.Info("signed out", "name", name, "from", r.RemoteAddr, "confirmed", answer.Confirmed)
	reply(w, http.StatusOK, answer)
	return nil
}

func earlierSignIns(r *http.Request) (times []time.Time, _ *problem) {
	for _, text := range r.URL.Query()["earlier"] {
		seconds, err := strconv.ParseInt(text, 10, 64)
		if err != nil || seconds <= 0 || seconds > time.Now().Add(mostAhead).Unix() || len(times) == mostEarlierSignIns {
			return nil, refuse(http.StatusBadRequest, "earlier is the auth_time of another sign-in of yours, and may be given %d times", mostEarlierSignIns)
		}
		times = append(times, time.Unix(seconds, 0))
	}
	return times, nil
}
