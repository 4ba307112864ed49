// Package revocation has the list of tokens, names and stream keys that an operator has revoked, as it is sent and stored.
//
// The list only grows, and merging is commutative and idempotent. So relays need no leader to agree on it,
// and an old copy can never undo a newer one.
package revocation

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Kind is what an Entry names.
type Kind string

// The kinds.
const (
	Token     Kind = "token"      // by its ID
	Name      Kind = "name"       // every token that had been made for it
	StreamKey Kind = "stream_key" // by its ID
)

const (
	// MaxEntries is the size past which operators can add no more. Merging is not held to it, since that must lose nothing.
	MaxEntries = 10_000
	// MaxJSON bounds a list on the wire. That is four full ones, with every byte of every ID escaped.
	MaxJSON = 64 << 20
	// clockSlack is how long an entry is kept after what it names has expired.
	clockSlack = 24 * time.Hour
)

// Entry is one revocation. Its times are in seconds since 1970, as a token's are.
type Entry struct {
	Kind    Kind   `json:"kind"`
	ID      string `json:"id"`
	At      int64  `json:"at"`
	Expires int64  `json:"expires,omitempty"` // that of what it names; zero if that is not known
}

// Validate returns an error for an Entry that could revoke nothing.
func (e Entry) Validate() error {
	switch {
	case e.Kind != Token && e.Kind != Name && e.Kind != StreamKey:
		return fmt.Errorf("%.20q cannot be revoked; the kind is %s, %s or %s", e.Kind, Token, Name, StreamKey)
	case e.ID == "" || len(e.ID) > token.MaxID || !utf8.ValidString(e.ID):
		return fmt.Errorf("a name or ID has 1 to %d bytes of UTF-8, and this has %d bytes", token.MaxID, len(e.ID))
	case e.At < 0 || e.Expires < 0:
		return errors.New("at and expires are in seconds since 1970")
	}
	return nil
}

// Misses reports whether e revokes a token's name, but is dated before the token.
func (e Entry) Misses(pass token.Pass) bool {
	return e.Kind == Name && pass.ID != "" && pass.Subject == e.ID && pass.Issued.Unix() > e.At
}

// Of returns the Entry that revokes one of a name's tokens along with it. It has the same date.
func (e Entry) Of(pass token.Pass) Entry {
	return Entry{Kind: Token, ID: pass.ID, At: e.At, Expires: pass.Expires.Unix()}
}

// Includes reports whether other is of the same thing as e, or may have been made by its Of.
func (e Entry) Includes(other Entry) bool {
	return other.Kind == e.Kind && other.ID == e.ID || e.Kind == Name && other.Kind == Token && other.At == e.At
}

// widerAt returns the date that revokes more, of two for one thing. A name's ends the tokens that were made before it,
// and a stream key's sets aside the video that came after.
func (e Entry) widerAt(other Entry) int64 {
	if e.Kind == StreamKey {
		return min(e.At, other.At)
	}
	return max(e.At, other.At)
}

type target struct {
	kind Kind
	id   string
}

// List is a set of entries, which never changes once it is made.
type List struct {
	entries    map[target]Entry
	streamKeys map[string]string // their IDs, by the same in lower case
	horizon    int64             // entries that expired before this have been dropped
	encoded    []byte
	digest     string

	signOuts      int   // of the entries
	summaries     int   // likewise
	oldestSignOut Entry // once there are MaxSignOuts
}

type encoding struct {
	Horizon int64   `json:"horizon,omitempty"`
	Entries []Entry `json:"entries"`
}

// Of returns the List of some entries.
func Of(entries ...Entry) *List { return build(0, entries) }

func build(horizon int64, entries []Entry) *List {
	l := &List{entries: make(map[target]Entry, len(entries)), streamKeys: map[string]string{}, horizon: horizon}
	for _, e := range entries {
		if e.Expires != 0 && e.Expires < horizon || e.Kind == SignOutsUntil {
			l.summarise(e)
			continue
		}
		if old, ok := l.entries[target{e.Kind, e.ID}]; ok {
			if e.At = e.widerAt(old); e.Expires != 0 && (old.Expires == 0 || old.Expires > e.Expires) {
				e.Expires = old.Expires
			}
		} else if e.Kind == SignOut {
			l.signOuts++
		}
		l.entries[target{e.Kind, e.ID}] = e
		if e.Kind == StreamKey {
			l.streamKeys[strings.ToLower(e.ID)] = e.ID
		}
	}
	l.dropOldSignOuts()
	l.encoded, _ = json.Marshal(encoding{horizon, l.Entries()}) // strings and numbers cannot fail
	l.digest = fmt.Sprintf("%.16x", sha256.Sum256(l.encoded))
	return l
}

