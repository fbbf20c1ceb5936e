#include "go_asm.h"
#include "textflag.h"

#define EXTRAPOLATION(field) (Kernel_extrapolation+field)

// LOAD_BOUNDS sets Y0 to the first and Y1 to the last sample index of the 8 steps
// from CX on, and K1 to the steps with two samples or more. R8 and R9 point to
// Kernel.from and Kernel.to, and every element of Y31 is -1.
#define LOAD_BOUNDS \
	VMOVDQU32 (R8)(CX*4), Y0; \
	VPADDD    (R9)(CX*4), Y31, Y1; \
	VPCMPGTD  Y0, Y1, K1

// LOCATE_SAMPLES sets base to the first of 16 consecutive samples, and offsets to the
// ascending indexes minus base. The indexes are also in memory, at bounds, plus bias.
// It jumps to gather if no 16 samples include them all. R14 is the sample count minus 16.
#define LOCATE_SAMPLES(bounds, bias, indexes, base, offsets) \
	MOVLQSX      (bounds)(CX*4), base; \
	MOVLQSX      28(bounds)(CX*4), BX; \
	SUBQ         $bias, base;          \
	CMPQ         base, R14;            \
	CMOVQGT      R14, base;            \
	SUBQ         base, BX;             \
	SUBQ         $(16+bias), BX;       \
	ANDNQ        BX, base, BX;         \
	JPL          gather;               \
	VPBROADCASTD base, Y4;             \
	VPSUBD       Y4, indexes, Y4;      \
	VPMOVZXDQ    Y4, offsets

// SET_TAIL_MASK sets K1 to the low min(DX-CX, 8) bits. It overwrites AX and BX.
#define SET_TAIL_MASK \
	MOVQ    DX, BX;     \
	SUBQ    CX, BX;     \
	MOVL    $8, AX;     \
	CMPQ    BX, AX;     \
	CMOVQGT AX, BX;     \
	MOVL    $0xff, AX;  \
	BZHIL   BX, AX, AX; \
	KMOVB   AX, K1

// EXTRAPOLATE sets the lanes K3 of Z25 to the results for the first values Z23 and the
// increases Z24. It jumps to nearZero if a counter may need CUT_OFF_AT_ZERO: if
// first - increase * Z21, which is rounded once, has the bit of Z29. Z16 to Z20 hold sampled,
// toStart, toEnd, factor and the divisor, Z21 is toStart * zeroMargin / sampled, and Z22 is 0.
#define EXTRAPOLATE(nearZero) \
	VMULPD       Z19, Z24, K3, Z25; \
	VMOVAPD      Z23, Z26;          \
	VFNMADD231PD Z21, Z24, Z26;     \
	VPTESTMQ     Z29, Z26, K3, K2;  \
	KORTESTB     K2, K2;            \
	JNE          nearZero

// CUT_OFF_AT_ZERO is extension.extrapolateCounter for the lanes K2.
#define CUT_OFF_AT_ZERO \
	VCMPPD $0x1e, Z22, Z24, K2, K2; \
	VCMPPD $0x1d, Z22, Z23, K2, K2; \
	VDIVPD Z24, Z23, Z26;           \
	VMULPD Z26, Z16, Z26;           \
	VCMPPD $0x11, Z17, Z26, K2, K2; \
	VADDPD Z26, Z16, Z26;           \
	VADDPD Z18, Z26, Z26;           \
	VDIVPD Z16, Z26, Z26;           \
	VDIVPD Z20, Z26, Z26;           \
	VMULPD Z26, Z24, K2, Z25

