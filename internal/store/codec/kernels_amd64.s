#include "go_asm.h"
#include "textflag.h"

// The AVX-512 functions process 8 elements at a time with masked loads and stores, so they
// touch no memory outside their slices. They use only Z16 to Z31, which need no VZEROUPPER.

// SET_MASK sets mask to the low min(count, 64) bits. It overwrites BX and DX.
#define SET_MASK(count, mask) \
	MOVQ    $64, DX;    \
	CMPQ    count, DX;  \
	CMOVQLT count, DX;  \
	MOVQ    $-1, BX;    \
	BZHIQ   DX, BX, BX; \
	KMOVQ   BX, mask

// REDUCE combines the 8 elements of vector with operation and stores the result.
#define REDUCE(operation, vector, destination) \
	VALIGNQ   $4, vector, vector, Z16; \
	operation Z16, vector, vector;     \
	VALIGNQ   $2, vector, vector, Z16; \
	operation Z16, vector, vector;     \
	VALIGNQ   $1, vector, vector, Z16; \
	operation Z16, vector, Z16;        \
	VMOVQ     X16, destination

// func scaleDecimalsAVX512(integers []int64, values []float64, power float64) int
TEXT ·scaleDecimalsAVX512(SB), NOSPLIT, $0-64
	MOVQ         integers_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VBROADCASTSD power+48(FP), Z20
	MOVQ         CX, ret+56(FP)
	XORQ         AX, AX

loop:
	SET_MASK(CX, K1)
	VMOVUPD.Z (SI)(AX*8), K1, Z16
	VMULPD    Z20, Z16, Z17
	VCVTPD2QQ Z17, Z17
	VMOVDQU64 Z17, K1, (DI)(AX*8)
	VCVTQQ2PD Z17, Z17
	VDIVPD    Z20, Z17, Z17
	VPCMPQ    $4, Z16, Z17, K1, K2 // Not equal.
	KMOVB     K2, DX
	TESTL     DX, DX
	JNZ       inexact
	ADDQ      $8, AX
	SUBQ      $8, CX
	JGT       loop
	RET

inexact:
	BSFL DX, DX
	ADDQ DX, AX
	MOVQ AX, ret+56(FP)
	RET

// func computeDifferencesAVX512(deltas, values []int64, summary *differenceSummary)
TEXT ·computeDifferencesAVX512(SB), NOSPLIT, $0-56
	MOVQ         deltas_base+0(FP), DI
	MOVQ         deltas_len+8(FP), CX
	MOVQ         values_base+24(FP), SI
	MOVQ         summary+48(FP), AX
	VPBROADCASTQ (SI), Z20            // minValue
	VMOVDQA64    Z20, Z21             // maxValue
	VPXORQ       Z25, Z25, Z25        // changedBits
	VPTERNLOGQ   $0xff, Z25, Z25, Z24 // minUnsignedDelta
	VPSRLQ       $1, Z24, Z22         // minDelta
	VPSLLQ       $63, Z24, Z23        // maxDelta
	XORQ         R8, R8               // negativeCount

loop:
	SET_MASK(CX, K1)
	VMOVDQU64.Z (SI), K1, Z17
	VMOVDQU64.Z 8(SI), K1, Z16
	VPSUBQ      Z17, Z16, Z17
	VMOVDQU64   Z17, K1, (DI)
	VPMINSQ     Z16, Z20, K1, Z20
	VPMAXSQ     Z16, Z21, K1, Z21
	VPMINSQ     Z17, Z22, K1, Z22
	VPMAXSQ     Z17, Z23, K1, Z23
	VPMINUQ     Z17, Z24, K1, Z24
	VPORQ       Z17, Z25, Z25
	VPMOVQ2M    Z17, K2
	KMOVB       K2, DX
	POPCNTL     DX, DX
	ADDQ        DX, R8
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $8, CX
	JGT         loop

	REDUCE(VPMINSQ, Z20, differenceSummary_minValue(AX))
	REDUCE(VPMAXSQ, Z21, differenceSummary_maxValue(AX))
	REDUCE(VPMINSQ, Z22, differenceSummary_minDelta(AX))
	REDUCE(VPMAXSQ, Z23, differenceSummary_maxDelta(AX))
	REDUCE(VPMINUQ, Z24, differenceSummary_minUnsignedDelta(AX))
	REDUCE(VPORQ, Z25, differenceSummary_changedBits(AX))
	MOVQ R8, differenceSummary_negativeCount(AX)
	RET

// func packResidualsAVX512(output []byte, differences []int64, base int64, shift, width uint)
// 8 residuals are narrowed to 16 bits, and each half is compressed by one PEXT.
TEXT ·packResidualsAVX512(SB), NOSPLIT, $0-72
	MOVQ         output_base+0(FP), DI
	MOVQ         differences_base+24(FP), SI
	MOVQ         differences_len+32(FP), CX
	VPBROADCASTQ base+48(FP), Z20
	VPBROADCASTQ shift+56(FP), Z21
	MOVQ         width+64(FP), R8
	MOVQ         $0x0001000100010001, AX
	SHLXQ        R8, AX, R9
	SUBQ         AX, R9                  // width bits in each 16
	LEAQ         (R8*4), R10
	MOVQ         R10, R11
	NEGQ         R11

loop:
	SET_MASK(CX, K1)
	VMOVDQU64.Z (SI), K1, Z16
	VPSUBQ.Z    Z20, Z16, K1, Z16
	VPSRLVQ     Z21, Z16, Z16
	VPMOVQW     Z16, X16
	VMOVQ       X16, AX
	VPEXTRQ     $1, X16, BX
	PEXTQ       R9, AX, AX
	PEXTQ       R9, BX, BX
	SHLXQ       R10, BX, DX
	ORQ         DX, AX
	SHRXQ       R11, BX, BX
	MOVQ        AX, (DI)
	MOVQ        BX, 8(DI)
	ADDQ        R8, DI
	ADDQ        $64, SI
	SUBQ        $8, CX
	JGT         loop
	RET

// func scaleDecimalsAVX2(integers []int64, values []float64, power float64) int
// Adding 1.5 * 2^52 rounds a value below 2^51 to an integer, and leaves that in the low bits.
TEXT ·scaleDecimalsAVX2(SB), NOSPLIT, $0-64
	MOVQ         integers_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VBROADCASTSD power+48(FP), Y4
	MOVQ         $0x4338000000000000, AX
	VMOVQ        AX, X5
	VPBROADCASTQ X5, Y5
	LEAQ         -4(CX), DX
	XORL         AX, AX

loop:
	// The last vector overlaps the previous one.
	CMPQ    AX, DX
	CMOVQGT DX, AX
	VMOVUPD (SI)(AX*8), Y0
	VMULPD  Y4, Y0, Y1
	VADDPD  Y5, Y1, Y1
	VPSUBQ  Y5, Y1, Y2
	VMOVDQU Y2, (DI)(AX*8)
	VPXOR   Y5, Y1, Y2
	VPSRLQ  $52, Y2, Y2    // not 0 if the value is too large
	VSUBPD  Y5, Y1, Y1
	VDIVPD  Y4, Y1, Y1
	VPXOR   Y0, Y1, Y1
	VPOR    Y2, Y1, Y1
	VPTEST  Y1, Y1
	JNZ     done
	ADDQ    $4, AX
	CMPQ    AX, CX
	JLT     loop

done:
	MOVQ AX, ret+56(FP)
	VZEROUPPER
	RET
