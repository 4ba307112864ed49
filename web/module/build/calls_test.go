package main

import "testing"

func TestCallsAreRewrittenAlike(t *testing.T) {
	const (
		entry               = 0x1001 << 16
		locals, withOwn     = "\x02\x01\x7f\x02\x7c", "\x03\x01\x7f\x01\x7e\x02\x7c"
		setOwn              = "\x42\x80\x80\x84\x80\x01\x21\x02"
		block, loop, unwind = "\x02\x40", "\x03\x40", "\x0b\x41\x01\x0b"
	)
	for _, c := range []struct{ rule, code, want string }{
		{"later locals make way for the new one", "\x20\x01\x21\x02\x22\x03\x23\x02\x0b", "\x20\x01\x21\x03\x22\x04\x23\x02\x0b"},
		{"an address in this function is a sum", "\x42\xc0\x80\x84\x80\x01\x0b", setOwn + "\x20\x02\x42\xc0\x00\x7c\x0b"},
		{"one in another is not", "\x42\xc0\x80\x88\x80\x01\x0b", ""},
		{"nor is a negative number with the same bits", "\x42\xc0\x80\x84\x80\x41\x0b", ""},
		{"a float's bytes are no instructions", "\x43\x20\x02\x20\x02\x0b", ""},
		{"a branch to the unwinding returns", block + loop + "\x0d\x01\x0d\x00\x0b" + unwind, block + loop + "\x04\x40\x41\x01\x0f\x0b\x0d\x00\x0b" + unwind},
		{"one to an earlier block stays", block + "\x0d\x00\x0b" + block + unwind, ""},
		{"and one to a loop", loop + "\x0d\x00" + unwind, ""},
		{"and one to another ending", block + "\x0d\x00\x0b\x41\x00\x0b", ""},
	} {
		if c.want == "" {
			c.want = c.code
		}
		if got, err := rewriteCalls([]byte(locals+c.code), 1, entry); string(got) != withOwn+c.want {
			t.Errorf("%s: got % x (%v), want % x", c.rule, got, err, withOwn+c.want)
		}
	}
	if _, err := rewriteCalls([]byte(locals+"\xfd\x0c\x0b"), 1, entry); err == nil {
		t.Error("an unknown instruction was passed over")
	}
}
