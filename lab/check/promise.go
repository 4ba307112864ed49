package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Promise is one of the things that must hold.
type Promise int

// The promises, in the order of docs/reference/promises.md.
const (
	Decodable Promise = iota
	Fresh
	Failover
	OneFeed
	SafeRestart
	RightLayer
	Steady
	BaseFlows
	NoLockstep
	NoPhantom
	KeyframeBudget
	// Promises is how many there are.
	Promises
)

var promiseKeys = [Promises]string{
	"decodable", "fresh", "failover", "one_feed", "safe_restart", "right_layer",
	"steady", "base_flows", "no_lockstep", "no_phantom", "keyframe_budget",
}

// String returns the promise's key in report.json.
func (p Promise) String() string { return promiseKeys[p] }

// Violation is one case in which a promise broke.
type Violation struct {
	// Viewer is who saw it. It is empty if the wire or the camera alone showed it.
	Viewer string  `json:"viewer,omitempty"`
	Camera string  `json:"camera"`
	At     float64 `json:"at_s"`
	Saw    string  `json:"saw"`
	// Link is what the viewer's link offered at the time.
	Link string `json:"link,omitempty"`
	// Stricter says that only the stricter reading of the promise finds it.
	Stricter bool `json:"stricter,omitempty"`
}

func (v Violation) String() string {
	saw := v.Saw
	if v.Stricter {
		saw += " (stricter)"
	}
	if v.Viewer == "" {
		return fmt.Sprintf("%.3fs: camera %s: %s", v.At, v.Camera, saw)
	}
	return fmt.Sprintf("%.3fs: %s: %s [%s; %s]", v.At, v.Viewer, saw, v.Camera, v.Link)
}

// compare orders examples: the earliest first, but the stricter reading's last.
func (v Violation) compare(other Violation) int {
	switch {
	case v.Stricter == other.Stricter:
		return cmp.Compare(v.At, other.At)
	case v.Stricter:
		return 1
	}
	return -1
}

// Tally is how one promise fared.
type Tally struct {
	// Checked counts the cases to which it applied. Zero means never put to the test.
	Checked int64 `json:"checked"`
	// Violations counts the breaches of the promise as it was first read, and
	// Stricter those that only its stricter reading finds. Either breaks it.
	Violations int64       `json:"violations"`
	Stricter   int64       `json:"stricter"`
	Examples   []Violation `json:"examples"` // the earliest, Violations first
	// When has the tenth of a second in which each of Violations is dated.
	When Times `json:"-"`
}

// Broke reports whether the promise broke, under either reading.
func (t Tally) Broke() bool { return t.Violations+t.Stricter > 0 }

type tallies [Promises]Tally

// A few examples from each of many clients tell more than many from one.
const (
	examplesPerClient = 2
	examplesKept      = 20
)

func (t *Tally) fail(at time.Duration, format string, args ...any) {
	t.Violations++
	t.date(at)
	if len(t.Examples) < examplesPerClient {
		t.Examples = append(t.Examples, Violation{At: at.Seconds(), Saw: fmt.Sprintf(format, args...)})
	}
}

func (t *Tally) date(at time.Duration) {
	const grain = 100 * time.Millisecond
	if !t.When.has(at) {
		t.When = union(t.When, Times{{at.Truncate(grain), at.Truncate(grain) + grain}})
	}
}

func (t *Tally) add(other Tally) {
	t.Checked += other.Checked
	t.Violations += other.Violations
	t.Stricter += other.Stricter
	if len(other.Examples) > 0 {
		t.When = union(t.When, other.When)
		t.Examples = append(t.Examples, other.Examples...)
		slices.SortStableFunc(t.Examples, Violation.compare)
		t.Examples = t.Examples[:min(len(t.Examples), examplesKept)]
	}
}

// sign puts the viewer's name and circumstances on its violations.
func (v *viewer) sign() {
	for p := range v.tallies {
		for i := range v.tallies[p].Examples {
			e := &v.tallies[p].Examples[i]
			e.Viewer = v.Name
			if len(v.watches) > 0 {
				at := time.Duration(e.At*float64(time.Second)) + time.Microsecond
				e.Camera, e.Link = v.watchAt(at).camera.Name, v.circumstances(at)
			}
		}
	}
}

func (v *viewer) circumstances(t time.Duration) string {
	capacity, state := "unlimited", "unsteady"
	if c := v.capacity.At(t); c < Unlimited {
		capacity = c.String()
	}
	switch {
	case !v.feasible.has(t):
		state = "infeasible"
	case v.steady.has(t):
		state = "steady"
	}
	best := v.offerAt(v.watchAt(t), t)
	return fmt.Sprintf("C %s, one way %s, target %d, %s", capacity, brief(best.trunk.delay+best.down.delay), v.target.At(t), state)
}

// brief writes a time with enough digits to tell it from any limit.
func brief(d time.Duration) string {
	if d < time.Second {
		return d.Round(100 * time.Microsecond).String()
	}
	return fmt.Sprintf("%gs", float64(d.Round(time.Millisecond).Milliseconds())/1000)
}

func percent(part, whole time.Duration) string {
	return fmt.Sprintf("%.2f%%", 100*ratio(float64(part), float64(whole)))
}

func layerName(layer int) string {
	if layer < base {
		return "no picture"
	}
	return fmt.Sprintf("layer %d", layer)
}
