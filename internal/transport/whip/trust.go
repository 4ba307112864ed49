package whip

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Trust decides which Proofs are those of the cluster's relays.
type Trust struct {
	plainHTTP bool              // credentials may leave this machine unencrypted
	given     []session.Address // by the user, so each may be a balancer, and introduces the cluster's key
	ofRelay   bool
	connect   Connect // nil for the system's routes

	mu     sync.Mutex
	keys   map[session.Address]ed25519.PublicKey // by who introduced each
	others []ed25519.PublicKey                   // those of the secrets that the cluster has changed to, or is changing from
	known  map[session.Address]bool              // the given addresses that have proved to be a relay's own

	recalled []ed25519.PublicKey // from an earlier process; they count only until a given relay introduces one
}

// TrustGiven returns the Trust of a client, which learns the cluster's key from the relays that it was given.
func TrustGiven(given []session.Address, plainHTTP bool) *Trust {
	return &Trust{plainHTTP: plainHTTP, given: slices.Clone(given), keys: map[session.Address]ed25519.PublicKey{}, known: map[session.Address]bool{}}
}

// TrustSecret returns the Trust of a relay, which may accept other secrets beside its own.
func TrustSecret(secret token.Secret, plainHTTP bool, others ...token.Secret) *Trust {
	t := TrustGiven(nil, plainHTTP)
	t.ofRelay = true
	t.keys[""] = secret.ProofKey().Public()
	for _, other := range others {
		t.others = append(t.others, other.ProofKey().Public())
	}
	return t
}

var (
	errNoProof = errors.New("what answers there did not prove that it is a relay, so it was sent no token; it may be another server, or a relay that needs upgrading")
	errForeign = errors.New("the relay there has another cluster's secret, so it was sent no token; if the secret has been changed, restart this program")
	errPlain   = errors.New("a token would cross the network unencrypted; use https://, or if the network is safe, give --plain-http (STEADYCAST_PLAIN_HTTP=true)")
	// errGivenPlain is for an address that the user gave, and that only the user can mend.
	errGivenPlain = fmt.Errorf("%w", errPlain)
)

// anybodysKey is that of a lone relay with no secret. It shows that a relay answers, but not which.
var anybodysKey = sync.OnceValue(func() ed25519.PublicKey { return token.Secret("").ProofKey().Public() })

// allows returns nil if credentials may go to an http:// address at all.
func (t *Trust) allows(address session.Address, onMachine bool) error {
	switch {
	case onMachine || t.plainHTTP:
		return nil
	case slices.Contains(t.given, address):
		return errGivenPlain
	}
	return errPlain
}

// accept returns nil if a Proof, whose signature is good, is one to expect at an address.
func (t *Trust) accept(address session.Address, p token.Proof) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	given, own := slices.Contains(t.given, address), p.Direct || p.Relay == string(address)
	if !own && (!given || t.known[address]) {
		return fmt.Errorf("what answers there passes requests on to the relay %.100q, so it was sent no token; name each relay by its --url", p.Relay)
	}
	introduces := given && t.keys[address] == nil
	if !introduces && !t.holds(p.Key) && !t.adopts(p) {
		return errForeign
	}
	if introduces && !p.Key.Equal(anybodysKey()) {
		t.keys[address], t.recalled = p.Key, nil
	}
	if given && own {
		t.known[address] = true
	}
	return nil
}

func (t *Trust) holds(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(t.held(), func(held ed25519.PublicKey) bool { return held.Equal(key) })
}

func (t *Trust) held() []ed25519.PublicKey {
	return slices.AppendSeq(slices.Concat(t.others, t.recalled), maps.Values(t.keys))
}

// Keys returns what a later process may Recall.
func (t *Trust) Keys() []ed25519.PublicKey {
	t.mu.Lock()
	defer t.mu.Unlock()
	keys := t.held()
	slices.SortFunc(keys, slices.Compare)
	return slices.CompactFunc(keys, slices.Equal)
}

// Recall lets a client use the cluster's other relays, though none that it was given is there to introduce the key. It replaces what was recalled before.
func (t *Trust) Recall(keys []ed25519.PublicKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.keys) == 0 {
		t.recalled = slices.DeleteFunc(slices.Clone(keys), func(k ed25519.PublicKey) bool { return len(k) != ed25519.PublicKeySize })
	}
}

// adopts has a client follow a change of the cluster's secret. A relay takes only those that it was given.
func (t *Trust) adopts(p token.Proof) bool {
	const mostChanges = 256
	if t.ofRelay || len(t.others) == mostChanges || !slices.ContainsFunc(t.held(), p.EndorsedBy) {
		return false
	}
	t.others = append(t.others, p.Key)
	return true
}

// introducers returns whom to ask for the cluster's key, if an address cannot be judged without it.
func (t *Trust) introducers(address session.Address) []session.Address {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.keys)+len(t.recalled) > 0 || slices.Contains(t.given, address) {
		return nil
	}
	return t.given
}

// IsLoopback reports whether a host's name or address always means the machine that uses it.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// OnMachine reports whether both ends of a connection are on this machine.
func OnMachine(conn net.Conn) bool {
	remote := endOf(conn.RemoteAddr()).Addr()
	return remote.IsLoopback() || remote.IsValid() && remote == endOf(conn.LocalAddr()).Addr()
}

// endOf spells one end of a connection as both ends would.
func endOf(address net.Addr) netip.AddrPort {
	end, _ := netip.ParseAddrPort(fmt.Sprint(address))
	return netip.AddrPortFrom(end.Addr().Unmap().WithZone(""), end.Port())
}
