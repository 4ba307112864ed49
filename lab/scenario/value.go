package scenario

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// quantity is a kind of number: how it is written, and what it may be.
type quantity struct {
	example  string
	units    map[string]float64 // by suffix
	min, max float64
	bounds   string // min and max in words
}

var (
	rateUnits = map[string]float64{"bps": 1, "kbps": 1e3, "Kbps": 1e3, "Mbps": 1e6, "Gbps": 1e9}
	timeUnits = map[string]float64{"us": 1e3, "ms": 1e6, "s": 1e9, "m": 60e9, "h": 3600e9}
	noUnits   = map[string]float64{"": 1}
)

const month = float64(30 * 24 * time.Hour)

var (
	rate       = quantity{"a rate such as 300kbps or 20Mbps", rateUnits, 1e3, 1e13, "from 1kbps to 10000Gbps"}
	layerRate  = quantity{rate.example, rateUnits, 1e4, 1e8, "from 10kbps to 100Mbps"}
	span       = quantity{"a time such as 40ms, 30s or 5m", timeUnits, 0, month, "from 0s to 720h"}
	period     = quantity{span.example, timeUnits, 1e6, month, "from 1ms to 720h"}
	offset     = quantity{span.example, timeUnits, -month, month, "from -720h to 720h"}
	deadline   = quantity{span.example, timeUnits, float64(liveDeadline), float64(LongestDeadline), "from 400ms to 30s"}
	share      = quantity{"a share such as 0.5%", map[string]float64{"%": 0.01}, 0, 1, "from 0% to 100%"}
	coreShare  = quantity{"a share of a core, such as 40%", share.units, 0.05, 10, "from 5% to 1000%"}
	drift      = number(-1e5, 1e5)
	frameRate  = number(0.35, 240)
	multiplier = number(1, 1000)
)

func number(least, most float64) quantity {
	return quantity{"a plain number", noUnits, least, most, fmt.Sprintf("from %.f to %.f", least, most)}
}

// read returns the one value that n holds, or otherwise if it is absent.
func (q quantity) read(n node, otherwise float64) float64 {
	if !n.present() {
		return otherwise
	}
	if n.shape != scalar {
		n.fail("must be one value, %s", q.example)
		return q.min
	}
	digits := strings.TrimRightFunc(n.text, func(r rune) bool { return r < '0' || r > '9' })
	suffix := strings.TrimSpace(n.text[len(digits):])
	value, err := strconv.ParseFloat(digits, 64)
	scale, known := q.units[suffix]
	if compound, bad := time.ParseDuration(n.text); err != nil && bad == nil && q.units["ms"] != 0 {
		value, scale, known, err = float64(compound), 1, true, nil // such as 1m30s
	}
	switch {
	case err == nil && !known && suffix == "" && value != 0:
		n.fail("%q has no unit; write %s", n.text, q.example)
	case err != nil || !known && suffix != "":
		n.fail("%q is not %s", n.text, q.example)
	case value*scale < q.min || value*scale > q.max:
		n.fail("%q is out of range; it must be %s", n.text, q.bounds)
	default:
		return value * scale
	}
	return q.min
}

func (n node) duration(q quantity, otherwise time.Duration) time.Duration {
	return time.Duration(math.Round(q.read(n, float64(otherwise))))
}

func (n node) integer(least, most, otherwise int) int {
	value := number(float64(least), float64(most)).read(n, float64(otherwise))
	n.require(value == math.Trunc(value), "%q is not a whole number", n.text)
	return int(value)
}

func (n node) word(otherwise string) string {
	if !n.present() {
		return otherwise
	}
	n.require(n.shape == scalar && n.text != "", "must be one word")
	return n.text
}

func (n node) boolean(otherwise bool) bool {
	n.text = strings.ToLower(n.text)
	return choice(n, strconv.FormatBool(otherwise), "true", "false") == "true"
}

// choice returns the one of the options that n names, or otherwise if it is absent.
func choice[T ~string](n node, otherwise T, options ...T) T {
	if chosen := T(n.word(string(otherwise))); !n.present() || slices.Contains(options, chosen) {
		return chosen
	}
	n.fail("%q is not one of %s", n.text, strings.Trim(fmt.Sprintf("%q", options), "[]"))
	return otherwise
}

// dice draws for one camera, viewer, link or fault. Every draw is a function of
// the seed, the thing's name and what is being drawn, so that adding a group or
// a key to a file changes no draw of any other.
type dice struct{ seed uint64 }

// of returns the dice of something that belongs to d.
func (d dice) of(name string) dice {
	h := fnv.New64a()
	h.Write([]byte(name))
	return dice{rand.NewPCG(d.seed, h.Sum64()).Uint64()}
}

func (d dice) rand() *rand.Rand { return rand.New(rand.NewPCG(d.seed, d.seed)) }

// draw is q.read for a value that may be a range.
func (d dice) draw(n node, q quantity, otherwise float64) float64 {
	if n.shape != list {
		return q.read(n, otherwise)
	}
	if len(n.children) != 2 || !n.children[0].present() || !n.children[1].present() {
		n.fail("a range has two values, as in [least, most]")
		return q.min
	}
	least, most := q.read(n.children[0], 0), q.read(n.children[1], 0)
	n.require(least <= most, "the range runs backward; write [%s, %s]", n.children[1].text, n.children[0].text)
	_, within, _ := strings.Cut(n.key, ".") // leaves out a group's place in its list
	return least + (most-least)*d.of(within).rand().Float64()
}

func (d dice) duration(n node, q quantity, otherwise time.Duration) time.Duration {
	return time.Duration(math.Round(d.draw(n, q, float64(otherwise))))
}

func (d dice) rate(n node) units.Bitrate { return units.Bitrate(math.Round(d.draw(n, rate, 0))) }
