package main

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestAWatchThatCannotDoWhatItsFlagsSayIsBadInput(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	for _, c := range []watchCommand{{Save: "flight.mkv"}, {For: time.Minute}, {Delay: time.Second}, {Camera: "drone", For: -time.Second}} {
		c.Access.Relay = []string{"http://127.0.0.1:1"}
		err := c.Run(ended)
		if refusal, ok := errors.AsType[exitError](err); !ok || refusal.status != 2 {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
