//go:build !purego

#include "textflag.h"

// The shuffle that reverses a block's bytes.
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// What is added to a counter for each block of a vector.
DATA steps<>+0(SB)/4, $1
DATA steps<>+16(SB)/4, $2
DATA steps<>+32(SB)/4, $3
DATA steps<>+48(SB)/4, $4
GLOBL steps<>(SB), RODATA|NOPTR, $64

// MASK sets K1 to the first n bytes of a vector, or all of them. n is from 1 to 256.
#define MASK(n) \
	MOVL    $64, R10;    \
	CMPQ    n, R10;      \
	CMOVQLT n, R10;      \
	MOVQ    $-1, R11;    \
	BZHIQ   R10, R11, R11; \
	KMOVQ   R11, K1

// COUNT puts the next four counters in z, XORed with the first round's key.
#define COUNT(z) \
	VPSHUFB Z8, Z9, z;  \
	VPADDD  Z10, Z9, Z9; \
	VPXORQ  Z11, z, z

// func subWord(word uint32) uint32
TEXT ·subWord(SB), NOSPLIT, $0-12
	MOVL            word+0(FP), AX
	MOVQ            AX, X0
	PSHUFD          $0, X0, X0
	AESKEYGENASSIST $0, X0, X0
	MOVQ            X0, AX
	MOVL            AX, ret+8(FP)
	RET

// func counterMode(schedule *[15]block, rounds int, high, low uint64, first *block, dst, src []byte)
TEXT ·counterMode(SB), NOSPLIT, $0-88
	MOVQ schedule+0(FP), AX
	MOVQ rounds+8(FP), BX
	MOVQ first+32(FP), R8
	MOVQ dst_base+40(FP), DI
	MOVQ src_base+64(FP), SI
	MOVQ src_len+72(FP), CX
	SHLQ $4, BX
	ADDQ AX, BX                        // the last round's key

	VBROADCASTI32X4 reverse<>(SB), Z8
	VPBROADCASTQ    low+24(FP), Z9
	VPBROADCASTQ    high+16(FP), Z0
	VPUNPCKLQDQ     Z0, Z9, Z9
	VBROADCASTI32X4 steps<>+48(SB), Z10
	VBROADCASTI32X4 (AX), Z11
	VBROADCASTI32X4 (BX), Z12
	VPSHUFB         X8, X9, X0
	VPXOR           X11, X0, X0
	VPADDD          steps<>(SB), Z9, Z9 // the next four counters, reversed
	LEAQ            16(AX), DX

firstRound:
	VAESENC     (DX), X0, X0
	ADDQ        $16, DX
	CMPQ        DX, BX
	JB          firstRound
	VAESENCLAST X12, X0, X0
	VMOVDQU     X0, (R8)

four:
	CMPQ CX, $256
	JB   one
	COUNT(Z0)
	COUNT(Z1)
	COUNT(Z2)
	COUNT(Z3)
	LEAQ 16(AX), DX

fourRound:
	VBROADCASTI32X4 (DX), Z4
	VAESENC         Z4, Z0, Z0
	VAESENC         Z4, Z1, Z1
	VAESENC         Z4, Z2, Z2
	VAESENC         Z4, Z3, Z3
	ADDQ            $16, DX
	CMPQ            DX, BX
	JB              fourRound
	VAESENCLAST     Z12, Z0, Z0
	VAESENCLAST     Z12, Z1, Z1
	VAESENCLAST     Z12, Z2, Z2
	VAESENCLAST     Z12, Z3, Z3
	VPXORQ          (SI), Z0, Z0
	VPXORQ          64(SI), Z1, Z1
	VPXORQ          128(SI), Z2, Z2
	VPXORQ          192(SI), Z3, Z3
	VMOVDQU64       Z0, (DI)
	VMOVDQU64       Z1, 64(DI)
	VMOVDQU64       Z2, 128(DI)
	VMOVDQU64       Z3, 192(DI)
	ADDQ            $256, SI
	ADDQ            $256, DI
	SUBQ            $256, CX
	JMP             four

one:
	TESTQ CX, CX
	JLE   done
	COUNT(Z0)
	LEAQ  16(AX), DX

oneRound:
	VBROADCASTI32X4 (DX), Z4
	VAESENC         Z4, Z0, Z0
	ADDQ            $16, DX
	CMPQ            DX, BX
	JB              oneRound
	VAESENCLAST     Z12, Z0, Z0
	MASK(CX)
	VMOVDQU8.Z      (SI), K1, Z1
	VPXORQ          Z1, Z0, Z0
	VMOVDQU8        Z0, K1, (DI)
	ADDQ            $64, SI
	ADDQ            $64, DI
	SUBQ            $64, CX
	JMP             one

done:
	VZEROUPPER
	RET

// func absorb(h *powers, sum *block, data []byte)
//
// It takes up to 16 blocks at a time. Each is multiplied by the power that
// leaves the first power for the last, and the products are reduced together.
TEXT ·absorb(SB), NOSPLIT, $0-40
	MOVQ            h+0(FP), AX
	MOVQ            sum+8(FP), DI
	MOVQ            data_base+16(FP), SI
	MOVQ            data_len+24(FP), CX
	VBROADCASTI32X4 reverse<>(SB), Z8
	MOVQ            $0xc200000000000000, BX // the field's polynomial
	VPBROADCASTQ    BX, Z9
	VMOVDQU         (DI), X0

group:
	TESTQ   CX, CX
	JZ      done
	MOVL    $256, BX
	CMPQ    CX, BX
	CMOVQLT CX, BX          // this group's bytes
	SUBQ    BX, CX
	MOVL    $256, DX
	SUBQ    BX, DX
	ANDQ    $~15, DX
	ADDQ    AX, DX          // its first block's power
	VPXOR   X1, X1, X1      // the products' low,
	VPXOR   X2, X2, X2      // middle
	VPXOR   X3, X3, X3      // and high 128 bits

vector:
	MASK(BX)
	VMOVDQU8.Z (SI), K1, Z4
	VPSHUFB    Z8, Z4, Z4
	VPXORQ     Z0, Z4, Z4   // the sum so far goes into the first block
	VPXOR      X0, X0, X0
	VMOVDQU64  (DX), Z5
	VPCLMULQDQ $0x00, Z5, Z4, Z6
	VPCLMULQDQ $0x11, Z5, Z4, Z7
	VPXORQ     Z6, Z1, Z1
	VPXORQ     Z7, Z3, Z3
	VPCLMULQDQ $0x01, Z5, Z4, Z6
	VPCLMULQDQ $0x10, Z5, Z4, Z7
	VPTERNLOGQ $0x96, Z6, Z7, Z2 // the XOR of all three
	ADDQ       $64, SI
	ADDQ       $64, DX
	SUBQ       $64, BX
	JG         vector

	// Montgomery's reduction: low into middle, and middle into high.
	VPCLMULQDQ $0x00, Z9, Z1, Z4
	VPSHUFD    $0x4e, Z1, Z1
	VPTERNLOGQ $0x96, Z4, Z1, Z2
	VPCLMULQDQ $0x00, Z9, Z2, Z4
	VPSHUFD    $0x4e, Z2, Z2
	VPTERNLOGQ $0x96, Z4, Z2, Z3

	VEXTRACTI64X4 $1, Z3, Y4
	VPXOR         Y4, Y3, Y3
	VEXTRACTI128  $1, Y3, X4
	VPXOR         X4, X3, X0
	JMP           group

done:
	VMOVDQU X0, (DI)
	VZEROUPPER
	RET