// Entries returns them all, oldest first.
func (l *List) Entries() []Entry {
	all := slices.AppendSeq(make([]Entry, 0, l.Len()), maps.Values(l.entries))
	slices.SortFunc(all, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID))
	})
	return all
}

// Len returns the number of entries.
func (l *List) Len() int { return len(l.entries) }

// Digest is the same for two lists only if they are.
func (l *List) Digest() string { return l.digest }

// Covers reports whether merging other would add nothing.
func (l *List) Covers(other *List) bool {
	if other.digest == l.digest {
		return true
	}
	for t, e := range other.entries {
		own, ok := l.entries[t]
		dropped, outlasts := e.Expires != 0 && e.Expires < l.horizon, own.Expires == 0 || e.Expires != 0 && own.Expires >= e.Expires
		dropped = (dropped || l.crowdsOut(e)) && l.summarises(e)
		if !dropped && !(ok && own.At == own.widerAt(e) && outlasts) {
			return false
		}
	}
	return l.horizon >= other.horizon
}

// Find returns the entry for an ID of a kind.
func (l *List) Find(kind Kind, id string) (Entry, bool) {
	e, ok := l.entries[target{kind, id}]
	if !ok && kind == StreamKey {
		e, ok = l.entries[target{kind, l.streamKeys[strings.ToLower(id)]}]
	}
	return e, ok
}

// Merge returns a List that revokes whatever l or other does. other may be nil.
func (l *List) Merge(other *List) *List {
	if other == nil || l.Covers(other) {
		return l
	}
	return build(max(l.horizon, other.horizon), slices.AppendSeq(slices.Collect(maps.Values(l.entries)), maps.Values(other.entries)))
}

// ErrFull is returned by Add.
var ErrFull = fmt.Errorf("%d revocations are in force, which is the limit; withdraw the signing key instead, or wait for revoked tokens to expire", MaxEntries)

// Add returns l with one more entry. Only when it is full does it drop those that have expired,
// so that a relay whose clock jumps forgets nothing by itself.
func (l *List) Add(now time.Time, e Entry) (*List, error) {
	next := l.Merge(Of(e))
	if next.revocations() > max(MaxEntries, l.revocations()) {
		if next = build(max(l.horizon, now.Add(-clockSlack).Unix()), next.Entries()); next.revocations() > MaxEntries {
			return nil, ErrFull
		}
	}
	return next, nil
}

// Unexpired returns the List of the entries that may still revoke something, by any clock that is near now.
func (l *List) Unexpired(now time.Time) *List {
	return l.Only(func(e Entry) bool { return e.Expires == 0 || e.Expires >= now.Add(-clockSlack).Unix() })
}

// Only returns the List of the entries that keep accepts.
func (l *List) Only(keep func(Entry) bool) *List {
	var kept []Entry
	for _, e := range l.entries {
		if keep(e) {
			kept = append(kept, e)
		}
	}
	return build(l.horizon, kept)
}

// Revokes reports whether a token is revoked, by its ID or its name. One that does not say when it was made counts as old.
// A link is revoked with its maker.
func (l *List) Revokes(pass token.Pass) bool {
	if pass.Link != nil && l.Revokes(pass.Link.Maker) {
		return true
	}
	_, byID := l.entries[target{Token, pass.ID}]
	name, byName := l.entries[target{Name, pass.Subject}]
	return pass.ID != "" && (byID || byName && pass.Issued.Unix() <= name.At) // relays' credentials have no ID
}

// RevokesStreamKey reports whether the key with an ID is revoked, in whatever case its camera was typed.
func (l *List) RevokesStreamKey(id string) bool {
	_, revoked := l.Find(StreamKey, id)
	return revoked
}

// MarshalJSON implements json.Marshaler.
func (l *List) MarshalJSON() ([]byte, error) { return l.encoded, nil }

// UnmarshalJSON implements json.Unmarshaler. It keeps entries of kinds that it does not know.
func (l *List) UnmarshalJSON(text []byte) error {
	var e encoding
	if err := json.Unmarshal(text, &e); err != nil {
		return err
	}
	*l = *build(e.Horizon, e.Entries)
	return nil
}