// func computeFactorsAVX512(k *Kernel, timestamps []int64, stepCount int, ends *[8]int64, stride, width int64, constants *[3]float64)
TEXT ·computeFactorsAVX512(SB), NOSPLIT, $0-72
	MOVQ         k+0(FP), DI
	MOVQ         timestamps_base+8(FP), SI
	MOVQ         timestamps_len+16(FP), R14
	MOVQ         Kernel_from(DI), R8
	MOVQ         Kernel_to(DI), R9
	MOVQ         EXTRAPOLATION(extrapolation_sampled)(DI), R10
	MOVQ         EXTRAPOLATION(extrapolation_toStart)(DI), R11
	MOVQ         EXTRAPOLATION(extrapolation_toEnd)(DI), R12
	MOVQ         EXTRAPOLATION(extrapolation_factor)(DI), R13
	VBROADCASTSD EXTRAPOLATION(extrapolation_divisor)(DI), Z16
	MOVQ         ends+40(FP), AX
	VMOVDQU64    (AX), Z17
	MOVQ         stride+48(FP), AX
	VPBROADCASTQ AX, Z18
	MOVQ         width+56(FP), AX
	VPBROADCASTQ AX, Z19
	MOVQ         constants+64(FP), AX
	VBROADCASTSD (AX), Z20              // milliseconds per second
	VBROADCASTSD 8(AX), Z21             // gapTolerance
	VBROADCASTSD 16(AX), Z22            // one half
	VPTERNLOGD   $0xff, Y31, Y31, Y31
	SUBQ         $16, R14
	XORQ         CX, CX

loop:
	LOAD_BOUNDS
	LOCATE_SAMPLES(R8, 0, Y0, AX, Z5)
	LOCATE_SAMPLES(R9, 1, Y1, DX, Z6)
	VMOVDQU64 (SI)(AX*8), Z2
	VPERMT2Q  64(SI)(AX*8), Z5, Z2
	VMOVDQU64 (SI)(DX*8), Z3
	VPERMT2Q  64(SI)(DX*8), Z6, Z3

loaded:
	VPSUBQ    Z2, Z3, Z6
	VCVTQQ2PD Z6, Z6
	VDIVPD    Z20, Z6, Z6       // sampled
	VPSUBD    Y0, Y1, Y7
	VCVTDQ2PD Y7, Z7
	VDIVPD    Z7, Z6, Z7        // mean gap
	VPSUBQ    Z17, Z2, Z8
	VPADDQ    Z19, Z8, Z8
	VCVTQQ2PD Z8, Z8
	VDIVPD    Z20, Z8, Z8       // toStart
	VPSUBQ    Z3, Z17, Z9
	VCVTQQ2PD Z9, Z9
	VDIVPD    Z20, Z9, Z9       // toEnd
	VMULPD    Z21, Z7, Z10
	VCMPPD    $0x1d, Z10, Z8, K2 // toStart >= tolerated gap
	VCMPPD    $0x1d, Z10, Z9, K3
	VMULPD    Z22, Z7, K2, Z8
	VMULPD    Z22, Z7, K3, Z9
	VADDPD    Z8, Z6, Z10
	VADDPD    Z9, Z10, Z10
	VDIVPD    Z6, Z10, Z10
	VDIVPD    Z16, Z10, Z10
	VMOVUPD   Z6, (R10)(CX*8)
	VMOVUPD   Z8, (R11)(CX*8)
	VMOVUPD   Z9, (R12)(CX*8)
	VMOVUPD   Z10, (R13)(CX*8)
	VPADDQ    Z18, Z17, Z17
	ADDQ      $8, CX
	CMPQ      CX, stepCount+32(FP)
	JLT       loop
	VZEROUPPER
	RET

gather:
	KMOVB      K1, K2
	VPXORQ     Z2, Z2, Z2
	VPGATHERDQ (SI)(Y0*8), K2, Z2
	VPXORQ     Z3, Z3, Z3
	VPGATHERDQ (SI)(Y1*8), K1, Z3
	JMP        loaded

// PERMUTE_SAMPLES sets Z23 to the first values and Z24 to the increases.
#define PERMUTE_SAMPLES \
	VMOVUPD  (SI)(R10*8), Z23;       \
	VPERMT2Q 64(SI)(R10*8), Z5, Z23; \
	VMOVUPD  (SI)(R11*8), Z24;       \
	VPERMT2Q 64(SI)(R11*8), Z6, Z24; \
	VSUBPD   Z23, Z24, Z24

// NEXT_SERIES stores the results and jumps to loop, unless the series was the last.
#define NEXT_SERIES(loop) \
	VMOVUPD Z25, K4, (DI);                      \
	ADDQ    extrapolationJob_rowBytes(R15), DI; \
	LEAQ    128(SI)(R14*8), SI;                 \
	DECQ    R12;                                \
	JNZ     loop

