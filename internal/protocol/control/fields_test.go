package control_test

import (
	"bytes"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

// These fill every field at random, so one that is added to a struct and not to its list is found.

func TestAViewerWritesWhatEncodingJSONWould(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for _, m := range []control.Message{control.Query{}, control.Wish{}, control.Standing{}, control.Handover{}, control.Release{}, control.Proof{}} {
		for range 50 {
			if got, want := control.Append(nil, 1, m), control.AppendJSON(nil, 1, m); !bytes.Equal(got, want) {
				t.Fatalf("a %T is %s, want %s", m, body(got), body(want))
			}
			filled, _ := quick.Value(reflect.TypeOf(m), random)
			m = filled.Interface().(control.Message)
		}
	}
}

func TestAViewerReadsAllThatARelayWrites(t *testing.T) {
	written := func(m any) []byte { return body(control.AppendJSON(nil, 1, m)) }
	for _, survives := range []any{
		func(sent control.Route) bool {
			got, err := control.ParseRoute(written(sent))
			return err == nil && bytes.Equal(written(got), written(sent))
		},
		func(sent control.Proof) bool {
			got, err := control.ParseProof(written(sent))
			return err == nil && bytes.Equal(written(got), written(sent))
		},
		func(sent control.Status) bool {
			got, err := control.ParseSource(written(sent))
			return err == nil && reflect.DeepEqual(got, sent.Source)
		},
	} {
		if err := quick.Check(survives, &quick.Config{Rand: rand.New(rand.NewSource(1))}); err != nil {
			t.Error(err)
		}
	}
}
