package entropy

import "math/bits"

// Context is one of CABAC's adaptive models: twice pStateIdx, plus valMPS.
type Context uint8

// NewContext follows H.264 §9.3.1.1.
func NewContext(m, n, qp int) Context {
	state := min(max(m*min(max(qp, 0), 51)>>4+n, 1), 126)
	if state <= 63 {
		return Context(2 * (63 - state))
	}
	return Context(2*(state-64) + 1)
}

// CABAC is the arithmetic decoder of H.264 §9.3.3.2 and H.265 §9.3.4.3.
// From Start until Terminate is true it has read ahead, and its Bits may not be read.
type CABAC struct {
	Bits
	span   uint64 // codIRange
	offset uint64 // codIOffset, and then the bits that were read ahead
	ahead  int
}

// Reset is that of Bits, and ends any arithmetic code.
func (c *CABAC) Reset(payload []byte) {
	c.Bits.Reset(payload)
	c.ahead = 0
}

// Start begins to decode at the next whole byte.
func (c *CABAC) Start() {
	c.Align()
	c.span, c.offset, c.ahead = 510, uint64(c.AtMost(c.U(9), 509)), 0
}

// OK is that of Bits, but for what was only read ahead.
func (c *CABAC) OK() bool { return !c.bad && c.at-c.ahead <= 8*len(c.data) }

func (c *CABAC) refill() {
	c.offset = c.offset<<32 | uint64(c.Peek(32))
	c.at += 32
	c.ahead += 32
}

// Bin decodes one decision. It has no branch on the outcome, which by design cannot be predicted.
func (c *CABAC) Bin(context *Context) int {
	step := &steps[*context&127][c.span>>6&3]
	most := c.span - uint64(step.least)
	scaled := most << (c.ahead & 63)
	isLeast := uint64(int64(scaled-c.offset-1) >> 63)
	c.offset -= scaled & isLeast
	// Both ways are worked out while the comparison runs, since the next decision waits for the span.
	mostShift := most>>8 ^ 1
	span := most << (mostShift & 63)
	c.span = span ^ (span^uint64(step.renormalised))&isLeast
	bin := (uint64(*context) ^ isLeast) & 1
	*context = step.next[isLeast&1]
	if c.ahead -= int(mostShift ^ (mostShift^uint64(step.shift))&isLeast); c.ahead < 0 {
		c.refill()
	}
	return int(bin)
}

// Is decodes a flag.
func (c *CABAC) Is(context *Context) bool { return c.Bin(context) == 1 }

// Bypass decodes so many bins that have no context, up to 24.
func (c *CABAC) Bypass(n int) int {
	if c.ahead -= n; c.ahead < 0 {
		c.refill()
	}
	scaled := c.span << (c.ahead & 63)
	value := c.offset / scaled
	c.offset -= value * scaled
	return int(value)
}

// SkipSign passes over one such bin.
func (c *CABAC) SkipSign() {
	if c.ahead--; c.ahead < 0 {
		c.refill()
	}
	scaled := c.span << (c.ahead & 63)
	c.offset -= scaled & uint64(int64(scaled-c.offset-1)>>63)
}

// Ones decodes a truncated unary code of such bins.
func (c *CABAC) Ones(most int) (n int) {
	for ; n < most; n++ {
		if c.ahead--; c.ahead < 0 {
			c.refill()
		}
		scaled := c.span << (c.ahead & 63)
		if c.offset < scaled {
			break
		}
		c.offset -= scaled
	}
	return n
}

// Golomb decodes an Exp-Golomb code of such bins, of order k.
func (c *CABAC) Golomb(k int) int {
	longest := 24 - k // no value in either standard needs as many bits
	n := c.AtMost(c.Ones(longest+1), longest)
	return (1<<n-1)<<k + c.Bypass(n+k)
}

// Terminate decodes the bin that may end the arithmetic code. If it does, Bits go on from the next whole byte.
// The last bit of the code is always a one. Those after it should be zeros, but x264 sets the last at random.
func (c *CABAC) Terminate() bool {
	if c.span -= 2; c.offset >= c.span<<c.ahead {
		c.at, c.offset, c.ahead = c.at-c.ahead-1, 0, 0
		c.Require(c.Flag())
		c.Align()
		return true
	}
	if c.span < 256 {
		c.span <<= 1
		if c.ahead--; c.ahead < 0 {
			c.refill()
		}
	}
	return false
}

// rangeLPS is H.264's table 9-44.
var rangeLPS = [64][4]uint8{
	{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195}, {111, 135, 160, 185}, {105, 128, 152, 175}, {100, 122, 144, 166},
	{95, 116, 137, 158}, {90, 110, 130, 150}, {85, 104, 123, 142}, {81, 99, 117, 135}, {77, 94, 111, 128}, {73, 89, 105, 122}, {69, 85, 100, 116}, {66, 80, 95, 110},
	{62, 76, 90, 104}, {59, 72, 86, 99}, {56, 69, 81, 94}, {53, 65, 77, 89}, {51, 62, 73, 85}, {48, 59, 69, 80}, {46, 56, 66, 76}, {43, 53, 63, 72},
	{41, 50, 59, 69}, {39, 48, 56, 65}, {37, 45, 54, 62}, {35, 43, 51, 59}, {33, 41, 48, 56}, {32, 39, 46, 53}, {30, 37, 43, 50}, {29, 35, 41, 48},
	{27, 33, 39, 45}, {26, 31, 37, 43}, {24, 30, 35, 41}, {23, 28, 33, 39}, {22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33}, {19, 23, 27, 31},
	{18, 22, 26, 30}, {17, 21, 25, 28}, {16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24}, {14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21},
	{12, 14, 17, 20}, {11, 14, 16, 19}, {11, 13, 15, 18}, {10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14}, {8, 10, 12, 14},
	{8, 9, 11, 13}, {7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11}, {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9}, {2, 2, 2, 2},
}

// transitions gives a context's next state after its more probable symbol, and after the other (H.264's table 9-45).
var transitions = func() (next [2][128]Context) {
	afterLPS := [64]Context{
		0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24,
		24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38, 63,
	}
	for c := range Context(128) {
		next[0][c], next[1][c] = min(c>>1+1, 62)<<1|c&1, afterLPS[c>>1]<<1|c&1
	}
	next[1][0], next[1][1] = 1, 0
	return next
}()

// step is all that a decision needs of the tables.
type step struct {
	least, shift uint8  // the less probable symbol's span, and by how many bits that is renormalised
	renormalised uint16 // the span after that
	next         [2]Context
	_            uint16
}

// steps has one for each context and quarter of the span.
var steps = func() (all [128][4]step) {
	for state := range all {
		for quarter, least := range rangeLPS[state>>1] {
			shift := 9 - bits.Len8(least)
			all[state][quarter] = step{least: least, shift: uint8(shift), renormalised: uint16(least) << shift, next: [2]Context{transitions[0][state], transitions[1][state]}}
		}
	}
	return all
}()