// func extrapolateAVX512(k *Kernel, job *extrapolationJob)
// The outer loop is over vectors of steps, so that the series share their constants.
TEXT ·extrapolateAVX512(SB), NOSPLIT, $0-16
	MOVQ         k+0(FP), R13
	MOVQ         job+8(FP), R15
	MOVQ         Kernel_from(R13), R8
	MOVQ         Kernel_to(R13), R9
	MOVQ         (Kernel_from+8)(R13), DX
	MOVQ         extrapolationJob_sampleCount(R15), R14
	SUBQ         $16, R14
	VBROADCASTSD EXTRAPOLATION(extrapolation_divisor)(R13), Z20
	VPBROADCASTQ extrapolationJob_cutOffBit(R15), Z29
	VPXORQ       Z22, Z22, Z22
	VPTERNLOGD   $0xff, Y31, Y31, Y31
	MOVQ         extrapolationJob_firstStep(R15), CX

nextVector:
	SET_TAIL_MASK
	KMOVB        K1, K4
	LOAD_BOUNDS
	KMOVB        K1, K3
	MOVQ         EXTRAPOLATION(extrapolation_sampled)(R13), AX
	VMOVUPD      (AX)(CX*8), Z16
	MOVQ         EXTRAPOLATION(extrapolation_toStart)(R13), AX
	VMOVUPD      (AX)(CX*8), Z17
	MOVQ         EXTRAPOLATION(extrapolation_toEnd)(R13), AX
	VMOVUPD      (AX)(CX*8), Z18
	MOVQ         EXTRAPOLATION(extrapolation_factor)(R13), AX
	VMOVUPD      (AX)(CX*8), Z19
	VMULPD.BCST  extrapolationJob_margin(R15), Z17, Z21
	VDIVPD       Z16, Z21, Z21
	VPBROADCASTQ extrapolationJob_absentBits(R15), Z25
	MOVQ         extrapolationJob_values(R15), SI
	MOVQ         extrapolationJob_seriesCount(R15), R12
	MOVQ         extrapolationJob_output(R15), DI
	LEAQ         (DI)(CX*8), DI
	LOCATE_SAMPLES(R8, 0, Y0, R10, Z5)
	LOCATE_SAMPLES(R9, 1, Y1, R11, Z6)
	MOVQ         (extrapolationJob_resets+8)(R15), BX
	TESTQ        BX, BX
	JZ           permute
	PERMUTE_SAMPLES
	JMP          addResets

	PCALIGN $32

permute:
	PERMUTE_SAMPLES
	EXTRAPOLATE(permutedNearZero)

permuted:
	NEXT_SERIES(permute)

finishVector:
	ADDQ $8, CX
	CMPQ CX, extrapolationJob_endStep(R15)
	JLT  nextVector
	VZEROUPPER
	RET

gather:
	KMOVB      K3, K2
	VPXORQ     Z23, Z23, Z23
	VPGATHERDQ (SI)(Y0*8), K2, Z23
	KMOVB      K3, K2
	VPXORQ     Z24, Z24, Z24
	VPGATHERDQ (SI)(Y1*8), K2, Z24
	VSUBPD     Z23, Z24, Z24
	MOVQ       (extrapolationJob_resets+8)(R15), BX
	TESTQ      BX, BX
	JZ         extrapolate

addResets:
	MOVQ extrapolationJob_resets(R15), R10

nextReset:
	MOVLQSX      (R10), AX
	VPBROADCASTD AX, Y4
	VPCMPD       $1, Y4, Y0, K2     // first index < reset
	VPCMPD       $5, Y4, Y1, K2, K2 // last index >= reset
	VADDPD.BCST  -8(SI)(AX*8), Z24, K2, Z24
	ADDQ         $4, R10
	DECQ         BX
	JNZ          nextReset

extrapolate:
	EXTRAPOLATE(gatheredNearZero)

gathered:
	NEXT_SERIES(gather)
	JMP finishVector

permutedNearZero:
	CUT_OFF_AT_ZERO
	JMP permuted

gatheredNearZero:
	CUT_OFF_AT_ZERO
	JMP gathered

