#include "go_asm.h"
#include "textflag.h"

// Each lane is one step. Every sample in any window of a laneWindows is broadcast, and K1 selects
// the lanes whose window holds it. Z28 is its index, and Z29 and Z30 are the bounds.

#define LOAD_WINDOWS \
	VPMOVSXDQ    laneWindows_from(AX), Z29    \
	VPMOVSXDQ    laneWindows_to(AX), Z30      \
	MOVLQSX      laneWindows_from(AX), CX     \
	MOVLQSX      (laneWindows_to+28)(AX), DX  \
	VPBROADCASTQ CX, Z28                      \
	VPTERNLOGQ   $0xff, Z27, Z27, Z27

#define SELECT_LANES \
	VPCMPQ $5, Z29, Z28, K1     \
	VPCMPQ $1, Z30, Z28, K1, K1 \
	VPSUBQ Z27, Z28, Z28

// ADD_COMPENSATED is compensatedSum.add for finite sums. VRANGEPD orders its operands by magnitude.
#define ADD_COMPENSATED(term, sum, compensation) \
	VRANGEPD $7, term, sum, Z20 \
	VRANGEPD $6, term, sum, Z21 \
	VADDPD   term, sum, K1, sum \
	VSUBPD   sum, Z20, Z20      \
	VADDPD   Z21, Z20, Z20      \
	VADDPD   Z20, compensation, K1, compensation

#define CLEAR_SUM(sum, compensation) \
	VPXORQ sum, sum, sum \
	VPXORQ compensation, compensation, compensation

#define STORE_SUM(sum, compensation, index) \
	VADDPD  compensation, sum, sum \
	VMOVUPD sum, (laneWindows_sums+64*index)(AX)

// func sumRegressionsAVX512(lanes *laneWindows, timestamps *int64, values *float64, divisor float64)
TEXT ·sumRegressionsAVX512(SB), NOSPLIT, $0-32
	MOVQ         lanes+0(FP), AX
	MOVQ         timestamps+8(FP), SI
	MOVQ         values+16(FP), DI
	VBROADCASTSD divisor+24(FP), Z26
	VMOVDQU64    laneWindows_origins(AX), Z25
	LOAD_WINDOWS
	CLEAR_SUM(Z0, Z1)
	CLEAR_SUM(Z2, Z3)
	CLEAR_SUM(Z4, Z5)
	CLEAR_SUM(Z6, Z7)

next:
	SELECT_LANES
	VPBROADCASTQ (SI)(CX*8), Z8
	VBROADCASTSD (DI)(CX*8), Z9
	VPSUBQ       Z25, Z8, Z8
	VCVTQQ2PD    Z8, Z8
	VDIVPD       Z26, Z8, Z8
	VMULPD       Z8, Z8, Z10
	VMULPD       Z9, Z8, Z11
	ADD_COMPENSATED(Z8, Z0, Z1)
	ADD_COMPENSATED(Z10, Z2, Z3)
	ADD_COMPENSATED(Z9, Z4, Z5)
	ADD_COMPENSATED(Z11, Z6, Z7)
	INCQ         CX
	CMPQ         CX, DX
	JLT          next

	STORE_SUM(Z0, Z1, 0)
	STORE_SUM(Z2, Z3, 1)
	STORE_SUM(Z4, Z5, 2)
	STORE_SUM(Z6, Z7, 3)
	VZEROUPPER
	RET

// func sumDeviationsAVX512(lanes *laneWindows, values *float64)
TEXT ·sumDeviationsAVX512(SB), NOSPLIT, $0-16
	MOVQ   lanes+0(FP), AX
	MOVQ   values+8(FP), DI
	LOAD_WINDOWS
	CLEAR_SUM(Z0, Z1)
	CLEAR_SUM(Z2, Z3)
	VPXORQ Z4, Z4, Z4 // the rounded mean

next:
	SELECT_LANES
	VPSUBQ       Z29, Z28, Z8
	VCVTQQ2PD    Z8, Z8
	VBROADCASTSD (DI)(CX*8), Z9
	VSUBPD       Z4, Z9, Z10
	VDIVPD.Z     Z8, Z10, K1, Z11
	ADD_COMPENSATED(Z11, Z0, Z1)
	VADDPD       Z1, Z0, Z4
	VSUBPD       Z4, Z9, Z11
	VMULPD       Z11, Z10, Z11
	ADD_COMPENSATED(Z11, Z2, Z3)
	INCQ         CX
	CMPQ         CX, DX
	JLT          next

	STORE_SUM(Z2, Z3, 0)
	VZEROUPPER
	RET
