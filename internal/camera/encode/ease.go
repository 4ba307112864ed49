package encode

// libvpx makes the frame after a keyframe at the quantiser of the one before it. On a layer that is short of bits the keyframe
// is far coarser, so that one frame restores all the detail, and takes up to 400 ms of the bitrate. A link that just carries the layer freezes.
//
// So the keyframe and the next frames are stamped close together, which gives them few bits, and the detail comes back over
// about a second. libvpx heeds that only while its buffer is low, since it otherwise keeps to its mean quantiser. So such a layer
// has a small buffer, and does not refill it by smaller frames. See journal/decisions/cameras/the-frame-after-a-keyframe.md.

// easedShares are of the usual bits, from a keyframe on.
var easedShares = [...]float64{0.05, 0.3, 0.7}

// The frames that follow get back what those went without, or a picture full of detail would stay coarse for a second more.
const repaidShare, repaidFor = 1.15, 13

// eases reports whether a layer of VP8 is short of bits. One with few frames a second would be coarse for too long.
func (t tuning) eases() bool {
	const leastRate = 9
	return t.vp8Finest() > leastFinest && t.fps >= leastRate
}

// easing returns the share of its bits that a frame gets for coming so soon after a keyframe.
func (e *encoder) easing(sinceKeyframe int) float64 {
	switch {
	case sinceKeyframe >= len(easedShares)+repaidFor, e.options != nil, !Trims(e.codec), !e.tuning(e.Bitrate).eases():
		return 1
	case sinceKeyframe >= len(easedShares):
		return repaidShare
	}
	return easedShares[sinceKeyframe]
}