// func findDecreaseAVX512(values []float64) int
TEXT ·findDecreaseAVX512(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), DX
	MOVQ $1, CX
	LEAQ -32(DX), DI

	// One branch covers four vectors, which overlap by a value, until one has a decrease.
skip:
	CMPQ      CX, DI
	JGT       search
	VMOVUPD   -8(SI)(CX*8), Z0
	VMOVUPD   56(SI)(CX*8), Z1
	VMOVUPD   120(SI)(CX*8), Z2
	VMOVUPD   184(SI)(CX*8), Z3
	VMOVSD    248(SI)(CX*8), X4
	VALIGNQ   $1, Z0, Z1, Z5
	VALIGNQ   $1, Z1, Z2, Z6
	VALIGNQ   $1, Z2, Z3, Z7
	VALIGNQ   $1, Z3, Z4, Z8
	VCMPPD    $0x11, Z0, Z5, K1
	VCMPPD    $0x11, Z1, Z6, K2
	VCMPPD    $0x11, Z2, Z7, K3
	VCMPPD    $0x11, Z3, Z8, K4
	KORB      K1, K2, K1
	KORB      K3, K4, K3
	KORTESTB  K1, K3
	JNE       search
	ADDQ      $32, CX
	JMP       skip

search:
	LEAQ -8(DX), DI

loop:
	CMPQ     CX, DI
	JGT      tail
	VMOVUPD  (SI)(CX*8), Z0
	VCMPPD   $0x11, -8(SI)(CX*8), Z0, K1 // value < predecessor
	KORTESTB K1, K1
	JNE      found
	ADDQ     $8, CX
	JMP      loop

tail:
	MOVQ      DX, BX
	SUBQ      CX, BX
	MOVQ      $-1, AX
	BZHIQ     BX, AX, AX
	KMOVB     AX, K2
	VMOVUPD.Z (SI)(CX*8), K2, Z0
	VMOVUPD.Z -8(SI)(CX*8), K2, Z1
	VCMPPD    $0x11, Z1, Z0, K1
	KORTESTB  K1, K1
	CMOVQEQ   DX, CX

found:
	MOVQ CX, ret+24(FP)
	VZEROUPPER
	RET

// func reduceKeysAVX512(values []float64, inversion int64) int64
TEXT ·reduceKeysAVX512(SB), NOSPLIT, $0-40
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), DX
	MOVQ         inversion+24(FP), AX
	VPBROADCASTQ AX, Z1
	MOVQ         $const_nanKey, AX
	VPBROADCASTQ AX, Z0

loop:
	VMOVUPD    (SI), Z2
	VCMPPD     $7, Z2, Z2, K1   // not NaN
	VPSRAQ     $63, Z2, Z3
	VPSRLQ     $1, Z3, Z3
	VPTERNLOGQ $0x96, Z1, Z3, Z2 // exclusive or of all three
	VPMAXSQ    Z2, Z0, K1, Z0
	ADDQ       $64, SI
	SUBQ       $8, DX
	JGT        loop
	VALIGNQ    $4, Z0, Z0, Z1
	VPMAXSQ    Z1, Z0, Z0
	VALIGNQ    $2, Z0, Z0, Z1
	VPMAXSQ    Z1, Z0, Z0
	VALIGNQ    $1, Z0, Z0, Z1
	VPMAXSQ    Z1, Z0, Z0
	VMOVQ      X0, ret+32(FP)
	VZEROUPPER
	RET

// func unpackAVX512(output []float64, bases *float64, slopes *float32, elements []byte, ordinal, divisor float64)
TEXT ·unpackAVX512(SB), NOSPLIT, $0-80
	MOVQ         output_base+0(FP), DI
	MOVQ         output_len+8(FP), DX
	MOVQ         bases+24(FP), SI
	MOVQ         slopes+32(FP), R10
	MOVQ         elements_base+40(FP), R8
	MOVQ         elements_len+48(FP), R11
	SHRQ         $1, R11
	VBROADCASTSD ordinal+64(FP), Z19
	VBROADCASTSD divisor+72(FP), Z16
	MOVQ         $0x3ff0000000000000, R9 // 1.0
	SUBQ         divisor+72(FP), R9
	XORQ         CX, CX

