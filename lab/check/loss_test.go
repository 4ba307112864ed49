package check

import (
	"testing"
	"time"
)

func TestLossesThatFrozeNothingAreForgotten(t *testing.T) {
	v := &viewer{runs: make([]run, 1)}
	for at := time.Second; at < time.Hour; at += time.Second {
		v.runs[0].last.delivered = at
		v.lose(at)
	}
	if len(v.losses) > 2 {
		t.Errorf("an hour without a freeze left %d losses in memory", len(v.losses))
	}
}
