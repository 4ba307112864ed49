//go:build unix && !linux

package camera

// endsWithUs needs a keeper, since only Linux can end a child with its parent.
var endsWithUs = underKeeper
