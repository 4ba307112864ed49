package check_test

import (
	"fmt"
	"testing"
	"time"
)

func TestSeveralConnectionsForbidWhatAsManyOfRenosCannotCarry(t *testing.T) {
	// One Reno connection carries 1,300 kbps here, or 1,800 with half the loss. The top layer's payload is 85% of 4,118.
	over := func(connections int, link string, layer int, from time.Duration) script {
		return script{layers: plan{0: layer}, scenario: fmt.Sprintf(`
name: test
duration: 60s
links: {l: {delay: 50ms, %s}}
cameras: [{name: cam, count: 2, fps: 25, keyframe_every: 10s}]
viewers: [{name: v, carrier: websocket, path: [l], watch: {cameras: cam}, join: {at: 0s, over: 0s}}]`, link),
			damage: func(e *events) {
				for i := range e.sends {
					if e.sends[i].Connection = 1 + i%7; e.sends[i].At >= from {
						e.sends[i].Connection = i % connections
					}
				}
			}}
	}
	const wide, narrow = "capacity: 10Mbps, loss: {rate: 1%}", "capacity: 4Mbps, loss: {rate: 1%}"
	holdRules(t, []rule{
		{"with one, only the link forbids", over(1, wide, top, 0), ""},
		{"three do not carry the top layer", over(3, wide, top, 0), "right_layer"},
		{"four do", over(4, wide, top, 0), ""},
		{"those that have stopped do not count", over(3, wide, top, 45*s), "right_layer"},
		{"the link forbids as always", over(8, narrow, top, 0), "right_layer"},
		{"no more is required than of one", over(8, wide, low, 0), ""},
		{"and no less", over(8, "capacity: 10Mbps, loss: {rate: 0.5%}", low, 0), "right_layer"},
		{"without loss two carry anything", over(2, "capacity: 10Mbps", top, 0), ""},
	})
}
