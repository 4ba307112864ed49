package encode

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Layer is the largest picture of one layer, and its rates.
type Layer struct {
	Lines   int // the short side of a 16:9 box, which is turned for an upright picture
	FPS     int // about, for a picture that fills the box. Zero stands for mostFPS
	Bitrate units.Bitrate
}

// Ladder is the layers from Base upward. An empty one means the default.
type Ladder []Layer

// The named ladders have the same bitrates and top layer. journal/decisions/cameras/sharp-layers.md compares them.
var (
	// detail spends the lower layers' bits on pixels, which is what shows a crack.
	detail = Ladder{{360, 15, 300 * units.Kbps}, {720, 15, 1200 * units.Kbps}, {720, mostFPS, 3500 * units.Kbps}}
	// motion keeps every frame on every layer.
	motion = Ladder{{270, mostFPS, 300 * units.Kbps}, {540, mostFPS, 1200 * units.Kbps}, {720, mostFPS, 3500 * units.Kbps}}

	namedLadders  = map[string]Ladder{"detail": detail, "motion": motion}
	defaultLadder = detail
)

const (
	leastLines, mostLines = 72, 2160
	// With fewer frames a second, one that is left out would be a freeze.
	leastFPS, mostFPS = 12, 30
	// Above that rate, viewers may not be able to prove that their links carry a layer.
	LeastBitrate, mostBitrate = 50 * units.Kbps, 20 * units.Mbps
)

var layerText = regexp.MustCompile(`^(\d{1,5})p(\d{0,3}):(\d+(?:\.\d+)?)([km])bps$`)

// UnmarshalText reads a ladder's name, or a list such as 360p15:300kbps,1080p:6Mbps.
func (l *Ladder) UnmarshalText(text []byte) error {
	if named, ok := namedLadders[strings.ToLower(strings.TrimSpace(string(text)))]; ok {
		*l = slices.Clone(named)
		return nil
	}
	var read Ladder
	var below Layer
	for item := range strings.SplitSeq(string(text), ",") {
		parts := layerText.FindStringSubmatch(strings.ToLower(strings.TrimSpace(item)))
		if parts == nil {
			return fmt.Errorf("%q is no layer; write detail, motion, or sizes and rates as in 180p:300kbps,720p15:1.2Mbps,1080p:6Mbps", item)
		}
		lines, _ := strconv.Atoi(parts[1])
		fps, _ := strconv.Atoi(cmp.Or(parts[2], strconv.Itoa(mostFPS)))
		rate, _ := strconv.ParseFloat(parts[3], 64)
		layer := Layer{lines, fps, map[string]units.Bitrate{"k": units.Kbps, "m": units.Mbps}[parts[4]].Times(min(rate, 1e6))}
		switch {
		case lines < leastLines || lines > mostLines:
			return fmt.Errorf("%s: a layer's size is from %dp to %dp", item, leastLines, mostLines)
		case fps < leastFPS || fps > mostFPS:
			return fmt.Errorf("%s: a layer has from %d to %d frames a second", item, leastFPS, mostFPS)
		case fps < below.FPS:
			return fmt.Errorf("%s: a layer has no fewer frames a second than the one below it, which has %d", item, below.FPS)
		case layer.Bitrate < LeastBitrate || layer.Bitrate > mostBitrate:
			return fmt.Errorf("%s: a layer's rate is from 50kbps to 20Mbps", item)
		case lines < below.Lines || layer.Bitrate <= below.Bitrate:
			return fmt.Errorf("%s: list the layers from the lowest, each with a higher rate than the last, and no smaller", item)
		case len(read) == media.MaxLayers:
			return fmt.Errorf("a camera has at most %d layers", media.MaxLayers)
		}
		read, below = append(read, layer), layer
	}
	*l = read
	return nil
}

// String returns what UnmarshalText reads.
func (l Ladder) String() string {
	var items []string
	for _, layer := range l {
		items = append(items, fmt.Sprintf("%dp%d:%.3fkbps", layer.Lines, cmp.Or(layer.FPS, mostFPS), float64(layer.Bitrate)/1000))
	}
	return strings.Join(items, ",")
}

// OrUsual returns the default in place of an empty one.
func (l Ladder) OrUsual() Ladder {
	if len(l) == 0 {
		return defaultLadder
	}
	return l
}

// Bitrates returns what the layers' encoders are set to, in bits a second.
func (l Ladder) Bitrates() (rates []int) {
	for _, layer := range l.OrUsual() {
		rates = append(rates, int(layer.Bitrate))
	}
	return rates
}

// Bitrates returns those of the usual layers.
func Bitrates() []int { return defaultLadder.Bitrates() }

// Top returns the largest layer.
func (l Ladder) Top() Layer { return l.OrUsual()[len(l.OrUsual())-1] }

// LongSide returns that of its box.
func (l Layer) LongSide() int { return (l.Lines*16 + 8) / 9 }

// Size returns what a picture becomes on the layer. None is enlarged.
func (l Layer) Size(width, height int) (int, int) {
	scale := min(1, float64(l.LongSide())/float64(max(width, height)), float64(l.Lines)/float64(min(width, height)))
	even := func(side int) int { return max(2, int(float64(side)*scale+0.5)&^1) }
	return even(width), even(height)
}

// Stride returns how many pictures of that size and rate go to each of the layer's frames. Frames are given up
// only for pixels, so a picture that fills no more than half of the layer's box keeps twice as many.
func (l Layer) Stride(width, height int, rate float64) int {
	width, height = l.Size(width, height)
	room := max(1, l.LongSide()*l.Lines/(width*height))
	return media.Stride(rate, float64(cmp.Or(l.FPS, mostFPS)*room))
}
