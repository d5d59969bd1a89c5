#include "textflag.h"

// func lines(start unsafe.Pointer, size uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	TESTQ AX, AX
	JZ   done
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	// PREFETCHW (AX), which also takes the line from the core that last wrote it.
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08
	ADDQ $64, AX
	CMPQ AX, BX
	JB   next

done:
	RET

// func linesAt(start, size uintptr)
TEXT ·linesAt(SB), NOSPLIT, $0-16
	JMP ·lines(SB)
