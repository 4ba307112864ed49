package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/presence"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Silence is not "no". A camera is said not to exist, and a list to be complete, only on the word of every member.

// Records returns what this relay knows of who belongs to the cluster.
func (r *Relay) Records(now units.Instant) []presence.Record { return r.cluster.Records(now) }

// MergeRecords takes the Records that a peer or an operator gave, no earlier than asked.
func (r *Relay) MergeRecords(now, asked units.Instant, records []presence.Record) {
	r.cluster.Merge(now, asked, records)
}

// SetJoining says whether the shell has yet to fetch a peer's Records, which may name members that are silent.
func (r *Relay) SetJoining(joining bool) { r.cluster.SetJoining(joining) }

// CaughtUp reports whether the relay has listened to the Bus for long enough to know its peers.
func (r *Relay) CaughtUp() bool { return r.cluster.CaughtUp() }

// Reachable returns the peers that are not known to be silent.
func (r *Relay) Reachable(now units.Instant) []session.Address {
	return slices.DeleteFunc(r.Peers(), func(relay session.Address) bool { return !r.cluster.Current(now, relay) && r.outOfReach(now, relay) })
}

// members returns the other relays that may have a camera. A second name for one of them is left out.
func (r *Relay) members(now units.Instant) []session.Address {
	return slices.DeleteFunc(r.cluster.Members(), func(relay session.Address) bool { return r.answers(now, relay) && r.neighbours[relay].alias })
}

// Retired returns the members that have said goodbye.
func (r *Relay) Retired() []session.Address {
	return slices.DeleteFunc(r.cluster.Members(), func(relay session.Address) bool { return r.cluster.Standing(relay) != presence.Retired })
}

// NoteRefused says that a peer's address refused a connection, no earlier than asked, and reports whether that proves it down.
func (r *Relay) NoteRefused(asked units.Instant, relay session.Address) bool {
	r.cluster.NoteRefused(asked, relay)
	return r.cluster.DownAt(relay) >= asked
}

// downFor is how long a list may rest on a proof that a relay is down.
const downFor = 3 * time.Second

// allSilent reports whether no peer is left from which a camera could be had.
func (r *Relay) allSilent(now units.Instant) bool {
	return !slices.ContainsFunc(r.Peers(), func(relay session.Address) bool { return !r.silent(now, relay) })
}

// silent reports whether a peer is neither heard on the Bus nor answers.
func (r *Relay) silent(now units.Instant, relay session.Address) bool {
	n := r.neighbours[relay]
	return n != nil && n.failed && !r.cluster.Current(now, relay) && r.outOfReach(now, relay)
}

// RefuseMissing returns what to tell a viewer of a camera that is not here, and that the deniers do not have.
func (r *Relay) RefuseMissing(now units.Instant, camera string, deniers []session.Address) *session.Refusal {
	var why string
	switch silent := except(r.members(now), deniers); {
	case len(silent) == 1:
		why = fmt.Sprintf("%s does not answer", silent[0])
	case len(silent) > 1:
		why = fmt.Sprintf("%d relays do not answer", len(silent))
	case !r.cluster.KnowsAllMembers():
		why = "this relay may not know all the others"
	default:
		return &session.Refusal{Reason: session.NoCamera, Detail: fmt.Sprintf("nobody is publishing %q%s; check the name, or start the camera", camera, r.unasked(deniers))}
	}
	return &session.Refusal{Reason: session.NotKnown, Detail: fmt.Sprintf("it is not known whether %q is live, since %s; check the name, or try again", camera, why)}
}

// unasked qualifies a denial that is not the relays' own: it rests on an operator's removal, or on a refused connection.
func (r *Relay) unasked(deniers []session.Address) string {
	removed := except(r.cluster.Former(), deniers)
	down := slices.DeleteFunc(slices.Clone(deniers), func(relay session.Address) bool { return r.cluster.DownAt(relay) == 0 })
	switch n := len(removed) + len(down); {
	case n > 1:
		return fmt.Sprintf(", unless on one of the %d relays that have shut down or that an operator has removed", n)
	case len(down) == 1:
		return fmt.Sprintf(", unless on %s, which has shut down and refuses connections", down[0])
	case len(removed) == 1:
		return fmt.Sprintf(", unless on %s, which an operator has removed", removed[0])
	}
	return ""
}

// Census is what a Catalogue rests on.
type Census struct {
	// Unaccounted are the members whose cameras the Bus may not have told of.
	Unaccounted []session.Address
	// Partial says that there may be members that this relay does not know.
	Partial bool
	// Age is how long ago every other member had told of all its cameras.
	Age time.Duration
	// Removed is how many relays it leaves out on an operator's word.
	Removed int
}

func (r *Relay) census(now units.Instant) Census {
	c := Census{Partial: !r.cluster.KnowsAllMembers() || !r.cluster.CaughtUp(), Removed: len(r.cluster.Former())}
	deaf, doubted := r.deaf(now), append(r.doubted(now), r.untold(now)...)
	for _, relay := range r.members(now) {
		if at := r.cluster.DownAt(relay); at != 0 && now.Sub(at) < downFor {
			c.Age = max(c.Age, now.Sub(at))
		} else if deaf || !r.cluster.Current(now, relay) || slices.Contains(doubted, relay) {
			c.Unaccounted = append(c.Unaccounted, relay)
		} else {
			c.Age = max(c.Age, now.Sub(r.cluster.ListedAt(relay)))
		}
	}
	return c
}

// Plus returns the Census of two siblings' Catalogues together.
func (c Census) Plus(other Census) Census {
	return Census{append(except(c.Unaccounted, other.Unaccounted), other.Unaccounted...), c.Partial || other.Partial, max(c.Age, other.Age), max(c.Removed, other.Removed)}
}

// Answered returns the Census once some relays have listed their cameras, when asked so long ago.
func (c Census) Answered(relays []session.Address, ago time.Duration) Census {
	if len(relays) == 0 {
		return c
	}
	return Census{except(c.Unaccounted, relays), c.Partial, max(c.Age, ago), c.Removed}
}

// Complete reports whether the Catalogue lacks no camera that has been live for Age.
func (c Census) Complete() bool { return len(c.Unaccounted) == 0 && !c.Partial }

// except returns the relays that are not among others, and leaves both as they are.
func except(relays, others []session.Address) []session.Address {
	return slices.DeleteFunc(slices.Clone(relays), func(relay session.Address) bool { return slices.Contains(others, relay) })
}
