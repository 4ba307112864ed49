package camera

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func onCores(cores int) *Camera {
	return &Camera{Config: Config{Ladder: Ladder{}.orUsual()}, cramped: cramped{cores: cores, log: slog.New(slog.DiscardHandler)}}
}

func TestOneCoreThatCannotEncodeTheTopLayerTwiceKeepsTheLowerOnesLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, two := onCores(1), onCores(2)
		for _, spell := range []time.Duration{time.Minute, 4 * time.Minute} {
			one.cramped.hurries(time.Now(), true)
			two.cramped.hurries(time.Now(), true)
			if time.Sleep(spell - time.Second); one.wants(2) || !one.wants(1) || !two.wants(2) || !one.cramped.hurries(time.Now(), false) {
				t.Fatalf("within %v, the wrong layers are encoded", spell)
			}
			if time.Sleep(2 * time.Second); !one.wants(2) {
				t.Fatalf("after %v, the top layer is not tried again", spell)
			}
		}
	})
}

func TestOneCoreThatRecordsHasItsTopLayerBackOnceItHasCaughtUp(t *testing.T) {
	if testkit.KnownBug(t, `left out for 1m0s`) {
		return
	}
	c, began := onCores(1), time.Now()
	now := began
	for c.cramped.hurries(now, true); c.cramped.sheds(now, 2, 3); c.cramped.hurries(now, false) {
		now = now.Add(time.Second)
	}
	if now.Sub(began) > 10*time.Second {
		t.Errorf("after a moment's backlog it is left out for %v", now.Sub(began))
	}
}
