package revocation

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// MarkOf returns what stands for a token where a client carries it between relays: digests of its ID and its name, and its date.
// Only a holder of the secret can tell whose it is. Marks in a plea must fit one datagram, so the digests are of 50 bits.
func MarkOf(secret token.Secret, pass token.Pass) string {
	return fmt.Sprintf("%s.%s.%d", target{Token, pass.ID}.mark(secret), target{Name, pass.Subject}.mark(secret), pass.Issued.Unix())
}

func (t target) mark(secret token.Secret) string {
	return secret.Mark("revoked " + string(t.kind) + " " + t.id)[:10]
}

// Marks is a List in which a token can be looked up by its mark.
type Marks struct {
	list  *List
	dates map[string]int64
}

// Marks returns l's, by each of the secrets.
func (l *List) Marks(secrets token.Secrets) *Marks {
	m := &Marks{l, make(map[string]int64, l.Len())}
	for t, e := range l.entries {
		if e.Kind == SignOut || e.Kind == SignOutsUntil { // no mark stands for one
			continue
		}
		for _, secret := range secrets {
			m.dates[t.mark(secret)] = e.At
		}
	}
	return m
}

// AreOf reports whether m, which may be nil, was made from a List.
func (m *Marks) AreOf(l *List) bool { return m != nil && m.list == l }

// Revokes is List.Revokes for what MarkOf returned. m may be nil.
func (m *Marks) Revokes(mark string) bool {
	fields := strings.Split(mark, ".")
	if m == nil || len(fields) != 3 {
		return false
	}
	_, byID := m.dates[fields[0]]
	at, byName := m.dates[fields[1]]
	issued, err := strconv.ParseInt(fields[2], 10, 64)
	return byID || byName && err == nil && issued <= at
}
