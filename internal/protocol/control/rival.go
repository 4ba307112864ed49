package control

// These are said only once two publishers may have one name.

// Run names one run of a publisher, across all its sessions. A steered
// publisher's is the Timeline of its Ladders. Zero is none.
type Run uint32

// Title says whether a publisher has its camera's name. A relay sends it, in
// answer to Pings, to one that has not or that thinks it has not. The publisher
// repeats it in its Ladders, so that its next relay knows too.
type Title struct {
	// Displaced says that another publisher has the name.
	Displaced bool `json:"displaced,omitempty"`
	// YieldsTo is the run that last displaced it. It outlasts Displaced, so that
	// the two stay in the order first found, whatever their clocks do afterwards.
	YieldsTo Run `json:"yields_to,omitempty"`
}

// Contender is a publisher that is sending to the relay that speaks of it,
// whether or not it has the name. Its times are spans, since clocks disagree.
type Contender struct {
	Run      Run   `json:"run"`
	AgeMs    int64 `json:"age_ms"`              // since it began
	SilentMs int64 `json:"silent_ms,omitempty"` // since its last video
	YieldsTo Run   `json:"yields_to,omitempty"`
	// Name and Rank are its token's. Where a publisher carries them between relays, they count only with a relay's Seal.
	Name string `json:"name,omitempty"`
	Rank uint32 `json:"rank,omitempty"`
	Seal string `json:"seal,omitempty"`
	// Withheld says that it is there, but has long been too late for live viewers.
	Withheld bool `json:"withheld,omitempty"`
	// Nonce goes from a publisher's active relay to its standby, and comes back with that one's Proof of all the rest.
	Nonce string `json:"nonce,omitempty"`
	Proof string `json:"proof,omitempty"`
}

// Publisher is one run of a publisher, with the name ("sub") and the rank in its token.
type Publisher struct {
	Name string `json:"name,omitempty"`
	Run  Run    `json:"run"`
	Rank uint32 `json:"rank,omitempty"`
}

// Publishers says who is sending under a camera's name.
type Publishers struct {
	Holder Publisher   `json:"holder,omitzero"`  // is shown; zero if none is known
	Others []Publisher `json:"others,omitempty"` // are not
	// HolderAgeMs is how long ago the holder began, or zero if that is not said. Only edges need it.
	HolderAgeMs int64 `json:"holder_age_ms,omitempty"`
	// ContestedOnEdge says that the edge which forwards the holder knows of another, which Others may lack.
	ContestedOnEdge bool `json:"contested_on_edge,omitempty"`
}

// Keepsake is what a relay remembers of stock encoders with a publisher's name. The publisher
// does not read it. It keeps the last, and hands it back to relays for a minute once they stop sending it.
type Keepsake struct {
	Kept   []byte `json:"kept"`
	HeldMs int64  `json:"held_ms,omitempty"` // by the publisher
}
