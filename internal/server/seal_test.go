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
			own := strings.Fields(sealAt(made.Add(after), secrets, "rank 3", false))
			if slices.ContainsFunc(strings.Fields(sealAt(made, secrets, "rank 3", false)), func(mark string) bool { return slices.Contains(own, mark) }) != good {
				t.Fatalf("%v after it was made at %v, it should be good: %v", after, made, good)
			}
		}
	}
}

func TestAnOlderRelaysSealCountsOnlyDuringAnUpgrade(t *testing.T) {
	secret := token.NewSecret()
	for _, upgrading := range []bool{false, true} {
		if own := sealAt(time.Now(), token.Secrets{secret}, "rank 3", upgrading); strings.Contains(own, secret.Mark("rank 3")) != upgrading {
			t.Errorf("upgrading: %v, and the seal is %s", upgrading, own)
		}
	}
}
