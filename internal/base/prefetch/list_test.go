package prefetch

import (
	"reflect"
	"slices"
	"testing"
	"unsafe"
)

func TestAListHasEachPieceOfAPrivateMap(t *testing.T) {
	type entry struct{ _ [lineSize]byte }
	holder := &struct{ entries map[uint32]*entry }{map[uint32]*entry{7: new(entry)}}
	var l List
	l.Add(Field(reflect.ValueOf(holder), "entries"))
	l.Add(Field(reflect.ValueOf(holder), "absent"))
	l.Fetch()
	if !slices.Contains(l.lines[:l.Len()], uintptr(unsafe.Pointer(holder.entries[7]))) || l.Len() < 3 || l.Len() > 5 {
		t.Errorf("it has %x", l.lines[:l.Len()])
	}
	l.Add(reflect.ValueOf(make([]byte, 1<<16)))
	if l.Len() != len(l.lines) {
		t.Errorf("a large value left it with %d lines", l.Len())
	}
}
