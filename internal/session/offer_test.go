package session

import (
	"testing"
	"time"
)

func TestAClientWithNoPictureHurriesOnlyOnASlowPath(t *testing.T) {
	const quick, slow = 200 * time.Millisecond, 700 * time.Millisecond
	stranded, standby := Request{Insist: true, Stranded: true}, Request{Insist: true}
	if join := (Request{}); join.Hurries(quick) || !join.Hurries(slow) {
		t.Errorf("a join: %v when quick and %v when slow", join.Hurries(quick), join.Hurries(slow))
	}
	if stranded.Hurries(quick) || !stranded.Hurries(slow) || standby.Hurries(slow) {
		t.Errorf("stranded: %v when quick and %v when slow; a slow standby: %v", stranded.Hurries(quick), stranded.Hurries(slow), standby.Hurries(slow))
	}
}
