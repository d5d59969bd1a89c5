//go:build !purego

#include "textflag.h"

// func hasSHA() bool
TEXT ·hasSHA(SB), NOSPLIT, $0-1
	MOVB $0, ret+0(FP)
	XORL AX, AX
	CPUID
	CMPL AX, $7
	JB   done
	MOVL $7, AX
	XORL CX, CX
	CPUID
	BTL  $29, BX
	SETCS ret+0(FP)

done:
	RET

// The first hash has its state in X1 and X2, and 16 words of its message in X3 to X6.
// The second has X7 and X8, and X9 to X12. X13 is scratch, and X14 swaps bytes.

// LOAD reads four words of each message.
#define LOAD(i, a, b) \
	MOVOU  (16*i)(SI), a; \
	MOVOU  (16*i)(DI), b; \
	PSHUFB X14, a;        \
	PSHUFB X14, b

#define FOUR_ROUNDS(i, words, abef, cdgh) \
	MOVOU       (16*i)(DX), X0; \
	PADDD       words, X0;      \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0;  \
	SHA256RNDS2 X0, cdgh, abef

// ROUNDS does four rounds of each hash.
#define ROUNDS(i, a, b) \
	FOUR_ROUNDS(i, a, X1, X2); \
	FOUR_ROUNDS(i, b, X7, X8)

// EXTEND replaces the oldest four of 16 words by the next four.
#define EXTEND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;      \
	MOVO       w3, X13;     \
	PALIGNR    $4, w2, X13; \
	PADDD      X13, w0;     \
	SHA256MSG2 w3, w0

// SIXTEEN does 16 rounds of each hash on new words.
#define SIXTEEN(i) \
	EXTEND(X3, X4, X5, X6); EXTEND(X9, X10, X11, X12); ROUNDS((i+0), X3, X9);  \
	EXTEND(X4, X5, X6, X3); EXTEND(X10, X11, X12, X9); ROUNDS((i+1), X4, X10); \
	EXTEND(X5, X6, X3, X4); EXTEND(X11, X12, X9, X10); ROUNDS((i+2), X5, X11); \
	EXTEND(X6, X3, X4, X5); EXTEND(X12, X9, X10, X11); ROUNDS((i+3), X6, X12)

// ADD_STATE adds a half of the state from before the block, and stores the sum.
#define ADD_STATE(place, half) \
	MOVOU place, X13; \
	PADDD X13, half;  \
	MOVOU half, place

DATA swap<>+0(SB)/8, $0x0405060700010203
DATA swap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL swap<>(SB), RODATA|NOPTR, $16

// func blockPairs(stateA, stateB *state, a, b []byte)
TEXT ·blockPairs(SB), NOSPLIT, $0-64
	MOVQ  stateA+0(FP), AX
	MOVQ  stateB+8(FP), BX
	MOVQ  a_base+16(FP), SI
	MOVQ  a_len+24(FP), CX
	MOVQ  b_base+40(FP), DI
	LEAQ  ·roundConstants(SB), DX
	MOVOU swap<>(SB), X14
	MOVOU (AX), X1
	MOVOU 16(AX), X2
	MOVOU (BX), X7
	MOVOU 16(BX), X8

block:
	SUBQ $64, CX
	JB   done
	LOAD(0, X3, X9)
	ROUNDS(0, X3, X9)
	LOAD(1, X4, X10)
	ROUNDS(1, X4, X10)
	LOAD(2, X5, X11)
	ROUNDS(2, X5, X11)
	LOAD(3, X6, X12)
	ROUNDS(3, X6, X12)
	SIXTEEN(4)
	SIXTEEN(8)
	SIXTEEN(12)
	ADD_STATE((AX), X1)
	ADD_STATE(16(AX), X2)
	ADD_STATE((BX), X7)
	ADD_STATE(16(BX), X8)
	ADDQ $64, SI
	ADDQ $64, DI
	JMP  block

done:
	RET
