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

// OR_MAGNITUDE sets in R15 the bits of the magnitude of value, shifted right. It overwrites BX.
#define OR_MAGNITUDE(value, shift) \
	MOVQ value, BX;  \
	SARQ $63, BX;    \
	XORQ value, BX;  \
	SHRQ $shift, BX; \
	ORQ  BX, R15

// These are UNPACK and RUNNING_SUM for 16 elements of 32 bits.
#define UNPACK_NARROW \
	VPERMB  (SI), Z9, Z0; \
	VPSRLVD Z8, Z0, Z0;   \
	VPANDND Z0, Z10, Z0;  \
	VPSLLVD Z11, Z0, Z0;  \
	VPADDD  Z12, Z0, Z0

#define RUNNING_SUM_NARROW(carry) \
	VALIGND $15, Z30, Z0, Z1; \
	VPADDD  Z1, Z0, Z0;       \
	VALIGND $14, Z30, Z0, Z1; \
	VPADDD  Z1, Z0, Z0;       \
	VALIGND $12, Z30, Z0, Z1; \
	VPADDD  Z1, Z0, Z0;       \
	VALIGND $8, Z30, Z0, Z1;  \
	VPADDD  Z1, Z0, Z0;       \
	VPERMD  Z0, Z28, Z1;      \
	VPADDD  carry, Z0, Z0;    \
	VPADDD  Z1, carry, carry

// START_ROW moves SI back by order residuals, to the bit offset BX. It sets DI to the address
// of element 0 in the output, R13 to the number of elements, DX to job.mask, K1 to the lanes
// of the initial values, Z17 to the divisor, and both carries to 0.
#define START_ROW \
	MOVL         $-1, BX;                 \
	BZHIL        R10, BX, BX;             \
	KMOVW        BX, K1;                  \
	LEAQ         ·powersOfTen(SB), BX;    \
	VBROADCASTSD (BX)(R12*8), Z17;        \
	VPXORQ       Z14, Z14, Z14;           \
	VPXORQ       Z16, Z16, Z16;           \
	MOVQ         R9, BX;                  \
	IMULQ        R10, BX;                 \
	NEGQ         BX;                      \
	MOVQ         BX, DX;                  \
	SARQ         $3, DX;                  \
	ADDQ         DX, SI;                  \
	ANDL         $7, BX;                  \
	MOVQ         batchJob_stride(AX), DI; \
	IMULQ        CX, DI;                  \
	SUBQ         batchJob_from(AX), DI;   \
	SHLQ         $3, DI;                  \
	ADDQ         batchJob_output(AX), DI; \
	MOVQ         batchJob_to(AX), R13;    \
	LEAQ         batchJob_mask(AX), DX

// func decodeFramesAVX512(job *batchJob, row int) int
//
// Element i of a frame is treated as the residual i-order, so that every vector
// is aligned with job.mask. The initial values replace the first lanes.
//
// If no element of a frame of floats can differ from the first by 2^31, the differences
// are summed in 32 bits, 16 at a time. R15 stays 0 while that is so.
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
	VPMOVQD      Z27, Y25
	MOVL         $8, BX
	VPBROADCASTD BX, Y0
	VPADDD       Y0, Y25, Y0
	VINSERTI32X8 $1, Y0, Z25, Z25 // Z25 to Z22 are Z27, Z26, Z29 and Z31 for 32 bits.
	MOVL         $0x04040404, BX
	VPBROADCASTD BX, Z24
	VPSLLD       $30, Z25, Z0
	VPSRLD       $30, Z0, Z0
	VPMULLD      Z0, Z24, Z24
	VPBROADCASTD X29, Z23
	VPBROADCASTD X31, Z22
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
	LEAL    (R9)(BX*1), R15
	CMPL    R9, $const_maxLoadWidth
	JGT     done

	// Z15 holds the first element, Z13 the first two differences, and Z18 the same without Z15.
	MOVL         R13, R10
	ANDL         $const_orderMask, R10
	JZ           readWideBase
	READ_VARINT(DI)
	VPBROADCASTQ DI, Z15
	VMOVDQA64    Z15, Z13
	CMPL         R10, $2
	JGT          done
	JEQ          readDifference

	// 128 residuals of less than 2^23 + 2^23
	VPXORQ Z18, Z18, Z18
	CMPL   R15, $23
	SBBQ   R15, R15
	INCQ   R15
	OR_MAGNITUDE(DI, 52)
	READ_VARINT(DI)
	OR_MAGNITUDE(DI, 23)
	JMP    haveBase

