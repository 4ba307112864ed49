package server

import "testing"

func TestARelayInATestContainsNoPanic(t *testing.T) {
	if new(Server).guard() != nil {
		t.Error("a panic would no longer fail the test that caused it")
	}
}
