package relay

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestOnlyAMessageThatDiffersFromTheLastIsParsed(t *testing.T) {
	b := newBench(10)
	var needs repeats[control.Need]
	var body []byte // reused, as a shell's buffer is
	for _, tc := range []struct {
		text    string
		viewers int
		ok      bool
	}{
		{"", 0, false}, {`{"viewers":1}`, 1, true}, {`{"viewers":1}`, 1, true}, {`{"viewers":2}`, 2, true},
		{`{"viewers":`, 0, false}, {`{"viewers":`, 0, false}, {`{"viewers":2}`, 2, true}, {`{}`, 0, true},
	} {
		body = append(body[:0], tc.text...)
		if need, ok := needs.decode(b.Relay, body); need.Viewers != tc.viewers || ok != tc.ok {
			t.Errorf("%q gives %+v, %v", tc.text, need, ok)
		}
	}
	if n := testing.AllocsPerRun(100, func() { needs.decode(b.Relay, body) }); n > 0 {
		t.Errorf("a repeat makes %.0f allocations", n)
	}
}
