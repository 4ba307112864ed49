package revocation

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAnEntryRevokesOnlyWhatItNames(t *testing.T) {
	list := Of(Entry{Kind: Token, ID: "T1"}, Entry{Kind: Name, ID: "ada", At: 100}, Entry{Kind: StreamKey, ID: "drone-1"})
	for _, tc := range []struct {
		rule string
		pass token.Pass
		want bool
	}{
		{"a token goes by its ID", token.Pass{ID: "T1", Subject: "bob"}, true},
		{"its holder's others stay", token.Pass{ID: "T2", Subject: "bob"}, false},
		{"a name's tokens go, up to that very second", token.Pass{ID: "T2", Subject: "ada", Issued: time.Unix(100, 0)}, true},
		{"one with no date counts as old", token.Pass{ID: "T2", Subject: "ada"}, true},
		{"a later one works", token.Pass{ID: "T2", Subject: "ada", Issued: time.Unix(101, 0)}, false},
		{"a name is no prefix", token.Pass{ID: "T2", Subject: "adam"}, false},
		{"kinds are kept apart", token.Pass{ID: "ada", Subject: "drone-1"}, false},
		{"a relay's credential is no token, whatever its name", token.Pass{Subject: "ada"}, false},
	} {
		if got := list.Revokes(tc.pass); got != tc.want {
			t.Errorf("%s: revoked = %v", tc.rule, got)
		}
	}
	if !list.RevokesStreamKey("drone-1") || list.RevokesStreamKey("T1") {
		t.Error("stream keys are mixed up")
	}
}

func TestListsMergeToTheSameInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var entries []Entry
		for range 12 {
			entries = append(entries, Entry{[]Kind{Token, Name}[random.IntN(2)], fmt.Sprint(random.IntN(3)), random.Int64N(3), random.Int64N(3)})
		}
		merged := Of()
		for _, i := range append(random.Perm(len(entries)), 0) {
			var sent List
			json.Unmarshal(testkit.Must(json.Marshal(merged)), &sent)
			merged = Of(entries[i]).Merge(&sent)
		}
		if want := Of(entries...); merged.Digest() != want.Digest() {
			t.Fatalf("got %v, want %v", merged.Entries(), want.Entries())
		}
	}
}

func TestAFullListDropsOnlyWhatExpiredADayAgo(t *testing.T) {
	expiry := time.Unix(1e9, 0)
	entries := []Entry{{Kind: Token, ID: "short", Expires: expiry.Unix()}}
	for len(entries) < MaxEntries {
		entries = append(entries, Entry{Kind: Name, ID: fmt.Sprintf("%s%05d", strings.Repeat("<", token.MaxID-5), len(entries))})
	}
	full, one := Of(entries...), Entry{Kind: Name, ID: "ada"}
	if _, err := full.Add(expiry.Add(time.Hour), one); !errors.Is(err, ErrFull) {
		t.Errorf("past the limit: %v", err)
	}
	if _, err := full.Add(expiry, entries[1]); err != nil {
		t.Errorf("one that is there already: %v", err)
	}
	next := testkit.Must(full.Add(expiry.Add(25*time.Hour), one)).Merge(Of(entries[0]))
	if next.Len() != MaxEntries || !next.Revokes(token.Pass{ID: "T", Subject: "ada"}) {
		t.Errorf("%d entries, after a peer has sent the expired one again", next.Len())
	}
	if len(next.encoded) > MaxJSON/4 {
		t.Errorf("the largest list has %d bytes", len(next.encoded))
	}
}
