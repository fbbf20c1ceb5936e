#include "go_asm.h"
#include "textflag.h"

// func compareBucketsAVX2(lower, upper *float64, ranks, indexes, irregular *int64, count int)
// count is a positive multiple of 4.
TEXT ·compareBucketsAVX2(SB), NOSPLIT, $0-48
	MOVQ lower+0(FP), SI
	MOVQ upper+8(FP), DI
	MOVQ ranks+16(FP), R8
	MOVQ indexes+24(FP), R9
	MOVQ irregular+32(FP), R10
	MOVQ count+40(FP), CX
	MOVQ $const_minIncreaseBits, AX
	VMOVQ AX, X7
	VPBROADCASTQ X7, Y7
	XORQ AX, AX

loop:
	VMOVDQU (SI)(AX*8), Y0
	VMOVDQU (DI)(AX*8), Y1
	VPSUBQ  Y0, Y1, Y2          // increase
	VPSUBQ  Y1, Y0, Y3          // -increase
	VPSUBQ  Y7, Y2, Y4          // increase - minIncreaseBits
	VPAND   Y3, Y4, Y4
	VPOR    Y1, Y2, Y2
	VPOR    Y2, Y4, Y4
	VPOR    (R10)(AX*8), Y4, Y4
	VMOVDQU Y4, (R10)(AX*8)
	VPSUBQ  (R8)(AX*8), Y0, Y0  // lower - rank
	VPSRLQ  $63, Y0, Y0
	VPADDQ  (R9)(AX*8), Y0, Y0
	VMOVDQU Y0, (R9)(AX*8)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JLT     loop
	VZEROUPPER
	RET
