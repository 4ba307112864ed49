package main

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
)

func TestEachNewTokenInTheFileIsShownUntilItIsAnswered(t *testing.T) {
	a := access{TokenFile: filepath.Join(t.TempDir(), "token")}
	synctest.Test(t, func(t *testing.T) {
		// The answers to each token in turn, of which the last is repeated.
		answers := map[string][]error{
			"second": {nil}, "forged": {client.ErrRefused}, "third": {errors.New("no answer"), nil},
			"before its key": {client.ErrRefused, client.ErrRefused, nil},
		}
		var log bytes.Buffer
		shown := make(chan string, 1000)
		go a.keepRenewing(t.Context(), slog.New(slog.NewTextHandler(&log, nil)), "first", func(_ context.Context, token string) error {
			shown <- token
			left := answers[token]
			if len(left) == 0 {
				return nil
			} else if len(left) > 1 {
				answers[token] = left[1:]
			}
			return left[0]
		})
		for _, text := range []string{"first\n", "", "second\n", "forged", "third", "before its key"} {
			if err := os.WriteFile(a.TokenFile, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute + time.Millisecond)
		}
		synctest.Wait()
		var got []string
		for len(shown) > 0 {
			got = append(got, <-shown)
		}
		want := slices.Concat([]string{"second"}, slices.Repeat([]string{"forged"}, 20), []string{"third", "third"}, slices.Repeat([]string{"before its key"}, 3))
		if !slices.Equal(got, want) {
			t.Errorf("the relays were shown %q, want %q", got, want)
		}
		if n := strings.Count(log.String(), "keeping the old token"); n != 2 {
			t.Errorf("two refused tokens were logged %d times", n)
		}
	})
}
