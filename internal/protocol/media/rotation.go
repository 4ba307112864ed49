package media

// Rotation is how many quarter turns clockwise make a picture upright. A phone sends its pixels as its sensor
// took them, and says this beside them (3GPP TS 26.114 §7.4.5).
type Rotation uint8

// Degrees returns 0, 90, 180 or 270.
func (r Rotation) Degrees() int { return 90 * int(r) }

// RotationOf is the inverse of Degrees. It returns false for any other angle.
func RotationOf(degrees int) (Rotation, bool) {
	r := Rotation(degrees / 90 & 3)
	return r, r.Degrees() == degrees
}
