#include "go_asm.h"
#include "textflag.h"

// These functions process 8 elements at a time with masked loads and stores, so they
// touch no memory outside their slices. They use only Z16 to Z31, which need no VZEROUPPER.

DATA laneIndexes<>+0(SB)/8, $0x0
DATA laneIndexes<>+8(SB)/8, $0x1
DATA laneIndexes<>+16(SB)/8, $0x2
DATA laneIndexes<>+24(SB)/8, $0x3
DATA laneIndexes<>+32(SB)/8, $0x4
DATA laneIndexes<>+40(SB)/8, $0x5
DATA laneIndexes<>+48(SB)/8, $0x6
DATA laneIndexes<>+56(SB)/8, $0x7
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $64

// lowByteSpread makes VPSHUFB copy the low byte of each element to its 8 bytes.
DATA lowByteSpread<>+0(SB)/8, $0x0
DATA lowByteSpread<>+8(SB)/8, $0x808080808080808
DATA lowByteSpread<>+16(SB)/8, $0x0
DATA lowByteSpread<>+24(SB)/8, $0x808080808080808
DATA lowByteSpread<>+32(SB)/8, $0x0
DATA lowByteSpread<>+40(SB)/8, $0x808080808080808
DATA lowByteSpread<>+48(SB)/8, $0x0
DATA lowByteSpread<>+56(SB)/8, $0x808080808080808
GLOBL lowByteSpread<>(SB), RODATA|NOPTR, $64

// SET_MASK sets mask to the low min(count, 64) bits. It overwrites BX and DX.
#define SET_MASK(count, mask) \
	MOVQ    $64, DX;    \
	CMPQ    count, DX;  \
	CMOVQLT count, DX;  \
	MOVQ    $-1, BX;    \
	BZHIQ   DX, BX, BX; \
	KMOVQ   BX, mask

// RUNNING_SUM replaces Z16 by its running sums plus carry, and updates carry.
// Z30 is zero and Z31 holds 7 in each element.
#define RUNNING_SUM(carry) \
	VALIGNQ $7, Z30, Z16, Z17; \
	VPADDQ  Z17, Z16, Z16;     \
	VALIGNQ $6, Z30, Z16, Z17; \
	VPADDQ  Z17, Z16, Z16;     \
	VALIGNQ $4, Z30, Z16, Z17; \
	VPADDQ  Z17, Z16, Z16;     \
	VPERMQ  Z16, Z31, Z17;     \
	VPADDQ  carry, Z16, Z16;   \
	VPADDQ  Z17, carry, carry

// REDUCE combines the 8 elements of vector with operation and stores the result.
#define REDUCE(operation, vector, destination) \
	VALIGNQ   $4, vector, vector, Z16; \
	operation Z16, vector, vector;     \
	VALIGNQ   $2, vector, vector, Z16; \
	operation Z16, vector, vector;     \
	VALIGNQ   $1, vector, vector, Z16; \
	operation Z16, vector, Z16;        \
	VMOVQ     X16, destination

// func unpackAVX512(job *unpackJob)
// 8 residuals take width bytes, so one byte permutation serves every group.
TEXT ·unpackAVX512(SB), NOSPLIT, $0-8
	MOVQ  job+0(FP), AX
	MOVQ  unpackJob_output(AX), DI
	MOVQ  (unpackJob_output+8)(AX), CX
	TESTQ CX, CX
	JZ    done
	MOVQ  unpackJob_packed(AX), SI
	MOVQ  (unpackJob_packed+8)(AX), R8
	MOVQ  unpackJob_width(AX), R9
	MOVQ  unpackJob_order(AX), R10
	MOVQ  unpackJob_divisor(AX), R11
	MOVQ  $0x3ff0000000000000, R12 // 1.0

	VPXORQ       Z30, Z30, Z30
	MOVQ         $7, DX
	VPBROADCASTQ DX, Z31
	MOVQ         $0x0706050403020100, DX
	VPBROADCASTQ DX, Z17
	VPBROADCASTQ R9, Z16
	VPMULUDQ     laneIndexes<>(SB), Z16, Z18
	VPSRLQ       $3, Z18, Z19
	VPSHUFB      lowByteSpread<>(SB), Z19, Z19
	VPADDB       Z17, Z19, Z19                 // The byte permutation.
	VPANDQ       Z31, Z18, Z18                 // The bit offset in the first byte.
	VPTERNLOGQ   $0xff, Z30, Z30, Z20
	VPSLLVQ      Z16, Z20, Z20                 // The bits above width.
	VPBROADCASTQ unpackJob_shift(AX), Z21
	VPBROADCASTQ unpackJob_base(AX), Z22
	VPBROADCASTQ unpackJob_value(AX), Z23
	VPBROADCASTQ unpackJob_delta(AX), Z24
	VPBROADCASTQ R11, Z25

loop:
	CMPQ      R8, $64
	JLT       partial
	VMOVDQU64 (SI), Z16

loaded:
	VPERMB  Z16, Z19, Z16
	VPSRLVQ Z18, Z16, Z16
	VPANDNQ Z16, Z20, Z16
	VPSLLVQ Z21, Z16, Z16
	VPADDQ  Z22, Z16, Z16
	CMPQ    R10, $1
	JLT     convert
	JEQ     first_order
	RUNNING_SUM(Z24)

first_order:
	RUNNING_SUM(Z23)

convert:
	TESTQ     R11, R11
	JZ        store
	VCVTQQ2PD Z16, Z16
	CMPQ      R11, R12
	JEQ       store
	VDIVPD    Z25, Z16, Z16

store:
	CMPQ      CX, $8
	JLE       last
	VMOVDQU64 Z16, (DI)
	ADDQ      $64, DI
	ADDQ      R9, SI
	SUBQ      R9, R8
	SUBQ      $8, CX
	JMP       loop

partial:
	MOVQ       $-1, BX
	BZHIQ      R8, BX, BX
	KMOVQ      BX, K1
	VMOVDQU8.Z (SI), K1, Z16
	JMP        loaded

last:
	SET_MASK(CX, K1)
	VMOVDQU64 Z16, K1, (DI)

done:
	RET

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
