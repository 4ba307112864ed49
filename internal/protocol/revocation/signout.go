package revocation

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// SignOut is the Kind of a sign-in that its own person has ended. Unlike a revoked one, it leaves their links working.
const SignOut Kind = "sign_out"

// signOutLasts is how long a sign-out is kept once the list is full. Until then it is kept for good.
const signOutLasts = 30 * 24 * time.Hour

// ErrFullOfSignOuts is returned by Add. Sign-outs have a limit of their own, so that they cannot keep an operator from revoking.
var ErrFullOfSignOuts = fmt.Errorf("%d sign-outs of the last 30 days are in force, which is the limit", MaxEntries)

// SignOutOf returns the Entry that ends the sign-in for which a person gave their password at a time.
func SignOutOf(now time.Time, name string, signedIn time.Time) Entry {
	return Entry{Kind: SignOut, ID: signOutID(name, signedIn), At: now.Unix(), Expires: now.Add(signOutLasts).Unix()}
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

// counted returns how many entries count towards the same limit as one of a kind.
func (l *List) counted(kind Kind) int {
	if kind == SignOut {
		return l.signOuts
	}
	return l.Len() - l.signOuts
}
