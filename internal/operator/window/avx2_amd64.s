#include "go_asm.h"
#include "textflag.h"

// These kernels are for CPUs without AVX-512. See vectors_amd64.s for their twins.

#define LOAD_FACTORS(field, vector) \
	MOVQ    (Kernel_extrapolation+field)(AX), BX; \
	VMOVUPD (BX)(CX*8), vector

// SPLIT_INDEXES moves the four indexes in source to registers.
#define SPLIT_INDEXES(source, a, b, c, d) \
	VMOVD   source, a;     \
	VPEXTRD $1, source, b; \
	VPEXTRD $2, source, c; \
	VPEXTRD $3, source, d

// GATHER sets vector, whose low half is half, to four values of the series at SI.
#define GATHER(a, b, c, d, half, vector) \
	VMOVSD      (SI)(a*8), half;       \
	VMOVHPD     (SI)(b*8), half, half; \
	VMOVSD      (SI)(c*8), X3;         \
	VMOVHPD     (SI)(d*8), X3, X3;     \
	VINSERTF128 $1, X3, vector, vector

// func extrapolateAVX2(k *Kernel, job *extrapolationJob)
// It evaluates all steps, at least four, with no resets. The last vector overlaps the one before.
TEXT ·extrapolateAVX2(SB), NOSPLIT, $24-16
	MOVQ         k+0(FP), AX
	MOVQ         job+8(FP), DX
	VBROADCASTSD (Kernel_extrapolation+extrapolation_divisor)(AX), Y15
	VBROADCASTSD extrapolationJob_absentBits(DX), Y14
	MOVQ         extrapolationJob_sampleCount(DX), BX
	SHLQ         $3, BX
	MOVQ         BX, inputStride-8(SP)
	MOVQ         extrapolationJob_rowBytes(DX), BX
	MOVQ         BX, outputStride-16(SP)
	XORL         CX, CX

nextVector:
	MOVQ         CX, step-24(SP)
	MOVQ         k+0(FP), AX
	LOAD_FACTORS(extrapolation_sampled, Y13)
	LOAD_FACTORS(extrapolation_toStart, Y12)
	LOAD_FACTORS(extrapolation_toEnd, Y11)
	LOAD_FACTORS(extrapolation_factor, Y10)
	VBROADCASTSD extrapolationJob_margin(DX), Y9
	VMULPD       Y12, Y9, Y9
	VDIVPD       Y13, Y9, Y9
	MOVQ         Kernel_from(AX), BX
	VMOVDQU      (BX)(CX*4), X0
	MOVQ         Kernel_to(AX), BX
	VPCMPEQD     X1, X1, X1
	VPADDD       (BX)(CX*4), X1, X1
	VPCMPGTD     X0, X1, X2
	VPMOVSXDQ    X2, Y8                          // the steps with two samples or more
	VBROADCASTSD extrapolationJob_cutOffBit(DX), Y7
	VPAND        Y8, Y7, Y7
	VPAND        X2, X0, X0
	VPAND        X2, X1, X1
	SPLIT_INDEXES(X0, R8, R9, R10, R11)
	SPLIT_INDEXES(X1, R12, R13, R14, BX)
	MOVQ         extrapolationJob_values(DX), SI
	MOVQ         extrapolationJob_output(DX), DI
	LEAQ         (DI)(CX*8), DI
	MOVQ         extrapolationJob_seriesCount(DX), AX

nextSeries:
	GATHER(R8, R9, R10, R11, X0, Y0)
	GATHER(R12, R13, R14, BX, X1, Y1)
	VSUBPD       Y0, Y1, Y1 // the increase
	VMULPD       Y10, Y1, Y2
	VMOVAPD      Y0, Y3
	VFNMADD231PD Y9, Y1, Y3
	VTESTPD      Y7, Y3
	JNE          cutOffAtZero

store:
	VBLENDVPD Y8, Y2, Y14, Y2
	VMOVUPD   Y2, (DI)
	ADDQ      inputStride-8(SP), SI
	ADDQ      outputStride-16(SP), DI
	DECQ      AX
	JNZ       nextSeries

	MOVQ    extrapolationJob_endStep(DX), AX
	SUBQ    $4, AX
	MOVQ    step-24(SP), CX
	CMPQ    CX, AX
	JEQ     done
	ADDQ    $4, CX
	CMPQ    CX, AX
	CMOVQGT AX, CX
	JMP     nextVector

cutOffAtZero:
	VXORPD    Y4, Y4, Y4
	VCMPPD    $0x1e, Y4, Y1, Y5  // increase > 0
	VCMPPD    $0x1d, Y4, Y0, Y4  // first >= 0
	VANDPD    Y4, Y5, Y5
	VDIVPD    Y1, Y0, Y3
	VMULPD    Y3, Y13, Y3
	VCMPPD    $0x11, Y12, Y3, Y4 // toZero < toStart
	VANDPD    Y4, Y5, Y5
	VADDPD    Y3, Y13, Y3
	VADDPD    Y11, Y3, Y3
	VDIVPD    Y13, Y3, Y3
	VDIVPD    Y15, Y3, Y3
	VMULPD    Y3, Y1, Y3
	VBLENDVPD Y5, Y3, Y2, Y2
	JMP       store

done:
	VZEROUPPER
	RET

// func skipNonDecreasingAVX2(values []float64) int
TEXT ·skipNonDecreasingAVX2(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), DX
	SUBQ $8, DX
	MOVQ $1, CX

loop:
	CMPQ    CX, DX
	JGT     done
	VMOVUPD (SI)(CX*8), Y0
	VMOVUPD 32(SI)(CX*8), Y1
	VCMPPD  $0x11, -8(SI)(CX*8), Y0, Y0
	VCMPPD  $0x11, 24(SI)(CX*8), Y1, Y1
	VORPD   Y0, Y1, Y0
	VTESTPD Y0, Y0
	JNE     done
	ADDQ    $8, CX
	JMP     loop

done:
	MOVQ CX, ret+24(FP)
	VZEROUPPER
	RET

// func skipUnequalAVX2(values []float64, bits uint64) int
TEXT ·skipUnequalAVX2(SB), NOSPLIT, $0-40
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), DX
	VBROADCASTSD bits+24(FP), Y0
	ANDQ         $-8, DX
	XORQ         CX, CX

next:
	VPCMPEQQ (SI)(CX*8), Y0, Y1
	VPCMPEQQ 32(SI)(CX*8), Y0, Y2
	VPOR     Y1, Y2, Y1
	VPTEST   Y1, Y1
	JNE      done
	ADDQ     $8, CX
	CMPQ     CX, DX
	JLT      next

done:
	MOVQ CX, ret+32(FP)
	VZEROUPPER
	RET
