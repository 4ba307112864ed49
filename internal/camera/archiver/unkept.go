package archiver

import (
	"errors"
	"time"
)

var errUnkept = errors.New("they were malformed, or had no keyframe with a header that could be read")

// keyframePatience is how long a source that was joined between keyframes may take to send one. Until then, what it sends is no loss.
const keyframePatience = 15 * time.Second

// unkept counts the units that came and are in no piece.
type unkept struct {
	lost    int
	leading int           // before a keyframe that may yet come
	since   time.Duration // when the first of those arrived
	failing bool          // since the last that was kept, one should have been
	begun   bool          // any has been kept
}

func (k *unkept) add(u unit, faulty bool) {
	if k.leading++; k.leading == 1 {
		k.since = u.arrived
	}
	if k.failing = k.failing || faulty || u.arrived-k.since > keyframePatience; k.failing {
		k.lost, k.leading = k.lost+k.leading, 0
	}
}

// resume says that a unit has been kept.
func (k *unkept) resume() { *k = unkept{lost: k.lost, begun: true} }

// count returns how many are lost. At the end of a run that has kept nothing, all are.
func (k *unkept) count(ended bool) int {
	if ended && !k.begun {
		return k.lost + k.leading
	}
	return k.lost
}
