package revocation_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

func TestSignOutsTakeNoRoomFromAnOperator(t *testing.T) {
	now := time.Unix(2e9, 0)
	var all []revocation.Entry
	for i := range revocation.MaxEntries {
		all = append(all, revocation.SignOutOf(now, strconv.Itoa(i), now))
	}
	full, another := revocation.Of(all...), revocation.SignOutOf(now, "ada", now)
	if _, err := full.Add(now, revocation.Entry{Kind: revocation.Name, ID: "bo"}); err != nil {
		t.Errorf("revoking: %v", err)
	}
	if _, err := full.Add(now, another); err != revocation.ErrFullOfSignOuts {
		t.Errorf("one sign-out too many: %v", err)
	}
	later := now.AddDate(0, 0, 32)
	if next, err := full.Add(later, revocation.SignOutOf(later, "ada", later)); err != nil || next.Len() != 1 {
		t.Errorf("once the others are old: %v", err)
	}
}
