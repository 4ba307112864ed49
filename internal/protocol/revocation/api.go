package revocation

import "github.com/steadycast/steadycast/internal/protocol/session"

// Path is where a relay takes an Entry by POST, and gives a Listing.
const Path = "/api/revocations"

// CheckPath is where a relay gives a new Receipt for an Entry that it has.
const CheckPath = Path + "/check"

// Receipt answers an operator's revocation, which is in force on the relay that was asked whatever else it says.
type Receipt struct {
	Entry Entry `json:"entry"`
	// Confirmed says that every relay of the cluster has it on disk, and every edge where it matters.
	Confirmed bool              `json:"confirmed"`
	Saved     []session.Address `json:"saved"`
	Unsaved   []Failure         `json:"unsaved"`   // these enforce it, but only from memory
	Unreached []Failure         `json:"unreached"` // these learn of it later
	// KnowsAll is false if the relay that was asked has yet to learn who belongs to its cluster.
	KnowsAll bool `json:"knows_all"`
	// Sessions is how many it ends, on the relays that answered. Those at edges and gateways are not counted.
	Sessions int `json:"sessions"`
}

// EdgePrefix begins the Relay of a Failure that stands for a whole edge.
const EdgePrefix = "edge:"

// Failure is a relay that has not saved a revocation.
type Failure struct {
	Relay session.Address `json:"relay"`
	Why   string          `json:"why"`
}

// Listing is as much of a relay's List as a token may see.
type Listing struct {
	Digest  string            `json:"digest"`            // of the whole
	Revoked *List             `json:"revoked,omitempty"` // left out if the request's have= is that digest
	Relays  []session.Address `json:"relays"`            // who else can be asked
	// Partial says that the relay is out of touch with some member, which may know of more.
	Partial bool `json:"partial,omitempty"`
}
