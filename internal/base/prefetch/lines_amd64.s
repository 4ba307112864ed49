#include "textflag.h"

// func lines(start unsafe.Pointer, size uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $~63, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func linesToWrite(start unsafe.Pointer, size uintptr)
TEXT ·linesToWrite(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $~63, AX

next:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func addresses(first *uintptr, count int)
TEXT ·addresses(SB), NOSPLIT, $0-16
	MOVQ first+0(FP), AX
	MOVQ count+8(FP), BX

next:
	DECQ       BX
	JS         done
	MOVQ       (AX)(BX*8), CX
	PREFETCHT0 (CX)
	JMP        next

done:
	RET
