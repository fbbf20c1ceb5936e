#include "go_asm.h"
#include "textflag.h"

// Every AVX2 kernel takes at least four elements. AX is the index of the current
// vector, and CX the element count rounded down to a multiple of four.

// TWO_SUM sets sum to a+b and b to the rounding error. It overwrites a, Y6 and Y7.
#define TWO_SUM(a, b, sum) \
	VADDPD b, a, sum  \
	VSUBPD a, sum, Y6 \
	VSUBPD Y6, sum, Y7 \
	VSUBPD Y7, a, a   \
	VSUBPD Y6, b, b   \
	VADDPD a, b, b

// LOAD_ELEMENTS loads the array addresses of the elements that DX points to.
#define LOAD_ELEMENTS(highs, lows, counts) \
	MOVQ elements_highs(DX), highs \
	MOVQ elements_lows(DX), lows   \
	MOVQ elements_counts(DX), counts

// PREFETCH_ELEMENTS loads ahead of the element AX. A large table is not in the cache,
// and the next group mostly follows this one.
#define PREFETCH_ELEMENTS \
	PREFETCHT0 1024(R8)(AX*8) \
	PREFETCHT0 1024(R9)(AX*8) \
	PREFETCHT0 512(R10)(AX*4)

// JUMP_IF_NONZERO jumps if a lane of residual is not zero, or is NaN. Y15 is zero.
#define JUMP_IF_NONZERO(residual, label) \
	VCMPPD    $4, Y15, residual, residual \
	VMOVMSKPD residual, DX                \
	TESTL     DX, DX                      \
	JNZ       label

// func addAVX2(target *elements, terms []float64, absentBits uint64) int
TEXT ·addAVX2(SB), NOSPLIT, $0-48
	MOVQ         target+0(FP), DX
	LOAD_ELEMENTS(R8, R9, R10)
	MOVQ         terms_base+8(FP), SI
	MOVQ         terms_len+16(FP), CX
	VBROADCASTSD absentBits+32(FP), Y14
	ANDQ         $-4, CX
	XORL         AX, AX
	VPXOR        Y15, Y15, Y15
	VPCMPEQD     X13, X13, X13

loop:
	PREFETCH_ELEMENTS
	VMOVUPD  (SI)(AX*8), Y0
	VPCMPEQQ Y14, Y0, Y5      // Y5 marks the absent terms, which become zero.
	VPANDN   Y0, Y5, Y0
	VMOVUPD  (R8)(AX*8), Y1
	VMOVUPD  (R9)(AX*8), Y2
	TWO_SUM(Y1, Y0, Y3)
	TWO_SUM(Y2, Y0, Y4)
	JUMP_IF_NONZERO(Y0, done)
	VMOVUPD  Y3, (R8)(AX*8)
	VMOVUPD  Y4, (R9)(AX*8)

	// count += 1 + (absent ? -1 : 0)
	VEXTRACTF128 $1, Y5, X6
	VSHUFPS      $0x88, X6, X5, X5
	VPSUBD       X13, X5, X5
	VPADDD       (R10)(AX*4), X5, X5
	VMOVDQU      X5, (R10)(AX*4)
	ADDQ         $4, AX
	CMPQ         AX, CX
	JLT          loop

done:
	VZEROUPPER
	MOVQ AX, ret+40(FP)
	RET

// func addRowsAVX512(target *elements, terms *float64, stride int, rows []int32, absentBits uint64) int
// It holds eight sums in registers while it adds every row. The last vector is masked.
TEXT ·addRowsAVX512(SB), NOSPLIT, $0-64
	MOVQ         target+0(FP), DX
	LOAD_ELEMENTS(R8, R9, R10)
	MOVQ         (elements_counts+8)(DX), CX
	MOVQ         terms+8(FP), SI
	MOVQ         stride+16(FP), R11
	MOVQ         rows_base+24(FP), R12
	MOVQ         rows_len+32(FP), R13
	LEAQ         (R12)(R13*4), R13
	VPBROADCASTQ absentBits+48(FP), Z14
	VPCMPEQD     Y13, Y13, Y13
	KXNORB       K3, K3, K3             // K3 marks the elements of the vector.
	XORL         AX, AX

nextVector:
	MOVQ  CX, BX
	SUBQ  AX, BX
	CMPQ  BX, $8
	JGE   load
	MOVL  $0xff, DX
	BZHIL BX, DX, DX
	KMOVB DX, K3

load:
	PREFETCH_ELEMENTS
	VMOVUPD.Z   (R8)(AX*8), K3, Z1
	VMOVUPD.Z   (R9)(AX*8), K3, Z2
	VMOVDQU32.Z (R10)(AX*4), K3, Y5
	KMOVB       K3, K2                // K2 marks the sums that are still exact.
	MOVQ        R12, BX

