#include "textflag.h"

// SI and DI point into input and output, and R8 and R9 are their limits. R10 is the start of output.
// AX holds the first 4 bytes of the element, CX its length, and DX the offset of a copy.

// func decodeShortElements(output, input []byte, read, written int) (nextRead, nextWritten int)
TEXT ·decodeShortElements(SB), NOSPLIT, $0-80
	MOVQ output_base+0(FP), R10
	MOVQ output_len+8(FP), R9
	LEAQ -64(R10)(R9*1), R9
	MOVQ input_base+24(FP), SI
	MOVQ input_len+32(FP), R8
	LEAQ -65(SI)(R8*1), R8
	ADDQ read+48(FP), SI
	MOVQ written+56(FP), DI
	ADDQ R10, DI
	PCALIGN $64

loop:
	CMPQ    SI, R8
	JGT     done
	CMPQ    DI, R9
	JGT     done
	MOVBLZX (SI), AX
	MOVL    AX, CX
	SHRL    $2, CX
	INCL    CX
	TESTL   $1, AX
	JNZ     copy1
	TESTL   $2, AX
	JZ      literal
	MOVWLZX 1(SI), DX
	LEAQ    3(SI), R11

copy:
	CMPL       DX, CX
	JCS        done
	MOVQ       DI, BX
	SUBQ       DX, BX
	CMPQ       BX, R10
	JLT        done
	VMOVDQU    (BX), Y0
	VMOVDQU    32(BX), Y1
	PREFETCHT0 1024(DI)
	VMOVDQU    Y0, (DI)
	VMOVDQU    Y1, 32(DI)
	MOVQ       R11, SI
	ADDQ       CX, DI
	JMP        loop

literal:
	VMOVDQU 1(SI), Y0
	VMOVDQU Y0, (DI)
	CMPL    CX, $32
	JHI     longLiteral

advance:
	LEAQ 1(SI)(CX*1), SI
	ADDQ CX, DI
	JMP  loop

longLiteral:
	CMPL    CX, $60
	JHI     done
	VMOVDQU 33(SI), Y0
	VMOVDQU Y0, 32(DI)
	JMP     advance

copy1:
	TESTL   $2, AX
	JNZ     done
	DECL    CX
	ANDL    $7, CX
	ADDL    $4, CX
	SHRL    $5, AX
	SHLL    $8, AX
	MOVBLZX 1(SI), DX
	ORL     AX, DX
	LEAQ    2(SI), R11
	JMP     copy

done:
	VZEROUPPER
	SUBQ input_base+24(FP), SI
	SUBQ R10, DI
	MOVQ SI, nextRead+64(FP)
	MOVQ DI, nextWritten+72(FP)
	RET
