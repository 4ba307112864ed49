package prefetch

import (
	"reflect"
	"unsafe"
)

// List is the cache lines of a value that lies in pieces, such as a library's. To follow
// its pointers would wait for each piece in turn. A List fetches them all at once.
//
// It holds bare addresses, which keep nothing alive, and are never read through. The zero List is empty.
type List struct {
	count int
	lines [31]uintptr
}

const lineSize = 64

// Len returns how many lines it holds.
func (l *List) Len() int { return l.count }

// Fetch begins to bring them into the cache.
func (l *List) Fetch() { addresses(&l.lines[0], l.count) }

// Add adds what v refers to, but nothing that this refers to in turn, except for a map's values.
// The value may be of an unexported field, or invalid. Lines that find no room are left out.
func (l *List) Add(v reflect.Value) {
	switch v.Kind() {
	case reflect.Interface:
		l.Add(v.Elem())
	case reflect.Pointer:
		l.add(v.Pointer(), v.Type().Elem().Size())
	case reflect.Slice:
		l.add(v.Pointer(), uintptr(v.Len())*v.Type().Elem().Size())
	case reflect.Map:
		l.addSmallMap(v)
	}
}

// addSmallMap adds a map of up to eight entries. Go keeps those in one group, to which the third word of the map points.
// If a later Go does not, some other lines are fetched.
func (l *List) addSmallMap(v reflect.Value) {
	const slots, control = 8, 8
	if v.Len() == 0 || v.Len() > slots {
		return
	}
	header := (*[3]uintptr)(v.UnsafePointer())
	l.add(v.Pointer(), unsafe.Sizeof(*header))
	l.add(header[2], control+uintptr(v.Len())*2*v.Type().Elem().Size())
	for entries := v.MapRange(); entries.Next(); {
		l.Add(entries.Value())
	}
}

func (l *List) add(start, size uintptr) {
	for at := start &^ (lineSize - 1); start != 0 && at < start+size && l.count < len(l.lines); at += lineSize {
		l.lines[l.count] = at
		l.count++
	}
}

// Field returns a field of the struct that v refers to, or an invalid Value if there is none.
func Field(v reflect.Value, name string) reflect.Value {
	for v.Kind() == reflect.Interface || v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	if v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return v.FieldByName(name)
}
