package ingest

import (
	"bytes"
	"slices"

	"github.com/steadycast/steadycast/internal/camera/intact"
)

// end takes the end of the link. A last picture with no mark may be whole, or cut off by the hang-up, and only its bits say which.
func (d *demuxer) end() {
	if d.open && !d.spoiled && d.provesWhole(d.unit.Data) {
		d.flush(false)
	}
	d.assembler.end()
}

// provesWhole reports whether a picture's slices can be read to their ends, and cover it.
func (t *track) provesWhole(picture []byte) bool {
	var units [][]byte
	for unit := range bytes.SplitSeq(append(slices.Concat(t.sets...), picture...), []byte(startCode)) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	var checker intact.Checker
	return t.codec == H264 && checker.H264(units) == intact.Whole || t.codec == H265 && checker.H265(units) == intact.Whole
}
