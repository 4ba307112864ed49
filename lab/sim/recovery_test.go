package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/search"
)

// usualSpells are the first that also held with other luck, and then some in which a bug once kept
// a viewer stuck. journal/decisions/lab/recovery.md says what becomes of those that are left out.
const usualSpells = "1-2,4-8,10-19,21,23-35,38-51,94,145,158,176,212,227,282,341,404,423,502,639,1317,1470,50285,50875"

// Whatever happened before, 30 s after its link turns steady a viewer is on the right layer.
// STEADYCAST_SPELLS names other seeds, as in make test-recovery.
func TestEverythingComesBackAfterABadSpell(t *testing.T) {
	t.Parallel()
	spells := os.Getenv("STEADYCAST_SPELLS")
	if spells == "" {
		if spells = usualSpells; testing.Short() {
			spells = "1-2"
		}
	}
	var stuck, slow, fine atomic.Int64
	t.Cleanup(func() { t.Logf("%d stuck for good, %d back too late, %d fine", stuck.Load(), slow.Load(), fine.Load()) })
	for _, seed := range seedsOf(t, spells) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := search.Spell(seed)
			missed, wrong := newSpell(plan.String()).play()
			switch {
			case slices.ContainsFunc(missed, func(o outcome) bool { return o.stuck }):
				stuck.Add(1)
			case len(missed) > 0:
				slow.Add(1)
			default:
				fine.Add(1)
			}
			if len(missed)+len(wrong) > 0 {
				t.Errorf("%v %v, in\n%v", wrong, missed, plan)
			}
		})
	}
}

func TestASlideShowDoesNotPassForAPictureThatIsBack(t *testing.T) {
	t.Parallel()
	s := newSpell(`
duration: 50s
# calm 1s
links:
  plain: {delay: 10ms}
cameras:
  - {name: drone, path: [plain], layers: [300kbps]}
viewers:
  - {name: crew, path: [plain], watch: {cameras: drone}}
`)
	s.until(50 * time.Second)
	if missed, _ := s.play(); len(missed) > 0 {
		t.Fatalf("with every frame: %v", missed)
	}
	var slides []shown
	for frames := range slices.Chunk(s.shown[0], 20) {
		slides = append(slides, frames[0])
	}
	s.shown[0] = slides
	if missed, _ := s.play(); len(missed) == 0 {
		t.Error("one frame in twenty was enough")
	}
}

func seedsOf(t *testing.T, list string) (seeds []uint64) {
	for part := range strings.SplitSeq(list, ",") {
		var first, last uint64
		n, _ := fmt.Sscanf(part, "%d-%d", &first, &last)
		if n == 0 {
			t.Fatalf("%q is not a seed or a range of them; write, for example, 1-20 or 3,7", part)
		}
		for seed := first; seed <= max(first, last); seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// missedIn plays a spell in which a viewer is known to be slow to come back. That excuses no wrong picture.
func missedIn(t *testing.T, seed uint64) []outcome {
	missed, wrong := newSpell(search.Spell(seed).String()).play()
	if len(wrong) > 0 {
		t.Fatalf("a wrong picture on seed %d: %v", seed, wrong)
	}
	return missed
}

// journal/decisions/lab/recovery.md says what is wrong in each of these.
func TestNobodyStaysStuckAfterABadSpell(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	if testkit.KnownBug(t, `spell \d+: \S+ is stuck`) {
		return
	}
	for _, seed := range seedsOf(t, "917,1530,2160,82,3150,92,921,1405,2629,4499,477,4636,1710,185,10242,10319,11590,11987,11597,20572,21072,21207,21299,21322,21563,21751,23328,23989") {
		missed := missedIn(t, seed)
		if i := slices.IndexFunc(missed, func(o outcome) bool { return o.stuck }); i >= 0 {
			t.Fatalf("spell %d: %v", seed, missed[i])
		}
	}
}

func TestEveryBadSpellIsOverInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	if testkit.KnownBug(t, `spell \d+: \[view`) {
		return
	}
	for _, seed := range seedsOf(t, "2218,1078,968,1709,166,3997,4561,236,114,1114,52,1168") {
		if missed := missedIn(t, seed); len(missed) > 0 {
			t.Fatalf("spell %d: %v", seed, missed)
		}
	}
}

// Its encoder makes no keyframes on request, and has them all together after its restart.
func TestAViewerOnAThinLinkKeepsItsPictureWhenKeyframesComeTogether(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	text := search.Spell(31700).String()
	if missed, wrong := newSpell(text).play(); len(missed)+len(wrong) > 0 {
		t.Error(missed, wrong)
	}
	// One draw would not show that the bug had come back. The next test is of the spell's other viewer.
	for draw := uint64(1); draw <= 40; draw++ {
		missed, wrong := redrawnSpell(text, draw).play()
		if len(wrong) > 0 || slices.ContainsFunc(missed, func(o outcome) bool { return o.viewer == "viewa-0" || o.stuck }) {
			t.Errorf("draw %d: %v %v", draw, missed, wrong)
		}
	}
}

// That viewer's link is wide, and loses packets.
func TestAViewerOnALossyLinkKeepsItsPictureWhenKeyframesComeTogether(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	if testkit.KnownBug(t, `draw \d+: \[viewb-0 was back after [^\]]*\] \[\]`) {
		return
	}
	for draw := range uint64(201) {
		if missed, wrong := redrawnSpell(search.Spell(31700).String(), draw).play(); len(missed)+len(wrong) > 0 {
			t.Fatalf("draw %d: %v %v", draw, missed, wrong)
		}
	}
}

// On these links the same spell left it dark for 45 s or more, since no keyframe was sent that might correct their reading.
func TestALinkThatIsReadLowDoesNotKeepItsViewerDark(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	for _, link := range []string{"851kbps", "883kbps", "891kbps"} {
		s := newSpell(strings.Replace(search.Spell(31700).String(), "883kbps", link, 1))
		s.until(200 * time.Second)
		s.darkAtMost(t, 0, s.calm, 5*time.Second)
		if late, _ := s.shownLate(0); late > 0 {
			t.Errorf("on %s, %d frames were shown late", link, late)
		}
	}
}
