package path_test

import "testing"

func TestAnOvertakenPacketIsNoLoss(t *testing.T) {
	l := ledgerOf(40) // a millisecond apart
	for _, step := range []struct {
		rule        string
		base        uint16
		fates, news string
	}{
		{"on a path that has kept order, a gap is a loss at once", 0, "+-++++", "+-++++"},
		{"the packet turns up, 4 ms out of order", 1, "+++++", "?"},
		{"the next gap waits, with all that is behind it", 6, "+-++", "+"},
		{"and when it fills, they all come in the order of sending", 7, "+++", "+++"},
		{"another waits", 10, "-+++", ""},
		{"until one sent well after it has arrived", 14, "++++", "-+++++++"},
	} {
		if news := settle(l, step.base, step.fates); news != step.news {
			t.Fatalf("%s: the news is %q, want %q", step.rule, news, step.news)
		}
	}
}

func TestARepairUnderItsOwnNumberIsNotTakenForReordering(t *testing.T) {
	l := ledgerOf(10)
	l.Repeats = true
	settle(l, 0, "+-++++")
	if settle(l, 1, "+++++"); l.Reordering() != 0 {
		t.Errorf("the window opened to %v", l.Reordering())
	}
}
