package directing

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestEveryPhoneGetsADirectionThoughItsSenderHasHadAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var phones Phones
		for range mostForCamera {
			phones.Admit(Seat{Cameras: []string{"drone"}})
		}
		answered, cancel := context.WithCancel(t.Context())
		cancel()
		phones.Deliver(answered, &Direction{Camera: "drone", Draft: Draft{ID: "left"}})
		for i, p := range phones.all {
			if len(p.queue) != 1 {
				t.Errorf("phone %d is not sent it", i)
			}
		}
	})
}
