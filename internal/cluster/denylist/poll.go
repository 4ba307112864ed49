package denylist

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// View is what a relay knows that bears on confirming a revocation.
type View struct {
	Members  []session.Address `json:"members,omitempty"` // that it has heard
	Named    []session.Address `json:"-"`                 // with those that only its settings name, which may mean something else elsewhere
	KnowsAll bool              `json:"knows_all,omitempty"`
	Sessions int               `json:"sessions,omitempty"` // that the revocation ends there
	// Escaping revokes the name's tokens that are in use there, and are dated after its revocation.
	Escaping []revocation.Entry `json:"escaping,omitempty"`
	Edges    []EdgeReport       `json:"edges,omitempty"`
}

// EdgeReport is the last word of one of an edge's relays. One with no Relay says only that the edge exists.
type EdgeReport struct {
	Edge  string            `json:"edge"`
	Relay session.Address   `json:"relay,omitempty"`
	Peers []session.Address `json:"peers,omitempty"`
	Saved bool              `json:"saved,omitempty"`
}

// Poll gathers the members' answers to a revocation.
type Poll struct {
	relays  []session.Address // the one that asks is first
	answers map[session.Address]Message
	errs    map[session.Address]error // has a key for each that was asked
}

// NewPoll begins with the relay that an operator has told.
func NewPoll(self session.Address) *Poll {
	return &Poll{[]session.Address{self}, map[session.Address]Message{}, map[session.Address]error{}}
}

// Note takes a relay's answer, or why there is none.
func (p *Poll) Note(relay session.Address, answer Message, err error) {
	if p.answers[relay], p.errs[relay] = answer, err; answer.View == nil {
		return
	}
	for _, member := range slices.Concat(answer.View.Named, answer.View.Members) {
		if !slices.Contains(p.relays, member) {
			p.relays = append(p.relays, member)
		}
	}
}

// Reachable returns the relays that have not failed to answer.
func (p *Poll) Reachable() []session.Address {
	return slices.DeleteFunc(slices.Clone(p.relays), func(r session.Address) bool { return p.errs[r] != nil })
}

// Unasked returns the members that some answer has named, and that have yet to be told.
func (p *Poll) Unasked() []session.Address {
	return slices.DeleteFunc(slices.Clone(p.relays), func(r session.Address) bool { _, asked := p.errs[r]; return asked })
}

// views has one for each relay, though --peers may have two names for it.
func (p *Poll) views() map[session.Address]*View {
	views := map[session.Address]*View{}
	for _, relay := range p.relays {
		if answer := p.answers[relay]; answer.View != nil && views[answer.Relay] == nil {
			views[answer.Relay] = answer.View
		}
	}
	return views
}

// InUse adds up the Views' Sessions and Escaping.
func (p *Poll) InUse() (sessions int, escaping []revocation.Entry) {
	for _, v := range p.views() {
		sessions, escaping = sessions+v.Sessions, append(escaping, v.Escaping...)
	}
	return sessions, revocation.Of(escaping...).Entries()
}

// LaggingEdges returns those where a token is valid, and not all of whose relays are known to have saved its revocation.
func (p *Poll) LaggingEdges(where token.Places) (lagging []revocation.Failure) {
	reports := map[string][]EdgeReport{}
	for _, v := range p.views() {
		for _, r := range v.Edges {
			reports[r.Edge] = append(reports[r.Edge], r)
		}
	}
	if where == nil {
		where = slices.Sorted(maps.Keys(reports))
	}
	for _, edge := range where {
		if edge != "" && !allSaved(reports[edge]) {
			lagging = append(lagging, revocation.Failure{Relay: session.Address(revocation.EdgePrefix + edge), Why: "not all of its relays have said that they have saved it"})
		}
	}
	return lagging
}

func allSaved(reports []EdgeReport) bool {
	var relays []session.Address
	saved := map[session.Address]bool{}
	for _, r := range reports {
		if r.Saved {
			saved[r.Relay], relays = true, append(relays, r.Peers...)
		} else if r.Relay != "" {
			relays = append(relays, r.Relay)
		}
	}
	return len(saved) > 0 && !slices.ContainsFunc(relays, func(r session.Address) bool { return !saved[r] })
}

// Receipt judges the answers. beyond is what was not reached outside the members.
func (p *Poll) Receipt(beyond []revocation.Failure) revocation.Receipt {
	r := revocation.Receipt{Saved: []session.Address{}, Unsaved: []revocation.Failure{}, Unreached: []revocation.Failure{}}
	for _, relay := range p.relays {
		switch answer, err := p.answers[relay], p.errs[relay]; {
		case err != nil:
			r.Unreached = append(r.Unreached, revocation.Failure{Relay: relay, Why: err.Error()})
		case answer.Unsaved != "":
			r.Unsaved = append(r.Unsaved, revocation.Failure{Relay: relay, Why: answer.Unsaved})
		case !slices.Contains(r.Saved, answer.Relay):
			r.Saved = append(r.Saved, answer.Relay)
		}
	}
	r.Unreached, r.KnowsAll = append(r.Unreached, beyond...), p.answers[p.relays[0]].View.KnowsAll
	r.Confirmed = r.KnowsAll && len(r.Unsaved)+len(r.Unreached) == 0
	return r
}
