package server

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

func TestAStoreThatDoesNotAnswerHoldsUpNoStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		store, err := openStore("share", func(place string) (archive.Store, error) {
			time.Sleep(time.Minute)
			return archive.Dir(place), nil
		}, slog.New(slog.DiscardHandler))
		if took := time.Since(began); store != archive.Dir("share") || err != nil || took > 2*time.Second {
			t.Errorf("after %v it has %v, %v", took, store, err)
		}
		time.Sleep(time.Minute)
	})
}
