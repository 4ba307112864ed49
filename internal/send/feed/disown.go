package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
)

// soundProofs is what the viewer was told of its link at the last few times when the relay was well, the oldest first.
// A relay notices its trouble a second or two late, so only the oldest is sure to be from before.
type soundProofs struct {
	proofs [5]string
	pinned bool
}

// RelayWell says that the relay sees no trouble of its own. It is called twice a second while that is so.
func (f *Feed) RelayWell() {
	s := &f.link.sound
	copy(s.proofs[:], s.proofs[1:])
	s.proofs[len(s.proofs)-1] = f.signals.proof
}

// Disown says whether what has been learnt of the link since then was the relay's own fault. If so, the
// viewer is given the earlier proof to take to its next relay, which need not find the link's room anew.
func (f *Feed) Disown(disown bool) {
	if s := &f.link.sound; s.pinned != disown {
		s.pinned, f.signals.proofChecked = disown, 0
	}
}

// Recall says that what has been learnt of the link since then was the doing of a fault of the relay's, which is over.
// A viewer who has lost a layer by it goes on from the earlier proof. Recall reports whether this one does, and must be advanced.
func (f *Feed) Recall(now units.Instant) bool {
	policy, ours := f.link.policy.(*bwe.Policy)
	if !ours || !policy.Recall(now, []byte(f.link.sound.proofs[0])) {
		return false
	}
	f.plan.decision.Next = now
	return true
}
