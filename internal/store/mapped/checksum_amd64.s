#include "go_asm.h"
#include "textflag.h"

// The quarters of a page are independent, which hides the latency of CRC32.
#define ADD_WORDS(offset) \
	CRC32Q (offset)(SI), R8;      \
	CRC32Q (128+offset)(SI), R9;  \
	CRC32Q (256+offset)(SI), R10; \
	CRC32Q (384+offset)(SI), R11

#define ADD_32_BYTES(offset) \
	ADD_WORDS(offset);    \
	ADD_WORDS(offset+8);  \
	ADD_WORDS(offset+16); \
	ADD_WORDS(offset+24)

// func countIntactPagesAVX(pages []byte, checksums []uint32) int
TEXT ·countIntactPagesAVX(SB), NOSPLIT, $0-56
	MOVQ    pages_base+0(FP), SI
	MOVQ    checksums_base+24(FP), DI
	MOVQ    checksums_len+32(FP), CX
	VMOVDQU ·quarterFactors(SB), X3
	VMOVDQU ·quarterFactors+16(SB), X4
	XORL    AX, AX

nextPage:
	CMPQ       AX, CX
	JGE        done
	MOVL       $-1, R8
	XORL       R9, R9
	XORL       R10, R10
	XORL       R11, R11
	ADD_32_BYTES(0)
	ADD_32_BYTES(32)
	ADD_32_BYTES(64)
	ADD_32_BYTES(96)
	VMOVQ      R8, X0
	VMOVQ      R9, X1
	VMOVQ      R10, X2
	VPCLMULQDQ $0x00, X3, X0, X0
	VPCLMULQDQ $0x10, X3, X1, X1
	VPCLMULQDQ $0x00, X4, X2, X2
	VPXOR      X1, X0, X0
	VPXOR      X2, X0, X0
	VMOVQ      X0, BX
	XORL       DX, DX
	CRC32Q     BX, DX
	XORL       R11, DX
	NOTL       DX
	CMPL       DX, (DI)(AX*4)
	JNE        done
	ADDQ       $const_pageSize, SI
	INCQ       AX
	JMP        nextPage

done:
	MOVQ AX, ret+48(FP)
	RET
