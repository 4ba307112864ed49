package revocation

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	// SignOut is the Kind of a sign-in that its own person has ended. Unlike a revoked one, it leaves their links working.
	SignOut Kind = "sign_out"
	// SignOutsUntil is the Kind that stands for the sign-outs which a List has dropped, of one cohort of names.
	// It ends every sign-in of that cohort whose password is no later than its At, so a List can forget none.
	SignOutsUntil Kind = "sign_outs_until"
)

const (
	// MaxSignOuts is how many of the latest a List keeps, beside what operators have revoked. The last release counts
	// them all together, so this leaves its operators room after a rollback.
	MaxSignOuts = 8000
	// Names are sorted into so many cohorts, so that one person's many sign-outs end few other people's sign-ins.
	cohorts = 1024
	// providerLead is how many seconds a provider's clock may be ahead.
	providerLead = 120
)

// SignOutOf returns the Entry that ends the sign-in for which a person gave their password at a time.
// It counts as expired, so that a list which is full of revocations drops it after a day, in the last release too.
func SignOutOf(now time.Time, name string, signedIn time.Time) Entry {
	return Entry{Kind: SignOut, ID: signOutID(name, signedIn), At: now.Unix(), Expires: now.Unix()}
}

// SignOutOfSession returns the Entry that ends all the sign-ins so far of a person's session at the provider.
func SignOutOfSession(now time.Time, name, session string) Entry {
	return Entry{Kind: SignOut, ID: sessionID(name, session), At: now.Unix(), Expires: now.Unix()}
}

func cohortOf(name string) string {
	return strconv.Itoa(int(crc32.ChecksumIEEE([]byte(name)) % cohorts))
}

func digestOf(name string, signedIn time.Time) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%d %s", signedIn.Unix(), name)))
}

func signOutID(name string, signedIn time.Time) string {
	return fmt.Sprintf("%s.%s.%d", digestOf(name, signedIn), cohortOf(name), signedIn.Unix())
}

func sessionID(name, session string) string {
	return fmt.Sprintf("%.16x.%s", sha256.Sum256(fmt.Appendf(nil, "%q %q", session, name)), cohortOf(name))
}

// summary returns the Entry that ends all that e does, if e is a sign-out. The earliest were stored with no cohort, and have none.
func (e Entry) summary() (_ Entry, ok bool) {
	if e.Kind != SignOut {
		return e, e.Kind == SignOutsUntil
	}
	_, rest, ok := strings.Cut(e.ID, ".")
	cohort, text, _ := strings.Cut(rest, ".")
	signedIn, err := strconv.ParseInt(text, 10, 64)
	if err != nil { // it is of a session
		signedIn = e.At - 1
	}
	return Entry{Kind: SignOutsUntil, ID: cohort, At: min(signedIn, e.At+providerLead)}, ok
}

// summarise is part of making a List, for an Entry that it does not keep as it is.
// A summary expires at the horizon, so that the last release drops it when it needs the room.
func (l *List) summarise(e Entry) {
	if s, ok := e.summary(); ok {
		old, known := l.entries[target{s.Kind, s.ID}]
		if !known {
			l.summaries++
		}
		s.At, s.Expires = max(s.At, old.At), max(l.horizon, 1)
		l.entries[target{s.Kind, s.ID}] = s
	}
}

// summarises reports whether l loses nothing by dropping e.
func (l *List) summarises(e Entry) bool {
	s, ok := e.summary()
	own, known := l.entries[target{s.Kind, s.ID}]
	return !ok || known && own.At >= s.At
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
		l.summarise(e)
	}
	l.signOuts, l.oldestSignOut = MaxSignOuts, all[excess]
}

// crowdsOut reports whether e is a sign-out that is too old to be kept.
func (l *List) crowdsOut(e Entry) bool {
	return e.Kind == SignOut && l.signOuts == MaxSignOuts && byAge(e, l.oldestSignOut) < 0
}

// SignedOut reports whether a Pass is of a sign-in that its person has ended, or that a summary ends.
func (l *List) SignedOut(pass token.Pass) bool {
	if l.signOuts+l.summaries == 0 || pass.Person == nil || pass.Link != nil || pass.Issued.IsZero() {
		return false
	}
	id, signedIn := signOutID(pass.Subject, pass.Issued), pass.Issued.Unix()
	digest, _, _ := strings.Cut(id, ".")
	_, ended := l.entries[target{SignOut, id}]
	_, endedWithNoCohort := l.entries[target{SignOut, digest}]
	if ended || endedWithNoCohort || signedIn <= l.entries[target{SignOutsUntil, cohortOf(pass.Subject)}].At {
		return true
	}
	return pass.Person.Session != "" && signedIn < l.entries[target{SignOut, sessionID(pass.Subject, pass.Person.Session)}].At
}

// revocations returns how many entries count towards MaxEntries.
func (l *List) revocations() int { return l.Len() - l.signOuts - l.summaries }
