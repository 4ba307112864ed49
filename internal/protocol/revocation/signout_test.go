package revocation_test

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestTheLatestSignOutsAreKeptAndTakeNoRoomFromAnOperator(t *testing.T) {
	now := time.Unix(2e9, 0)
	var all []revocation.Entry
	for i := range revocation.MaxEntries + 2000 {
		all = append(all, revocation.SignOutOf(now.Add(time.Duration(i/3)*time.Second), strconv.Itoa(i), now))
	}
	early, late := revocation.Of(all[:7000]...), revocation.Of(all[5000:]...)
	full := early.Merge(late)
	if full.Digest() != late.Merge(early).Digest() || !full.Covers(early) || !full.Covers(late) || early.Covers(full) {
		t.Error("relays that merge in another order do not agree")
	}
	_, hasFirst := full.Find(revocation.SignOut, all[0].ID)
	_, hasLast := full.Find(revocation.SignOut, all[len(all)-1].ID)
	if hasFirst || !hasLast {
		t.Errorf("of %d sign-outs, the first is kept: %v, and the last: %v", len(all), hasFirst, hasLast)
	}
	if full.Len() >= revocation.MaxEntries || full.Unexpired(now.AddDate(0, 0, 2)).Len() > 0 {
		t.Errorf("%d sign-outs would leave the last release no room", full.Len())
	}
	var names []revocation.Entry
	for i := range revocation.MaxEntries - 1 {
		names = append(names, revocation.Entry{Kind: revocation.Name, ID: strconv.Itoa(i)})
	}
	if _, err := full.Merge(revocation.Of(names...)).Add(now, revocation.Entry{Kind: revocation.Name, ID: "bo"}); err != nil {
		t.Errorf("revoking: %v", err)
	}
}

func signInOf(name string, at time.Time, session string) token.Pass {
	return token.Pass{Subject: name, Issued: at, Person: &token.Person{Session: session}}
}

func TestASignOutThatIsDroppedStillHoldsAndEndsNoLaterSignIn(t *testing.T) {
	then, now := time.Unix(2e9, 0), time.Unix(2e9, 0).AddDate(0, 0, 2)
	first := revocation.Of(revocation.SignOutOf(then.Add(time.Hour), "ada", then), revocation.SignOutOfSession(then.Add(time.Hour), "bo", "his"))
	var flood, expired []revocation.Entry
	for i := range revocation.MaxEntries {
		flood = append(flood, revocation.SignOutOf(now, "mallory", now.Add(time.Duration(-i)*time.Second)))
		expired = append(expired, revocation.Entry{Kind: revocation.Token, ID: strconv.Itoa(i), Expires: then.Unix()})
	}
	var sent revocation.List
	testkit.Must(0, json.Unmarshal(testkit.Must(json.Marshal(revocation.Of(flood...).Merge(first))), &sent))
	for why, l := range map[string]*revocation.List{
		"later sign-outs":      &sent,
		"a full list's expiry": testkit.Must(first.Merge(revocation.Of(expired...)).Add(now, revocation.Entry{Kind: revocation.Name, ID: "eve"})),
	} {
		if !l.SignedOut(signInOf("ada", then, "")) || !l.SignedOut(signInOf("bo", then, "his")) || !l.Covers(first) || first.Merge(l).Digest() != l.Digest() {
			t.Errorf("after %s, a sign-out is forgotten", why)
		}
		if l.SignedOut(signInOf("ada", then.Add(time.Second), "")) || l.SignedOut(signInOf("bo", then.Add(time.Hour), "his")) || l.SignedOut(signInOf("cy", then, "")) {
			t.Errorf("after %s, another sign-in has ended", why)
		}
	}
}

func TestASignOutThatWasStoredWithNoCohortHolds(t *testing.T) {
	var l revocation.List
	testkit.Must(0, json.Unmarshal([]byte(`{"entries":[{"kind":"sign_out","id":"2434427f1146fb91e9a17277eb48eb2a","at":2000000100,"expires":2000000100}]}`), &l))
	if !l.SignedOut(signInOf("ada", time.Unix(2e9, 0), "")) {
		t.Error("it does not")
	}
}

func TestASessionsSignOutEndsOnlyThatBrowsersEarlierSignIns(t *testing.T) {
	now := time.Unix(2e9, 0)
	l, before := revocation.Of(revocation.SignOutOfSession(now, "ada", "laptop")), now.Add(-time.Minute)
	if !l.SignedOut(signInOf("ada", before, "laptop")) || l.SignedOut(signInOf("ada", now, "laptop")) || l.SignedOut(signInOf("ada", before, "phone")) {
		t.Error("it ends others")
	}
}
