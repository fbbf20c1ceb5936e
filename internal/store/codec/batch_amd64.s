#include "go_asm.h"
#include "textflag.h"

DATA batchLanes<>+0(SB)/8, $0
DATA batchLanes<>+8(SB)/8, $1
DATA batchLanes<>+16(SB)/8, $2
DATA batchLanes<>+24(SB)/8, $3
DATA batchLanes<>+32(SB)/8, $4
DATA batchLanes<>+40(SB)/8, $5
DATA batchLanes<>+48(SB)/8, $6
DATA batchLanes<>+56(SB)/8, $7
GLOBL batchLanes<>(SB), RODATA|NOPTR, $64

// READ_VARINT reads a varint of up to 8 bytes at SI into result, and advances SI.
// It overwrites BX and DX. R14 holds 0x7f in each byte.
#define READ_VARINT(result) \
	MOVQ    (SI), result;           \
	MOVQ    result, BX;             \
	ORQ     R14, BX;                \
	INCQ    BX;                     \
	JZ      done;                   \
	BLSMSKQ BX, DX;                 \
	TZCNTQ  BX, BX;                 \
	ANDQ    DX, result;             \
	PEXTQ   R14, result, result;    \
	SHRQ    $3, BX;                 \
	LEAQ    1(SI)(BX*1), SI;        \
	SHRQ    $1, result;             \
	SBBQ    DX, DX;                 \
	XORQ    DX, result

// UNPACK sets Z0 to the 8 residuals at SI.
#define UNPACK \
	VPERMB  (SI), Z9, Z0; \
	VPSRLVQ Z8, Z0, Z0;   \
	VPANDNQ Z0, Z10, Z0;  \
	VPADDQ  (R11), Z0, Z0; \
	VPSLLVQ Z11, Z0, Z0;  \
	VPADDQ  Z12, Z0, Z0

// RUNNING_SUM replaces Z0 by its running sums plus carry, and updates carry.
#define RUNNING_SUM(carry) \
	VALIGNQ $7, Z30, Z0, Z1; \
	VPADDQ  Z1, Z0, Z0;      \
	VALIGNQ $6, Z30, Z0, Z1; \
	VPADDQ  Z1, Z0, Z0;      \
	VALIGNQ $4, Z30, Z0, Z1; \
	VPADDQ  Z1, Z0, Z0;      \
	VPERMQ  Z0, Z31, Z1;     \
	VPADDQ  carry, Z0, Z0;   \
	VPADDQ  Z1, carry, carry

// func decodeFramesAVX512(job *batchJob, row int) int
//
// Element i of a frame is treated as the residual i-order, so that every vector
// is aligned with job.mask. The initial values replace the first lanes.
//
// AX job, CX row, SI input, R8 end of the frame, R9 width, R10 order, R11 patches,
// R12 scale, R13 flags.
TEXT ·decodeFramesAVX512(SB), NOSPLIT, $0-24
	MOVQ         job+0(FP), AX
	MOVQ         row+8(FP), CX
	MOVQ         $0x7f7f7f7f7f7f7f7f, R14
	VPXORQ       Z30, Z30, Z30
	MOVQ         $7, DX
	VPBROADCASTQ DX, Z31
	MOVQ         $0x0706050403020100, DX
	VPBROADCASTQ DX, Z29
	VPTERNLOGQ   $0xff, Z30, Z30, Z28
	VMOVDQU64    batchLanes<>(SB), Z27
	MOVQ         $0x0808080808080808, DX
	MOVQ         $0xaa, BX
	KMOVB        BX, K1
	VPBROADCASTQ.Z DX, K1, Z26 // Makes VPSHUFB copy the low byte of each element to its 8 bytes.
	MOVQ         $1, BX
	KMOVB        BX, K2
	MOVQ         $2, BX
	KMOVB        BX, K3

nextRow:
	// Loads reach 16 bytes before the residuals, and less than 128 past the frame.
	CMPQ    CX, (batchJob_positions+8)(AX)
	JGE     done
	MOVQ    batchJob_positions(AX), DX
	MOVL    (DX)(CX*4), SI
	CMPQ    SI, $16
	JLT     done
	MOVQ    (batchJob_data+8)(AX), DI
	SUBQ    $128, DI
	CMPQ    SI, DI
	JGT     done
	ADDQ    batchJob_data(AX), SI
	ADDQ    batchJob_data(AX), DI
	MOVBLZX (SI), BX
	CMPQ    BX, batchJob_count(AX)
	JNE     done

	// The body size has one or two bytes.
	MOVBLSX 1(SI), BX
	MOVBLZX 2(SI), DX
	MOVL    BX, R8
	ANDL    $0x7f, R8
	SARL    $8, BX
	ANDL    BX, DX
	CMPL    DX, $0x80
	JGE     done
	SHLL    $7, DX
	ADDL    DX, R8
	ANDL    $1, BX
	LEAQ    2(SI)(BX*1), SI
	ADDQ    SI, R8
	CMPQ    R8, DI
	JHI     done
	MOVQ    batchJob_from(AX), BX
	CMPQ    BX, batchJob_to(AX)
	JEQ     finishRow

	// Spread the optional bytes to scale, shift and width.
	MOVBLZX (SI), R13
	TESTL   $const_flagExceptions, R13
	JNZ     done
	MOVL    R13, BX
	SHRL    $2, BX
	MOVL    $0x010101, DX
	PDEPL   DX, BX, BX
	POPCNTL BX, DI
	IMULL   $255, BX
	MOVL    1(SI), R9
	PDEPL   BX, R9, R9
	LEAQ    1(SI)(DI*1), SI
	MOVBLZX R9, R12
	CMPL    R12, $const_scaleCount
	JGE     done
	SHRL    $8, R9
	MOVL    R9, BX
	ANDL    $63, BX
	VPBROADCASTQ BX, Z11
	SHRL    $8, R9
	CMPL    R9, $const_maxLoadWidth
	JGT     done

	// Z13 holds the first two elements of the sequence of differences.
	MOVL         R13, R10
	ANDL         $const_orderMask, R10
	JZ           readBase
	READ_VARINT(DI)
	VPBROADCASTQ DI, Z13
	CMPL         R10, $2
	JLT          readBase
	JGT          done
	READ_VARINT(R11)
	SUBQ         DI, R11
	VPBROADCASTQ R11, K3, Z13

