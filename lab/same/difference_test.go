package main

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestOnlyANewKeyIsNoDifference(t *testing.T) {
	for _, tc := range []struct{ was, is, want string }{
		{`{"a":[{"b":1}]}`, `{"a":[{"b":1}]}`, ""},
		{`{"a":[{"b":1}]}`, `{"a":[{"b":1,"c":2}]}`, ""},
		{`{"a":[{"b":1}]}`, `{"a":[{"b":2}]}`, "r.a[0].b was 1, and is 2"},
		{`{"a":1,"b":2}`, `{"a":1}`, "r.b was 2, and is <nil>"},
		{`{"a":[]}`, `{"a":[1]}`, "r.a had 0 entries, and has 1"},
		{`{"a":null}`, `{"a":[1]}`, "r.a was <nil>, and is [1]"},
		{`{"a":{}}`, `{"a":1}`, "r.a was map[], and is 1"},
	} {
		var was, is any
		if err := errors.Join(json.Unmarshal([]byte(tc.was), &was), json.Unmarshal([]byte(tc.is), &is)); err != nil {
			t.Fatal(err)
		}
		if got := difference("r", was, is); got != tc.want {
			t.Errorf("%s against %s: %q, want %q", tc.was, tc.is, got, tc.want)
		}
	}
}