loop:
	SET_TAIL_MASK
	CMPQ        R11, DX
	JLT         bytes
	JGT         doublewords
	VPMOVSXWD.Z (R8)(CX*2), K1, Y17
	JMP         convert

bytes:
	VPMOVSXBD.Z (R8)(CX*1), K1, Y17
	JMP         convert

doublewords:
	VMOVDQU32.Z (R8)(CX*4), K1, Y17

convert:
	VCVTDQ2PD   Y17, Z17
	VCVTPS2PD.Z (R10)(CX*4), K1, Z18
	VMULPD      Z19, Z18, Z18
	VADDPD      (SI)(CX*8), Z18, K1, Z18
	VADDPD      Z18, Z17, Z17
	TESTQ       R9, R9
	JZ          store
	VDIVPD      Z16, Z17, Z17

store:
	VMOVUPD Z17, K1, (DI)(CX*8)
	ADDQ    $8, CX
	CMPQ    CX, DX
	JLT     loop
	RET

// func packColumnAVX512(deltas []int32, values, ordinals *float64, base, slope, divisor float64) bool
TEXT ·packColumnAVX512(SB), NOSPLIT, $0-65
	MOVQ         deltas_base+0(FP), DI
	MOVQ         deltas_len+8(FP), DX
	MOVQ         values+24(FP), SI
	MOVQ         ordinals+32(FP), R8
	VBROADCASTSD base+40(FP), Z20
	VBROADCASTSD slope+48(FP), Z21
	VBROADCASTSD divisor+56(FP), Z16
	MOVQ         $0x3ff0000000000000, R9 // 1.0
	SUBQ         divisor+56(FP), R9
	XORQ         CX, CX
	KXORB        K3, K3, K3              // the lanes with changed bits

loop:
	SET_TAIL_MASK
	VMOVUPD.Z (SI)(CX*8), K1, Z22
	VMULPD.Z  (R8)(CX*8), Z21, K1, Z18
	VADDPD    Z20, Z18, Z18
	VMULPD    Z16, Z22, Z17
	VSUBPD    Z18, Z17, Z17
	VCVTPD2DQ Z17, Y17
	VMOVDQU32 Y17, K1, (DI)(CX*4)
	VCVTDQ2PD Y17, Z17
	VADDPD    Z18, Z17, Z17
	TESTQ     R9, R9
	JZ        compare
	VDIVPD    Z16, Z17, Z17

compare:
	VPCMPQ   $4, Z22, Z17, K1, K2
	KORB     K2, K3, K3
	ADDQ     $8, CX
	CMPQ     CX, DX
	JLT      loop
	KORTESTB K3, K3
	SETEQ    ret+64(FP)
	RET

// func extrapolateRowsAVX512(x *extension, points, firsts, lasts []float64, divisor, margin float64)
TEXT ·extrapolateRowsAVX512(SB), NOSPLIT, $0-96
	MOVQ         x+0(FP), AX
	MOVQ         points_base+8(FP), DI
	MOVQ         points_len+16(FP), DX
	MOVQ         firsts_base+32(FP), SI
	MOVQ         lasts_base+56(FP), R8
	VBROADCASTSD extension_sampled(AX), Z16
	VBROADCASTSD extension_toStart(AX), Z17
	VBROADCASTSD extension_toEnd(AX), Z18
	VBROADCASTSD extension_factor(AX), Z19
	VBROADCASTSD divisor+80(FP), Z20
	VMULPD.BCST  margin+88(FP), Z17, Z21
	VDIVPD       Z16, Z21, Z21
	MOVQ         $0x8000000000000000, AX
	VPBROADCASTQ AX, Z29
	VPXORQ       Z22, Z22, Z22
	XORQ         CX, CX

loop:
	SET_TAIL_MASK
	VMOVUPD.Z (SI)(CX*8), K1, Z23
	VMOVUPD.Z (R8)(CX*8), K1, Z24
	VSUBPD    Z23, Z24, Z24
	KMOVB     K1, K3
	EXTRAPOLATE(nearZero)

store:
	VMOVUPD Z25, K1, (DI)(CX*8)
	ADDQ    $8, CX
	CMPQ    CX, DX
	JLT     loop
	RET

nearZero:
	CUT_OFF_AT_ZERO
	JMP store
