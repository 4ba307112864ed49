package feed

import "github.com/steadycast/steadycast/internal/bwe/selector"

// Staying takes back Leaving, for a move that has been given up.
func (f *Feed) Staying() {
	f.leaving = leaving{}
	f.view.Ceilings.Lift(selector.Drain)
}
