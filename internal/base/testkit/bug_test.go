package testkit

import (
	"regexp"
	"testing"
)

func TestOnlyTheStatedFailureIsExpected(t *testing.T) {
	for _, tc := range []struct {
		rule, output     string
		failed, expected bool
	}{
		{"the stated failure", "3 frames were late", true, true},
		{"a pass, whatever it prints", "0 frames were late", false, false},
		{"another failure", "never happened: a picture", true, false},
		{"a race beside it", "WARNING: DATA RACE\n3 frames were late", true, false},
	} {
		if complaint := judge(tc.output, tc.failed, regexp.MustCompile(`frames were late`)); (complaint == "") != tc.expected {
			t.Errorf("%s: the complaint is %q", tc.rule, complaint)
		}
	}
}

func TestAnExpectedFailureMayEndItsProcess(t *testing.T) {
	t.Run("in a case (of several)", func(t *testing.T) {
		if KnownBug(t, `panic: as it must`) {
			return
		}
		go panic("as it must")
		select {}
	})
}
