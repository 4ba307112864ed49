package archive

import (
	"encoding/json"
	"io"
	"slices"

	"github.com/abema/go-mp4"
)

// note is some of what a clip's last box says of it.
type note struct {
	Start, End     Time
	Holes, Unknown []Hole
	Telemetry      []Reading
}

func noteOf(clip io.ReadSeeker) (n note) {
	boxes, _ := mp4.ExtractBoxWithPayload(clip, nil, mp4.BoxPath{mp4.BoxTypeFree()})
	for _, b := range boxes {
		json.Unmarshal(b.Payload.(*mp4.Free).Data, &n)
	}
	return n
}

// Held returns the times of which a clip has frames.
func Held(clip io.ReadSeeker) []Period {
	n := noteOf(clip)
	empty := slices.DeleteFunc(append(n.Holes, n.Unknown...), func(h Hole) bool { return h.Cause.Damages() })
	return without([]Period{{n.Start, n.End}}, periodsOf(empty)...)
}
