package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestASealIsGoodForFiveMinutesAndNeverForTen(t *testing.T) {
	secrets := token.Secrets{token.NewSecret()}
	for second := range 600 {
		made := time.Unix(1_800_000_000+int64(second), 0)
		for after, good := range map[time.Duration]bool{0: true, -5 * time.Minute: true, 5 * time.Minute: true, 10 * time.Minute: false, 24 * time.Hour: false} {
			own := strings.Fields(sealAt(made.Add(after), secrets, "rank 3"))
			if slices.ContainsFunc(strings.Fields(sealAt(made, secrets, "rank 3")), func(mark string) bool { return slices.Contains(own, mark) }) != good {
				t.Fatalf("%v after it was made at %v, it should be good: %v", after, made, good)
			}
		}
	}
}

// Relays that are being upgraded compare their seals, so the marks must stay what they are.
func TestASealHasTheMarksOfItsPeriodAndTheNextAndNoOther(t *testing.T) {
	secret := token.NewSecret()
	want := secret.Mark("1800000000 rank 3") + " " + secret.Mark("1800000300 rank 3")
	if got := sealAt(time.Unix(1_800_000_100, 0), token.Secrets{secret}, "rank 3"); got != want {
		t.Errorf("the seal is %s; want %s", got, want)
	}
}
