#include "go_asm.h"
#include "textflag.h"

// RUNNING_SUM replaces Y0 by its running sums plus carry, and updates carry. Y15 holds 7.
#define RUNNING_SUM(carry) \
	VPSLLDQ    $4, Y0, Y1;        \
	VPADDD     Y1, Y0, Y0;        \
	VPSLLDQ    $8, Y0, Y1;        \
	VPADDD     Y1, Y0, Y0;        \
	VPSHUFD    $0xff, Y0, Y1;     \
	VPERM2I128 $0x08, Y1, Y1, Y1; \
	VPADDD     Y1, Y0, Y0;        \
	VPERMD     Y0, Y15, Y1;       \
	VPADDD     carry, Y0, Y0;     \
	VPADDD     Y1, carry, carry

// func unpackNarrowAVX2(job *unpackJob, layout *narrowLayout)
TEXT ·unpackNarrowAVX2(SB), NOSPLIT, $0-16
	MOVQ         job+0(FP), AX
	MOVQ         layout+8(FP), BX
	VMOVDQU      narrowLayout_bytes(BX), Y8
	VMOVDQU      narrowLayout_shifts(BX), Y9
	MOVQ         unpackJob_output(AX), DI
	MOVQ         (unpackJob_output+8)(AX), CX
	MOVQ         unpackJob_packed(AX), SI
	MOVQ         unpackJob_width(AX), R9
	MOVQ         R9, R8
	SHRQ         $1, R8
	MOVQ         unpackJob_order(AX), R10
	MOVQ         $0x3ff0000000000000, R11      // 1.0
	SUBQ         unpackJob_divisor(AX), R11
	VPCMPEQD     Y10, Y10, Y10
	VPSRLD       $29, Y10, Y15
	VPBROADCASTD unpackJob_width(AX), Y0
	VPSLLVD      Y0, Y10, Y10                  // the bits above width
	VPBROADCASTD unpackJob_shift(AX), Y11
	VPBROADCASTD unpackJob_base(AX), Y12
	VPBROADCASTD unpackJob_delta(AX), Y13
	VPXOR        Y14, Y14, Y14
	VCVTSI2SDQ   unpackJob_value(AX), X14, X7
	VBROADCASTSD X7, Y7
	VBROADCASTSD unpackJob_divisor(AX), Y6

loop:
	VMOVDQU     (SI), X0
	VINSERTI128 $1, (SI)(R8*1), Y0, Y0
	VPSHUFB     Y8, Y0, Y0
	VPSRLVD     Y9, Y0, Y0
	VPANDN      Y0, Y10, Y0
	VPSLLVD     Y11, Y0, Y0
	VPADDD      Y12, Y0, Y0
	CMPQ        R10, $1
	JEQ         firstOrder
	RUNNING_SUM(Y13)

firstOrder:
	RUNNING_SUM(Y14)
	VEXTRACTI128 $1, Y0, X1
	VCVTDQ2PD    X0, Y0
	VCVTDQ2PD    X1, Y1
	VADDPD       Y7, Y0, Y0
	VADDPD       Y7, Y1, Y1
	TESTQ        R11, R11
	JZ           store
	VDIVPD       Y6, Y0, Y0
	VDIVPD       Y6, Y1, Y1

store:
	CMPQ    CX, $8
	JLT     partial
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, 32(DI)
	ADDQ    $64, DI
	ADDQ    R9, SI
	SUBQ    $8, CX
	JNZ     loop

partial:
	TESTQ   $4, CX
	JZ      pair
	VMOVUPD Y0, (DI)
	VMOVAPD Y1, Y0
	ADDQ    $32, DI

pair:
	TESTQ        $2, CX
	JZ           single
	VMOVUPD      X0, (DI)
	VEXTRACTF128 $1, Y0, X0
	ADDQ         $16, DI

single:
	TESTQ  $1, CX
	JZ     done
	VMOVSD X0, (DI)

done:
	VZEROUPPER
	RET
