package camera

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Layer is the largest picture of one layer, and its rate.
type Layer struct {
	lines   int // the short side of a 16:9 box, which is turned for an upright picture
	bitrate units.Bitrate
}

// Ladder is the layers from Base upward. An empty one means the usual three.
type Ladder []Layer

var ladder = Ladder{{180, 300 * units.Kbps}, {360, 1200 * units.Kbps}, {720, 3500 * units.Kbps}}

const (
	leastLines, mostLines = 72, 2160
	// Above that rate, viewers may not be able to prove that their links carry a layer.
	leastBitrate, mostBitrate = 50 * units.Kbps, 20 * units.Mbps
)

var layerText = regexp.MustCompile(`^(\d{1,5})p:(\d+(?:\.\d+)?)([km])bps$`)

// UnmarshalText reads a list such as 180p:300kbps,1080p:6Mbps.
func (l *Ladder) UnmarshalText(text []byte) error {
	var read Ladder
	var below Layer
	for item := range strings.SplitSeq(string(text), ",") {
		parts := layerText.FindStringSubmatch(strings.ToLower(strings.TrimSpace(item)))
		if parts == nil {
			return fmt.Errorf("%q is no layer; write a size and a rate, as in 180p:300kbps,360p:1.2Mbps,1080p:6Mbps", item)
		}
		lines, _ := strconv.Atoi(parts[1])
		rate, _ := strconv.ParseFloat(parts[2], 64)
		layer := Layer{lines, map[string]units.Bitrate{"k": units.Kbps, "m": units.Mbps}[parts[3]].Times(min(rate, 1e6))}
		switch {
		case lines < leastLines || lines > mostLines:
			return fmt.Errorf("%s: a layer's size is from %dp to %dp", item, leastLines, mostLines)
		case layer.bitrate < leastBitrate || layer.bitrate > mostBitrate:
			return fmt.Errorf("%s: a layer's rate is from 50kbps to 20Mbps", item)
		case lines < below.lines || layer.bitrate <= below.bitrate:
			return fmt.Errorf("%s: list the layers from the lowest, each with a higher rate than the last, and no smaller", item)
		case len(read) == media.MaxLayers:
			return fmt.Errorf("a camera has at most %d layers", media.MaxLayers)
		}
		read, below = append(read, layer), layer
	}
	*l = read
	return nil
}

func (l Ladder) orUsual() Ladder {
	if len(l) == 0 {
		return ladder
	}
	return l
}

// Bitrates returns what the layers' encoders are set to, in bits a second.
func (l Ladder) Bitrates() (rates []int) {
	for _, layer := range l.orUsual() {
		rates = append(rates, int(layer.bitrate))
	}
	return rates
}

// Bitrates returns those of the usual layers.
func Bitrates() []int { return ladder.Bitrates() }

func (l Ladder) top() Layer { return l.orUsual()[len(l.orUsual())-1] }

func (l Layer) longSide() int { return (l.lines*16 + 8) / 9 }

// size returns what a picture becomes on the layer. None is enlarged.
func (l Layer) size(width, height int) (int, int) {
	scale := min(1, float64(l.longSide())/float64(max(width, height)), float64(l.lines)/float64(min(width, height)))
	even := func(side int) int { return max(2, int(float64(side)*scale+0.5)&^1) }
	return even(width), even(height)
}