nextRow:
	MOVLQSX       (BX), DX
	IMULQ         R11, DX
	VMOVUPD.Z     (SI)(DX*8), K3, Z0
	VPCMPQ        $4, Z14, Z0, K1     // K1 marks the terms that are not absent.
	VRANGEPD      $7, Z0, Z1, Z3      // the greater magnitude
	VRANGEPD      $6, Z0, Z1, Z4      // the smaller
	VADDPD        Z0, Z1, K1, Z1
	VSUBPD        Z3, Z1, Z3
	VSUBPD.Z      Z3, Z4, K1, Z4      // the rounding error
	VADDPD.RD_SAE Z4, Z2, Z3
	VADDPD.RU_SAE Z4, Z2, Z2
	VCMPPD        $0, Z3, Z2, K2, K2  // A sum is exact if it rounds up and down alike.
	VPSUBD        Y13, Y5, K1, Y5
	ADDQ          $4, BX
	CMPQ          BX, R13
	JNE           nextRow

	VFPCLASSPDZ $0x99, Z1, K1         // NaN or infinite
	KXORB       K2, K3, K2
	KORTESTB    K1, K2
	JNE         done
	VMOVUPD     Z1, K3, (R8)(AX*8)
	VMOVUPD     Z2, K3, (R9)(AX*8)
	VMOVDQU32   Y5, K3, (R10)(AX*4)
	ADDQ        $64, SI
	ADDQ        $8, AX
	CMPQ        AX, CX
	JLT         nextVector
	MOVQ        CX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+56(FP)
	RET

// func mergeAVX2(target, source *elements, count int, factor float64) int
TEXT ·mergeAVX2(SB), NOSPLIT, $0-40
	MOVQ         target+0(FP), DX
	LOAD_ELEMENTS(R8, R9, R10)
	MOVQ         source+8(FP), DX
	LOAD_ELEMENTS(SI, DI, BX)
	MOVQ         count+16(FP), CX
	VBROADCASTSD factor+24(FP), Y14
	VCVTPD2DQY   Y14, X13
	ANDQ         $-4, CX
	XORL         AX, AX
	VPXOR        Y15, Y15, Y15

loop:
	VMULPD  (SI)(AX*8), Y14, Y0
	VMULPD  (DI)(AX*8), Y14, Y5
	VMOVUPD (R8)(AX*8), Y1
	VMOVUPD (R9)(AX*8), Y2
	TWO_SUM(Y1, Y0, Y3)
	TWO_SUM(Y2, Y0, Y4)
	TWO_SUM(Y4, Y5, Y2)
	VORPD   Y5, Y0, Y0        // The union of the bits is zero only if both residuals are.
	JUMP_IF_NONZERO(Y0, done)
	VMOVUPD Y3, (R8)(AX*8)
	VMOVUPD Y2, (R9)(AX*8)
	VMOVDQU (BX)(AX*4), X5
	VPSIGND X13, X5, X5
	VPADDD  (R10)(AX*4), X5, X5
	VMOVDQU X5, (R10)(AX*4)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JLT     loop

done:
	VZEROUPPER
	MOVQ AX, ret+32(FP)
	RET

// func roundAVX2(results []float64, source *elements, absentBits uint64) int
TEXT ·roundAVX2(SB), NOSPLIT, $0-48
	MOVQ         results_base+0(FP), DI
	MOVQ         results_len+8(FP), CX
	MOVQ         source+24(FP), DX
	LOAD_ELEMENTS(R8, R9, R10)
	VBROADCASTSD absentBits+32(FP), Y14
	ANDQ         $-4, CX
	XORL         AX, AX
	VPXOR        Y15, Y15, Y15

loop:
	VMOVUPD   (R8)(AX*8), Y0
	VADDPD    (R9)(AX*8), Y0, Y0
	VCMPPD    $3, Y0, Y0, Y1     // A NaN marks a spilled element.
	VMOVMSKPD Y1, DX
	TESTL     DX, DX
	JNZ       done
	VPMOVSXDQ (R10)(AX*4), Y1
	VPCMPEQQ  Y15, Y1, Y1
	VBLENDVPD Y1, Y14, Y0, Y0
	VMOVUPD   Y0, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JLT       loop

done:
	VZEROUPPER
	MOVQ AX, ret+40(FP)
	RET

// func prefetchElements(source *elements, count int)
TEXT ·prefetchElements(SB), NOSPLIT, $0-16
	MOVQ source+0(FP), DX
	LOAD_ELEMENTS(R8, R9, R10)
	MOVQ count+8(FP), CX
	XORL AX, AX

loop:
	PREFETCHT1 (R8)(AX*8)
	PREFETCHT1 64(R8)(AX*8)
	PREFETCHT1 (R9)(AX*8)
	PREFETCHT1 64(R9)(AX*8)
	PREFETCHT1 (R10)(AX*4)
	ADDQ       $16, AX
	CMPQ       AX, CX
	JLT        loop
	RET