readDifference:
	// 128 differences of less than 2^23 + 128 * (2^15 + 2^15)
	CMPL           R15, $15
	SBBQ           R15, R15
	INCQ           R15
	OR_MAGNITUDE(DI, 52)
	READ_VARINT(R11)
	OR_MAGNITUDE(R11, 23)
	VPBROADCASTD.Z R11, K3, Z18
	SUBQ           DI, R11
	VPBROADCASTQ   R11, K3, Z13
	READ_VARINT(DI)
	OR_MAGNITUDE(DI, 15)
	JMP            haveBase

readWideBase:
	MOVL $1, R15
	READ_VARINT(DI)

haveBase:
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

	START_ROW
	CMPB         batchJob_asFloats(AX), $1
	ADCQ         $0, R15
	JZ           startNarrow
	VPBROADCASTQ R9, Z0
	VPBROADCASTQ BX, Z1
	VPMULUDQ     Z27, Z0, Z8
	VPADDQ       Z1, Z8, Z8
	VPSRLQ       $3, Z8, Z9
	VPSHUFB      Z26, Z9, Z9
	VPADDB       Z29, Z9, Z9           // the byte permutation
	VPANDQ       Z31, Z8, Z8           // the bit offset in the first byte
	VPSLLVQ      Z0, Z28, Z10          // the bits above width
	MOVBLZX      batchJob_asFloats(AX), BX
	INCQ         R12
	IMULQ        BX, R12               // 0 for integers, 1 for floats with no division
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

startNarrow:
	VPBROADCASTD R9, Z0
	VPBROADCASTD BX, Z1
	VPMULLW      Z25, Z0, Z8
	VPADDD       Z1, Z8, Z8
	VPSRLD       $3, Z8, Z9
	VPSHUFB      Z24, Z9, Z9
	VPADDB       Z23, Z9, Z9
	VPANDD       Z22, Z8, Z8
	VPSLLVD      Z0, Z28, Z10
	VPBROADCASTD X11, Z11
	VPBROADCASTD X12, Z12
	VCVTQQ2PD    Z15, Z15
	UNPACK_NARROW
	VMOVDQA32    Z18, K1, Z0
	JMP          unpackedNarrow

	PCALIGN $32

nextNarrow:
	LEAQ (SI)(R9*2), SI
	ADDQ $128, DI
	ADDQ $2, DX
	UNPACK_NARROW

unpackedNarrow:
	CMPL R10, $1
	JEQ  firstOrderNarrow
	RUNNING_SUM_NARROW(Z14)

firstOrderNarrow:
	RUNNING_SUM_NARROW(Z16)
	VEXTRACTI32X8 $1, Z0, Y1
	VCVTDQ2PD     Y0, Z0
	VCVTDQ2PD     Y1, Z1
	VADDPD        Z15, Z0, Z0
	VADDPD        Z15, Z1, Z1
	TESTL         R12, R12
	JZ            storeNarrow
	VDIVPD        Z17, Z0, Z0
	VDIVPD        Z17, Z1, Z1

storeNarrow:
	KMOVB     (DX), K1
	KMOVB     1(DX), K2
	VMOVDQU64 Z0, K1, (DI)
	VMOVDQU64 Z1, K2, 64(DI)
	SUBQ      $16, R13
	JGT       nextNarrow
	JMP       finishRow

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
	MOVL  $1, R15
	XCHGQ SI, DI
	JMP   checkEnd

done:
	MOVQ CX, ret+16(FP)
	VZEROUPPER
	RET
