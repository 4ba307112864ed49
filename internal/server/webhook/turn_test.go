package webhook

import (
	"slices"
	"testing"
	"time"
)

func TestEveryRelayTriesAnEventInTurn(t *testing.T) {
	var tried []int
	for waited := time.Second; waited < 3*time.Minute; waited += turnLasts {
		for place := range 3 {
			if (Turn{place, 3}).HasCome(waited) {
				tried = append(tried, place)
			}
		}
	}
	if !slices.Equal(tried, []int{0, 1, 2, 0, 1}) {
		t.Errorf("in three minutes it is tried by %v", tried)
	}
}
