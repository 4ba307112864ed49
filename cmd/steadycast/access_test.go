package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
)

func TestEachNewTokenInTheFileIsShownUntilItIsAnswered(t *testing.T) {
	a := access{TokenFile: filepath.Join(t.TempDir(), "token")}
	synctest.Test(t, func(t *testing.T) {
		answers, shown := []error{nil, client.ErrRefused, errors.New("no answer"), nil, nil}, make(chan string, 5)
		go a.keepRenewing(t.Context(), slog.New(slog.DiscardHandler), "first", func(_ context.Context, token string) error {
			defer func() { shown <- token }()
			return answers[len(shown)]
		})
		for _, text := range []string{"first\n", "", "second\n", "forged", "third"} {
			if err := os.WriteFile(a.TokenFile, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute + time.Millisecond)
		}
		var got []string
		for len(shown) > 0 {
			got = append(got, <-shown)
		}
		if want := []string{"second", "forged", "third", "third"}; !slices.Equal(got, want) {
			t.Errorf("the relays were shown %q, want %q", got, want)
		}
	})
}
