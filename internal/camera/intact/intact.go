// Package intact tells from a picture's own bits whether it has lost a part.
//
// Entropy codes have no slack. Read to its end, a slice stops just where its bytes do, and a picture's slices hold just its blocks.
// After a loss that is so only by chance. Decoders do not check it, since they are made to show what they can.
package intact

import (
	"errors"

	"github.com/steadycast/steadycast/internal/camera/intact/hevc"
	"github.com/steadycast/steadycast/internal/camera/intact/mjpeg"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
	"github.com/steadycast/steadycast/internal/protocol/codec/entropy"
)

// Verdict is what a picture's bits show.
type Verdict string

const (
	Whole   Verdict = "whole"
	Broken  Verdict = "broken"
	Unknown Verdict = "unknown" // there is no picture, its parameter sets have not come, it uses a tool that is not read, or its encoder is careless
)

// Checker follows one stream, whose parameter sets it keeps. Its zero value is ready.
type Checker struct {
	avc   avc.Reader
	hevc  hevc.Reader
	jpeg  mjpeg.Reader
	habit int // by how many its untidy pictures have lately outnumbered its broken ones
	read  bool
}

// Read reports whether there was a last picture, and it could be read to its end or to a fault.
func (c *Checker) Read() bool { return c.read }

// H264 takes the NAL units of the next access unit, without start codes or lengths.
func (c *Checker) H264(units [][]byte) Verdict { return c.verdict(c.avc.Read(units)) }

// Tainted reports whether ffmpeg may decode the last picture of H.264 wrongly, even if it is a whole keyframe, because an earlier one was broken.
func (c *Checker) Tainted() bool { return c.avc.Tainted() }

// H265 is H264 for that codec.
func (c *Checker) H265(units [][]byte) Verdict { return c.verdict(c.hevc.Read(units)) }

// JPEG takes the next picture.
func (c *Checker) JPEG(picture []byte) Verdict { return c.verdict(c.jpeg.Read(picture)) }

// verdict forgives an untidy end once it has proved to be the encoder's habit. Losses leave one rarely, among many that are broken.
func (c *Checker) verdict(err error) Verdict {
	const strongest = 16
	c.read = !errors.Is(err, errors.ErrUnsupported)
	switch {
	case err == nil:
		return Whole
	case errors.Is(err, entropy.ErrBroken):
		c.habit = max(c.habit-1, -1)
		return Broken
	case errors.Is(err, entropy.ErrUntidy):
		if c.habit = min(c.habit+1, strongest); c.habit < 2 {
			return Broken
		}
	}
	return Unknown
}
