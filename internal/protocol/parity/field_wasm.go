package parity

// The library has no assembly for WebAssembly. It would build a table of 32 MB
// at the first parity packet, and add a fifth to what a browser downloads.
var field = newPlainField()

func inverse(x byte) byte { return field.inverse[x] }
