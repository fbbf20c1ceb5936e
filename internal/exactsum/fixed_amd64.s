#include "textflag.h"

// These permutations interleave three vectors of 8 words. Indexes 0 to 7 select
// low words and 8 to 15 middle words; a second, masked permutation inserts the high words.
DATA interleaving<>+0(SB)/8, $0x0a02010901000800
DATA interleaving<>+8(SB)/8, $0x05040c04030b0302
DATA interleaving<>+16(SB)/8, $0x070f07060e06050d
GLOBL interleaving<>(SB), RODATA|NOPTR, $24

#define SET_CONSTANT(value, vector) \
	MOVQ         $value, AX; \
	VPBROADCASTQ AX, vector

#define SET_MASK(value, mask) \
	MOVL  $value, AX; \
	KMOVB AX, mask

#define STORE_WORDS(indexes, highLanes, offset) \
	VMOVDQA64 Z3, Z6;                     \
	VPERMT2Q  Z4, indexes, Z6;            \
	VPERMQ    Z5, indexes, highLanes, Z6; \
	VMOVDQU64 Z6, offset(DI)

// func convertAVX512(output *Fixed, terms []float64, least, absentBits uint64) int
// It converts whole vectors, and stops at one with a term to reject.
TEXT ·convertAVX512(SB), NOSPLIT, $0-56
	MOVQ         output+0(FP), DI
	MOVQ         terms_base+8(FP), SI
	MOVQ         terms_len+16(FP), DX
	ANDQ         $-8, DX
	VPBROADCASTQ least+32(FP), Z16
	VPBROADCASTQ absentBits+40(FP), Z17
	SET_CONSTANT(0x000fffffffffffff, Z18)
	SET_CONSTANT(0x0010000000000000, Z19)
	SET_CONSTANT(64, Z20)
	SET_CONSTANT(0x100000000, Z21)      // a count of one
	VPXORQ       Z22, Z22, Z22
	VPMOVZXBQ    interleaving<>+0(SB), Z23
	VPMOVZXBQ    interleaving<>+8(SB), Z24
	VPMOVZXBQ    interleaving<>+16(SB), Z25
	SET_MASK(0x24, K5)
	SET_MASK(0x49, K6)
	SET_MASK(0x92, K7)
	XORL         CX, CX

loop:
	VMOVDQU64  (SI)(CX*8), Z0
	VPADDQ     Z0, Z0, Z1
	VPTESTNMQ  Z1, Z1, K1        // zeros
	VPSRLQ     $53, Z1, Z1
	VPSUBQ     Z16, Z1, Z1       // the shift
	VPCMPUQ    $1, Z20, Z1, K2   // terms that fit
	VPCMPQ     $0, Z17, Z0, K3   // absent terms
	KORB       K1, K2, K1
	KORTESTB   K1, K3
	JCC        done
	VPMOVQ2M   Z0, K3
	VPTERNLOGQ.Z $0xea, Z19, Z18, K2, Z0 // the mantissa
	VPSUBQ     Z0, Z22, K3, Z0
	VPSLLVQ    Z1, Z0, Z3
	VPSUBQ     Z1, Z20, Z1
	VPSRAVQ    Z1, Z0, Z4
	VPSRAQ     $63, Z0, Z5
	VPADDQ.Z   Z21, Z5, K1, Z5
	STORE_WORDS(Z23, K5, 0)
	STORE_WORDS(Z24, K6, 64)
	STORE_WORDS(Z25, K7, 128)
	ADDQ       $192, DI
	ADDQ       $8, CX
	CMPQ       CX, DX
	JLT        loop

done:
	VZEROUPPER
	MOVQ CX, ret+48(FP)
	RET
