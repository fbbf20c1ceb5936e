#include "textflag.h"

// func Prefetch(first, second unsafe.Pointer)
TEXT ·Prefetch(SB), NOSPLIT, $0-16
	MOVQ       first+0(FP), AX
	MOVQ       second+8(FP), BX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	RET

// func PrefetchRange(start unsafe.Pointer, size int)
TEXT ·PrefetchRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        loop
	RET

// func prefetchPointers(pointers unsafe.Pointer, count int)
TEXT ·prefetchPointers(SB), NOSPLIT, $0-16
	MOVQ pointers+0(FP), AX
	MOVQ count+8(FP), CX

loop:
	MOVQ       (AX), BX
	PREFETCHT0 (BX)
	ADDQ       $8, AX
	DECQ       CX
	JNZ        loop
	RET
