package seal

import (
	"reflect"

	"github.com/pion/srtp/v3"

	"github.com/steadycast/steadycast/internal/base/prefetch"
)

// footprintOf returns the pieces of memory that a context reads for each RTP packet. They lie up to five pointers deep,
// and waiting for them took as long as the cipher does on a thin link's frame.
// Pion does not export them. If it renames one, that is only not fetched, and a test says so.
func footprintOf(context *srtp.Context) []reflect.Value {
	c := reflect.ValueOf(context)
	cipher := prefetch.Field(c, "cipher")
	return []reflect.Value{
		c, prefetch.Field(c, "srtpSSRCStates"), cipher, prefetch.Field(cipher, "srtpSessionSalt"), prefetch.Field(cipher, "srtpCipher"),
	}
}
