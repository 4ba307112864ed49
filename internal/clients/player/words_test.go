package player

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestOnlyAnInspectorWhoHasLimitedTheQualityIsToldSo(t *testing.T) {
	for highest, blamed := range map[media.Layer]bool{media.Base: true, media.MaxLayers - 1: false} {
		r := newRig(nil)
		r.pong.Why = control.Capped
		r.Prefer(highest, false)
		r.run(time.Second)
		if strings.Contains(r.told.Reduced, "You have limited") != blamed {
			t.Errorf("with layers up to %d, the words are %q", highest, r.told.Reduced)
		}
	}
}

func TestDistanceIsNotComplainedOfWhileADelayedPictureIsOnItsWay(t *testing.T) {
	r := newRig(nil)
	r.pong = control.Pong{Layer: media.NoLayer, Why: control.TooFar}
	r.AllowDelay(3 * time.Second)
	r.run(600 * ms)
	if r.told.Cause != "Buffering the delayed picture." {
		t.Errorf("at first the cause is %q", r.told.Cause)
	}
	r.run(10 * time.Second)
	if !strings.Contains(r.told.Cause, "too far away") {
		t.Errorf("once no picture has come, the cause is %q", r.told.Cause)
	}
}

func TestARelayThatIsHeardIsNotCalledSilent(t *testing.T) {
	r := newRig(nil)
	r.run(time.Second)
	r.screen.motion.until, r.silent = r.now, true
	r.run(600 * ms)
	if !strings.Contains(r.told.Cause, "answers are late") {
		t.Errorf("0.6 s after the last datagram, the cause is %q", r.told.Cause)
	}
	r.run(time.Second)
	if !strings.Contains(r.told.Cause, "No relay") {
		t.Errorf("after 1.6 s, the cause is %q", r.told.Cause)
	}
}

func TestARefusalStaysLongEnoughToBeRead(t *testing.T) {
	r := newRig(nil)
	r.status = 503
	causes := map[string]bool{}
	for n := range 25 {
		r.detail = "reason " + strconv.Itoa(n)
		if r.run(100 * ms); strings.HasPrefix(r.told.Cause, "Reason") {
			causes[r.told.Cause] = true
		}
	}
	if len(causes) != 1 {
		t.Errorf("within 2.5 s the causes were %v", causes)
	}
}
