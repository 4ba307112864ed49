// Package archive is a camera's whole recording as it is stored, in a directory or in S3: the pieces' format,
// what they say is recorded and missing, and clips of them. docs/reference/recording-format.md describes the layout.
package archive

import (
	"fmt"
	"path"
	"strings"
	"time"
)

// Version is that of the layout, and names its folder. Whatever is written under one stays readable.
const Version = "v1"

const (
	// MaxPieceBytes and MaxPieceLength bound a piece, so that a reader knows what to hold and how far back to look.
	MaxPieceBytes  = 96 << 20
	MaxPieceLength = 2 * time.Minute
	// MaxFlaws is how many fit in a file's name.
	MaxFlaws = 5
	// MaxOverlap is how far a piece may begin before the last one of its take has ended.
	MaxOverlap = 250 * time.Millisecond
)

// Cause says why video is missing.
type Cause string

// The causes.
const (
	None    Cause = "none"
	Restart Cause = "restart"
	Source  Cause = "source"
	Skipped Cause = "skipped"
	Loss    Cause = "loss"
	Doubt   Cause = "doubt"
	Disk    Cause = "disk"
	Clock   Cause = "clock"
)

var causes = map[Cause]string{
	Restart: "the agent was stopped, or had no keyframe from the source",
	Source:  "the agent got no pictures from the source",
	Skipped: "the video that reached the agent has no frame of this time that can be shown",
	Loss:    "some of the source's video was lost on its way, so pictures are missing or may be damaged",
	Doubt:   "a gap in the source's timestamps or numbers could have held a picture that these are built on, so they may be garbled; no loss is proved",
	Disk:    "the agent's disk was full, or too slow",
	Clock:   "the clock was set forward; no picture is known to be missing",
}

// Damages reports whether a hole with this cause has frames, which may be garbled.
func (c Cause) Damages() bool { return c == Loss || c == Doubt }

// Format is what must stay the same throughout a file.
type Format struct {
	Codec  string `json:"codec"`           // by ffmpeg's name
	Width  int    `json:"width,omitempty"` // zero if not known
	Height int    `json:"height,omitempty"`
	// Basis is what the times are of: capture, arrival or recorded, as for a live picture.
	Basis string `json:"basis"`
	// Reencoded says that this is the agent's top layer, and not the source's own video.
	Reencoded bool `json:"reencoded"`
}

// Flaw is a hole within a piece, timed from its start.
type Flaw struct {
	Cause    Cause
	From, To time.Duration
}

// Piece describes one MP4 file. All up to its StreamKey is in its name, so a listing opens no file.
type Piece struct {
	Format
	Start  time.Time // of its first frame
	Length time.Duration
	// Late is the longest after its stated time that a frame reached the agent.
	Late time.Duration
	// Recorder is random, for each run of an agent. Number counts the pieces of its directory.
	Recorder string
	Number   int
	// Take is the number of the piece since which the source and the clock have run on unbroken.
	Take int
	// Gap is the time since the last piece ended, and Cause is None unless that is a hole.
	Gap   time.Duration
	Cause Cause
	// Keyless says that it can be decoded only after the piece before.
	Keyless   bool
	Flaws     []Flaw
	Arrivals  Arrivals
	StreamKey StreamKey

	Size int64
	// Unchecked says that it may have damage which its Flaws lack.
	Unchecked bool
	open      bool          // it is in the file that is being written
	within    *Piece        // the one whose file it is the start of, if it has none of its own
	fork      int           // which of several agents made it, if copies of one directory gave them the same take
	stays     time.Duration // for so long after its end is its last frame taken to show
}

// End returns when its last frame ends.
func (p Piece) End() time.Time { return p.Start.Add(p.Length) }

// begins is before Start where frames that follow its keyframe are shown before that.
func (p Piece) begins() time.Time {
	if p.Cause == None {
		return p.Start.Add(-p.Gap)
	}
	if p.Cause == Source {
		return p.provedGap().To.Time
	}
	return p.Start
}

// covers returns the time for which it is listed.
func (p Piece) covers() Period { return period(p.begins(), p.End().Add(p.stays)) }

func (p Piece) take() string {
	if p.fork > 0 {
		return fmt.Sprintf("%s-%d.%d", p.Recorder, p.Take, p.fork+1)
	}
	return fmt.Sprintf("%s-%d", p.Recorder, p.Take)
}

func (p Piece) follows(last Piece) bool {
	return p.Recorder == last.Recorder && p.Take == last.Take && p.fork == last.fork && p.isNext(last)
}

// isNext is false of a piece that is only the start of the one before, as a backup may have.
func (p Piece) isNext(last Piece) bool {
	return p.Number == last.Number+1 && p.Start.Add(-p.Gap).Sub(last.End()) <= time.Millisecond
}

// SameAs reports whether both describe one piece, perhaps at different moments of its writing.
func (p Piece) SameAs(other Piece) bool {
	return p.Recorder == other.Recorder && p.Number == other.Number
}

func byStart(a, b Piece) int { return a.Start.Compare(b.Start) }

const (
	// FileTime is the layout of a time in a file's name.
	FileTime   = "20060102T150405.000Z"
	folderTime = "2006-01-02/15/"
)

// keyAt returns what sorts just before the keys of pieces that start at t.
func keyAt(t time.Time) string { return t.UTC().Format(folderTime + FileTime) }

// Key returns its path within its camera's folder. Keys sort by time.
func (p Piece) Key() string { return p.Start.UTC().Format(folderTime) + p.stem() + ".mp4" }

// fields returns all of its name that comes before its Arrivals.
func (p Piece) fields() string {
	origin, entry := "original", "key"
	if p.Reencoded {
		origin = "reencoded"
	}
	if p.Keyless {
		entry = "keyless"
	}
	key := fmt.Appendf(nil, "%s_%dms_%s-%dx%d-%s-%s_%s-%d_%s-%d-%d_%s-%d", p.Start.UTC().Format(FileTime), p.Length.Milliseconds(),
		p.Codec, p.Width, p.Height, origin, entry, p.Basis, p.Late.Milliseconds(), p.Recorder, p.Take, p.Number, p.Cause, p.Gap.Milliseconds())
	for _, f := range p.Flaws {
		key = fmt.Appendf(key, "_%s-%d-%d", f.Cause, f.From.Milliseconds(), f.To.Milliseconds())
	}
	return string(key)
}

var separators = strings.NewReplacer("_", " ", "-", " ", ".mp4", "")

// ParseKey is the inverse of Key. It returns false for any other file.
func ParseKey(key string) (p Piece, ok bool) {
	const ms = time.Millisecond
	fields := strings.NewReader(separators.Replace(path.Base(key)))
	var start, origin, entry string
	fmt.Fscanf(fields, "%s %dms %s %dx%d %s %s %s %d %s %d %d %s %d", &start, &p.Length,
		&p.Codec, &p.Width, &p.Height, &origin, &entry, &p.Basis, &p.Late, &p.Recorder, &p.Take, &p.Number, &p.Cause, &p.Gap)
	p.Start, _ = time.Parse(FileTime, start)
	p.Length, p.Late, p.Gap, p.Reencoded, p.Keyless = p.Length*ms, p.Late*ms, p.Gap*ms, origin == "reencoded", entry == "keyless"
	for {
		var f Flaw
		if _, err := fmt.Fscan(fields, &f.Cause, &f.From, &f.To); err != nil {
			p.readStreamKey()
			p.readArrivals()
			return p, p.Key() == key
		}
		p.Flaws = append(p.Flaws, Flaw{f.Cause, f.From * ms, f.To * ms})
	}
}
