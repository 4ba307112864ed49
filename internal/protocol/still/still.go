// Package still is what is said of a sharp still: one frame, at the best quality that its camera or relay has kept.
//
// A relay asks the publisher in a control message. The picture itself travels by HTTP, beside the video.
// docs/guides/stills.md is for users, and docs/reference/protocol.md for other publishers.
package still

import (
	"encoding/json"
	"errors"
	"regexp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// Path, and a camera's name, is where a still is fetched, and where a publisher sends one.
	Path = "/api/still/"
	// Header holds a Description, as JSON.
	Header = "Steadycast-Still"

	// Kept is how long a frame can be asked for.
	Kept = time.Minute
	// MaxSize is the most bytes in a still.
	MaxSize = 16 << 20
	// LeastPart is the fewest bytes in an upload that leaves some for the next.
	LeastPart = 60_000
	// AtOnce is the most that one camera makes and sends together.
	AtOnce = 4
	// Longest is how long one may take in all.
	Longest = 3 * time.Minute
)

// Frame names one, on any layer or relay.
type Frame struct {
	Run       uint32          `json:"run"`
	Timestamp media.Timestamp `json:"timestamp"`
}

// Request asks for a still.
type Request struct {
	Frame // with a Run of zero, the newest
	// Best asks for the highest quality, however long that takes. Otherwise it is fitted to the
	// camera's uplink and to Rate, which is what the rest of the way can take, or zero if that is ample.
	Best bool          `json:"best,omitempty"`
	Rate units.Bitrate `json:"rate,omitempty"`
	// Preview asks the camera's relay for the next keyframe of the lowest layer, which is a few kB and costs the camera no still.
	Preview bool `json:"preview,omitempty"`
	// From is how many bytes the asker has of the still with that SHA256. Any other still is sent whole.
	From   int    `json:"from,omitempty"`
	SHA256 string `json:"sha256,omitempty"`
}

// Start returns where the answer's bytes begin, if that is its still.
func (r Request) Start(d Description) int {
	if r.SHA256 == d.SHA256 && r.From > 0 && r.From < d.Size {
		return r.From
	}
	return 0
}

// Ask is a control.KindStill from a relay. It is repeated until the upload begins, and is given up when that stops.
type Ask struct {
	Ticket string `json:"ticket"` // a secret, which the upload must show
	// Parts says that the upload may end early, after LeastPart or more. The relay then asks for the rest.
	Parts bool `json:"parts,omitempty"`
	Request
}

// Refusal is a control.KindStill from a publisher. It is repeated for each Ask.
type Refusal struct {
	Ticket string `json:"ticket"`
	Reason Reason `json:"reason"`
}

// Reason is why there is no still.
type Reason string

// The reasons.
const (
	Making   Reason = "making"   // not yet
	Busy     Reason = "busy"     // it has AtOnce in hand
	Declined Reason = "declined" // it makes none
	Gone     Reason = "gone"     // that frame is not kept
	Failed   Reason = "failed"   // it could not be decoded, or not proved to be that frame

	TooLarge Reason = "too_large" // its upload was answered with 413
)

// Source is what a still was made of.
type Source string

// The sources, from the best.
const (
	Original Source = "source"   // the camera's own video
	Layer    Source = "layer"    // the best layer that the publisher encoded
	Keyframe Source = "keyframe" // one that the relay kept
)

// Description is what comes with a still.
type Description struct {
	Frame
	// Exact says that it is the frame that was asked for. Otherwise it is OffsetMs later.
	Exact    bool  `json:"exact"`
	OffsetMs int64 `json:"offset_ms"`
	// AgeMs is how old the frame was when the camera's relay began to answer, by that relay's clock. A publisher leaves it out.
	AgeMs int64 `json:"age_ms,omitempty"`
	// Time is that of its Basis, by the clock of whoever kept it.
	Time  time.Time   `json:"time"`
	Basis media.Basis `json:"basis"`
	// Estimated says that Time is not proved to be its capture. String sets it.
	Estimated bool `json:"estimated"`
	// FilmedBy is a time by which the frame had reached whoever kept it.
	FilmedBy  time.Time  `json:"filmed_by,omitzero"`
	Source    Source     `json:"of"`
	Telemetry *Telemetry `json:"telemetry,omitempty"`

	Type   string `json:"type"`
	Width  int    `json:"width"`
	Height int    `json:"height"`
	// Rotation is by how many degrees clockwise those pixels must be turned to be upright.
	Rotation int    `json:"rotation,omitempty"`
	Size     int    `json:"size"`
	SHA256   string `json:"sha256"`
}

// The types of a still.
const (
	JPEG = "image/jpeg"
	WebP = "image/webp"
	H264 = "video/h264"
)

var extensions = map[string]string{JPEG: ".jpg", WebP: ".webp", H264: ".h264"}

// Extension returns what its file's name ends in.
func (d Description) Extension() string { return extensions[d.Type] }

func (d Description) String() string {
	d.Time = d.Time.UTC().Truncate(time.Millisecond)
	d.FilmedBy = d.FilmedBy.UTC().Add(time.Millisecond - 1).Truncate(time.Millisecond)
	d.Estimated = d.Basis != media.FromCapture
	text, _ := json.Marshal(d) // only a year past 9999 fails, and is then not parsed
	return inASCII(string(text))
}

// IsDigest reports whether a text may be a SHA256.
var IsDigest = regexp.MustCompile(`^[0-9a-f]{64}$`).MatchString

// Parse reads a Header. A relay serves a still as the Type that it names, so that can only be a picture's.
func Parse(header string) (d Description, err error) {
	if json.Unmarshal([]byte(header), &d) != nil || d.Extension() == "" || d.Size <= 0 || d.Size > MaxSize || !IsDigest(d.SHA256) ||
		d.Source != Original && d.Source != Layer && d.Source != Keyframe {
		return d, errors.New("the header " + Header + " describes no still")
	}
	return d, nil
}
