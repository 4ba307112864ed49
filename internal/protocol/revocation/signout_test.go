package revocation_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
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
