package encode

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func onCores(cores int) *Encoders {
	return &Encoders{Cramped: Cramped{cores: cores, log: slog.New(slog.DiscardHandler)}}
}

func TestOneCoreThatCannotEncodeTheTopLayerTwiceKeepsTheLowerOnesLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, two := onCores(1), onCores(2)
		for _, spell := range []time.Duration{time.Minute, 4 * time.Minute} {
			one.Cramped.Hurries(time.Now(), true, frameTime)
			two.Cramped.Hurries(time.Now(), true, frameTime)
			if time.Sleep(spell - time.Second); one.IsWanted(Settings{Ladder: Ladder{}.OrUsual()}, 2) || !one.IsWanted(Settings{Ladder: Ladder{}.OrUsual()}, 1) || !two.IsWanted(Settings{Ladder: Ladder{}.OrUsual()}, 2) || !one.Cramped.Hurries(time.Now(), false, frameTime) {
				t.Fatalf("within %v, the wrong layers are encoded", spell)
			}
			if time.Sleep(2 * time.Second); !one.IsWanted(Settings{Ladder: Ladder{}.OrUsual()}, 2) {
				t.Fatalf("after %v, the top layer is not tried again", spell)
			}
		}
	})
}

func TestOneCoreThatRecordsHasItsTopLayerBackOnceItHasCaughtUp(t *testing.T) {
	for took, want := range map[time.Duration]bool{frameTime / 3: false, frameTime * 3 / 4: true} {
		c, now := onCores(1), time.Now()
		backlog := func() bool {
			for n := range 91 {
				now = now.Add(took)
				c.Cramped.Hurries(now, n < 90, frameTime)
			}
			return c.Cramped.sheds(now, 2, 3)
		}
		if shed := backlog(); shed != want {
			t.Errorf("after a backlog at %v a frame, it is left out: %v", took, shed)
		}
		if !backlog() || c.Cramped.sheds(now.Add(time.Minute), 2, 3) {
			t.Errorf("at %v a frame, it falls behind again at once, and is not left out for a minute", took)
		}
	}
}

// Whether a quarter of the core is enough for the live top layer is known only by trying.
func TestOneCoreHasItsTopLayerBackAfterASlowBacklogToo(t *testing.T) {
	if testkit.KnownBug(t, `left out for 57s`) {
		return
	}
	c, now := onCores(1), time.Now()
	for n := range 91 {
		now = now.Add(frameTime * 3 / 4)
		c.Cramped.Hurries(now, n < 90, frameTime)
	}
	if left := c.Cramped.until.Sub(now).Truncate(time.Second); left > 10*time.Second {
		t.Errorf("it has caught up, and is left out for %v", left)
	}
}
