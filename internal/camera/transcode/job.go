// Package transcode makes a gateway's layers of a pilot's units, at that gateway or at another.
//
// A [Transcoder] decodes a [Job] and encodes its layers. [Local] does so with ffmpeg, and package link has a Local do so on another machine.
// A [Crew] stays with the pilot. It chooses the transcoder, replaces that without a gap, and gives each frame its own unit's date.
// journal/decisions/gateway/sharing-transcoding.md has the design.
package transcode

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Transcoder decodes a camera's units from the last keyframe, and encodes the layers that are wanted.
type Transcoder interface {
	// Run returns once ctx has ended, or it cannot go on. It then makes no more reports.
	Run(ctx context.Context, job *Job) error
}

// ErrNoRoom says that a transcoder has cores for none of the layers that are wanted.
var ErrNoRoom = errors.New("there are no cores for it")

// Settings are what stays the same for all of a camera's jobs.
type Settings struct {
	Camera string
	Source source.Source
	Ladder encode.Ladder
	High   bool // see encode.Settings
	// LeastThreads decode it, however small its pictures are.
	LeastThreads int
	Deadline     age.Deadline
	Log          *slog.Logger
}

// Job is one camera's work for one transcoder.
type Job struct {
	Settings
	Units *source.Replay
	// Size is that of the last transcoder's pictures, if there was one. Encoders can then start while the decoder catches up.
	Size    Size
	Reports Reports
	// Keyframes counts the requests for one on a layer. Each rise asks for another.
	Keyframes func(layer int) uint32

	orders  atomic.Pointer[Orders]
	changed chan struct{}
}

// Size is a decoded picture's, as the top layer's encoder takes it.
type Size struct{ Width, Height int }

// Orders are what may change with any unit.
type Orders struct {
	Wanted media.LayerSet
	// Standby has it decode though no layer is wanted, so that it can take over at once.
	Standby bool
	Codec   client.Codec
	// Passed is the source's bitrate while its own video may be the top layer, and otherwise 0.
	Passed units.Bitrate
	Shape  decode.Shape
	// Reordered is by how many pictures B-frames delay the stream, and Gradual says that its last keyframe only began a refresh.
	Reordered int
	Gradual   bool
}

// Direct gives the job new orders. The first call comes before it is run.
func (j *Job) Direct(o Orders) {
	if j.orders.Swap(&o) == nil {
		j.changed = make(chan struct{}, 1)
	}
	select {
	case j.changed <- struct{}{}:
	default:
	}
}

// Orders returns the last.
func (j *Job) Orders() Orders { return *j.orders.Load() }

// Reports takes a transcoder's results, from several goroutines. No method may wait.
type Reports interface {
	Status(Status)
	// Picture is given each one that is decoded, before any frame that is made of it.
	Picture(Picture)
	Frame(Frame)
}

// Status is reported at the start, and at each change.
type Status struct {
	// Granted are the wanted layers for which the transcoder has cores.
	Granted media.LayerSet
	// Leaving says that its gateway drains. It goes on until it has been replaced.
	Leaving bool
}

// Picture is what became of a unit. Of its source.Picture, the crew fills in the connection, the date and the telemetry.
type Picture struct {
	source.Picture
	Unit source.Unit // zero if it is not known
	// Dated says that its unit has a date, which is later than the last picture's. Live says that frames may be made of it.
	Dated, Live bool
	Size        Size
	// Strained says that the decoder has no time to spare, and Behind by how much that has made pictures too late.
	Strained bool
	Behind   time.Duration
	// Unmade counts the frames that were wanted and not made, since the last picture.
	Unmade int
}

// Frame is one of a layer. It has no date, since only the pilot's gateway gives those.
type Frame struct {
	Nth      int // its unit's number
	Layer    int
	Codec    client.Codec
	Keyframe bool
	Data     []byte // empty if the unit itself is passed through
}
