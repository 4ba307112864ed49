package camera

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestACallThatWasReplacedAsItBeganDoesNotWaitForItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older := Resting{Past: new(Past)}
		defer testkit.Must(older.Past.take(t.Context()))()
		life, hangUp := context.WithCancelCause(t.Context())
		hangUp(ErrReplaced)
		if err := older.follow(life, nil); !errors.Is(err, ErrReplaced) {
			t.Errorf("it ended with %v", err)
		}
	})
}
