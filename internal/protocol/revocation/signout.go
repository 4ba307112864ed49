package revocation

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// SignOut is the Kind of a sign-in that its own person has ended. Unlike a revoked one, it leaves their links working.
const SignOut Kind = "sign_out"

// MaxSignOuts is how many of the latest a List keeps, beside what operators have revoked. The last release counts
// them all together, so this leaves its operators room after a rollback.
const MaxSignOuts = 8000

// SignOutOf returns the Entry that ends the sign-in for which a person gave their password at a time.
// It counts as expired, so that a list which is full of revocations drops it after a day, in the last release too.
func SignOutOf(now time.Time, name string, signedIn time.Time) Entry {
	return Entry{Kind: SignOut, ID: signOutID(name, signedIn), At: now.Unix(), Expires: now.Unix()}
}

func byAge(a, b Entry) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.ID, b.ID)) }

// dropOldSignOuts is part of making a List. It goes by nothing but the entries, so relays that merge in any order agree.
func (l *List) dropOldSignOuts() {
	if l.signOuts < MaxSignOuts {
		return
	}
	var all []Entry
	for _, e := range l.entries {
		if e.Kind == SignOut {
			all = append(all, e)
		}
	}
	slices.SortFunc(all, byAge)
	excess := len(all) - MaxSignOuts
	for _, e := range all[:excess] {
		delete(l.entries, target{e.Kind, e.ID})
	}
	l.signOuts, l.oldestSignOut = MaxSignOuts, all[excess]
}

// crowdsOut reports whether e is a sign-out that is too old to be kept.
func (l *List) crowdsOut(e Entry) bool {
	return e.Kind == SignOut && l.signOuts == MaxSignOuts && byAge(e, l.oldestSignOut) < 0
}

func signOutID(name string, signedIn time.Time) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%d %s", signedIn.Unix(), name)))
}

// SignedOut reports whether a Pass is of a sign-in that its person has ended.
func (l *List) SignedOut(pass token.Pass) bool {
	if l.signOuts == 0 || pass.Person == nil || pass.Link != nil {
		return false
	}
	_, ended := l.entries[target{SignOut, signOutID(pass.Subject, pass.Issued)}]
	return ended
}

// revocations returns how many entries count towards MaxEntries.
func (l *List) revocations() int { return l.Len() - l.signOuts }