readBase:
	READ_VARINT(DI)
	VPBROADCASTQ DI, Z12
	MOVQ         batchJob_count(AX), DI
	SUBQ         R10, DI
	JLT          done
	IMULQ        R9, DI
	ADDQ         $7, DI
	SHRQ         $3, DI
	ADDQ         SI, DI                  // the end of the residuals
	LEAQ         ·noPatches(SB), R11
	TESTL        $const_flagPatches, R13
	JNZ          readPatches

checkEnd:
	CMPQ DI, R8
	JNE  done

	MOVQ         R9, BX
	IMULQ        R10, BX
	NEGQ         BX
	MOVQ         BX, DX
	SARQ         $3, DX
	ADDQ         DX, SI
	ANDL         $7, BX
	VPBROADCASTQ R9, Z0
	VPBROADCASTQ BX, Z1
	VPMULUDQ     Z27, Z0, Z8
	VPADDQ       Z1, Z8, Z8
	VPSRLQ       $3, Z8, Z9
	VPSHUFB      Z26, Z9, Z9
	VPADDB       Z29, Z9, Z9           // the byte permutation
	VPANDQ       Z31, Z8, Z8           // the bit offset in the first byte
	VPSLLVQ      Z0, Z28, Z10          // the bits above width
	VPXORQ       Z14, Z14, Z14
	VPXORQ       Z16, Z16, Z16
	LEAQ         ·powersOfTen(SB), BX
	VBROADCASTSD (BX)(R12*8), Z17
	MOVBLZX      batchJob_asFloats(AX), BX
	INCQ         R12
	IMULQ        BX, R12               // 0 for integers, 1 for floats with no division
	MOVQ         batchJob_stride(AX), DI
	IMULQ        CX, DI
	SUBQ         batchJob_from(AX), DI
	SHLQ         $3, DI
	ADDQ         batchJob_output(AX), DI
	MOVQ         batchJob_to(AX), R13
	LEAQ         batchJob_mask(AX), DX
	MOVL         $-1, BX
	BZHIL        R10, BX, BX
	KMOVB        BX, K1
	UNPACK
	VMOVDQA64    Z13, K1, Z0
	JMP          unpacked

	PCALIGN $32

nextVector:
	ADDQ R9, SI
	ADDQ $64, DI
	ADDQ $64, R11
	INCQ DX
	UNPACK

unpacked:
	CMPL R10, $1
	JLT  convert
	JEQ  firstOrder
	RUNNING_SUM(Z14)

firstOrder:
	RUNNING_SUM(Z16)

convert:
	CMPL      R12, $1
	JLT       store
	VCVTQQ2PD Z0, Z0
	JEQ       store
	VDIVPD    Z17, Z0, Z0

store:
	KMOVB     (DX), K1
	VMOVDQU64 Z0, K1, (DI)
	SUBQ      $8, R13
	JGT       nextVector

finishRow:
	SUBQ batchJob_data(AX), R8
	MOVQ batchJob_positions(AX), DX
	MOVL R8, (DX)(CX*4)
	INCQ CX
	JMP  nextRow

readPatches:
	LEAQ batchJob_patches(AX), R11
	MOVQ batchJob_count(AX), BX
	MOVQ R11, DX

clearPatches:
	VMOVDQU64 Z30, (DX)
	ADDQ      $64, DX
	SUBQ      $8, BX
	JGT       clearPatches
	CMPQ      DI, R8
	JCC       done
	XCHGQ     SI, DI
	INCQ      SI                       // The end of the frame bounds the list.

nextPatch:
	CMPQ    SI, R8
	JCC     endPatches
	MOVBLZX (SI), R13
	ADDQ    R10, R13
	INCQ    SI
	READ_VARINT(R15)
	MOVQ    R15, (R11)(R13*8)
	JMP     nextPatch

endPatches:
	XCHGQ SI, DI
	JMP   checkEnd

done:
	MOVQ CX, ret+16(FP)
	VZEROUPPER
	RET
