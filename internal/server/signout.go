package server

import (
	"net/http"
	"strconv"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// mostEarlierSignIns is how many of a person's other sign-ins one sign-out may end.
const mostEarlierSignIns = 8

// signOut ends a sign-in at every relay. A browser keeps one apart for each address, and the provider would renew them all.
func (d *denials) signOut(w http.ResponseWriter, r *http.Request) *problem {
	if d.door.people == nil {
		return nobodySignsIn
	}
	text, no := d.door.read(r)
	if no != nil {
		return no
	}
	name, signedIn, err := d.door.people.Signer(r.Context(), text)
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
	if d.door.revoked.Load().SignedOut(token.Pass{Subject: name, Issued: signedIn, Person: &token.Person{}}) {
		reply(w, http.StatusOK, map[string]bool{"confirmed": false}) // what has ended can end nothing else, nor keep every relay busy
		return nil
	}
	now := time.Now()
	ended := []revocation.Entry{revocation.SignOutOf(now, name, signedIn)}
	for _, at := range times {
		ended = append(ended, revocation.SignOutOf(now, name, at))
	}
	poll := denylist.NewPoll(d.addrs.URL)
	d.spread(poll, ended[0], revocation.Of(ended...))
	confirmed := poll.Receipt(nil).Confirmed
	d.log.Info("signed out", "name", name, "from", r.RemoteAddr, "confirmed", confirmed)
	reply(w, http.StatusOK, map[string]bool{"confirmed": confirmed})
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
