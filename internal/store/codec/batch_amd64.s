#include "go_asm.h"
#include "textflag.h"
#include "batch_amd64.h"

// func decodeFramesAVX(job *batchJob, row int) int
//
// AX job, CX row, SI input, R8 end of the frame, R9 width, R10 order, R11 patches,
// R12 scale, which is scaleBits for integer output, R14 vectorLayout, R15 headerLayout.
TEXT ·decodeFramesAVX(SB), NOSPLIT, $24-24
	MOVQ  job+0(FP), AX
	MOVQ  row+8(FP), CX
	VPXOR X3, X3, X3

	// Loads reach less than 16 bytes before a frame, and less than 128 past it.
	MOVQ    (batchJob_data+8)(AX), BX
	ADDQ    batchJob_data(AX), BX
	SUBQ    $128, BX
	MOVQ    BX, limit-8(SP)
	MOVQ    batchJob_from(AX), BX
	SHLQ    $3, BX
	NEGQ    BX
	ADDQ    batchJob_output(AX), BX
	MOVQ    BX, origin-16(SP)
	MOVBLZX batchJob_asFloats(AX), BX
	DECL    BX
	MOVL    BX, integerMask-24(SP)

nextRow:
	CMPQ    CX, (batchJob_positions+8)(AX)
	JGE     done
	MOVQ    batchJob_positions(AX), DX
	MOVL    (DX)(CX*4), SI
	CMPQ    SI, $16
	JLT     done
	ADDQ    batchJob_data(AX), SI
	CMPQ    SI, limit-8(SP)
	JGT     done
	MOVBLZX (SI), BX
	IMUL3Q  $vectorLayout__size, BX, BX
	LEAQ    ·vectorLayouts(SB), R14
	ADDQ    BX, R14
	CMPB    vectorLayout_isSupported(R14), $0
	JEQ     done
	MOVBLZX 1(SI), BX
	LEAQ    ·headerLayouts(SB), R15
	LEAQ    (R15)(BX*8), R15

	// R13 holds the scale byte and above it the shift, DI first, DX base and R11 delta.
	MOVWLZX headerLayout_optionalMask(R15), BX
	MOVWLZX 2(SI), R13
	PDEPL   BX, R13, R13
	MOVL    integerMask-24(SP), R12
	ORL     R13, R12
	ANDL    $const_scaleMask, R12
	READ_HEADER_FIELD(headerLayout_firstOffset, headerLayout_firstWidth, DI)
	READ_HEADER_FIELD(headerLayout_baseOffset, headerLayout_baseWidth, DX)
	MOVBLZX headerLayout_deltaOffset(R15), BX
	ADDQ    BX, SI
	XORL    R11, R11
	MOVQ    vectorLayout_order(R14), R10
	CMPL    R10, $2
	JEQ     readDelta

findEnd:
	MOVQ  vectorLayout_width(R14), R9
	MOVQ  batchJob_count(AX), R8
	IMULQ R9, R8
	ADDQ  vectorLayout_sizeBias(R14), R8
	SHRQ  $3, R8
	ADDQ  SI, R8
	CMPQ  R8, limit-8(SP)
	JGT   done
	LEAQ  ·noPatches(SB), R15
	TESTL $(const_flagPatches+const_flagExceptions), R13
	JNZ   readPatches

startRow:
	MOVQ batchJob_from(AX), BX
	CMPQ BX, batchJob_to(AX)
	JEQ  finishRow
	CMPL R12, $const_scaleBits
	JEQ  loadLayout
	CMPL R12, $const_scaleCount
	JGE  done

loadLayout:
	// X15 holds first. DI becomes the address of element 0 in the output, and R13 the shift.
	SUBQ  vectorLayout_startOffset(R14), SI
	SHRL  $8, R13
	VMOVQ DI, X15
	MOVQ  batchJob_stride(AX), DI
	IMULQ CX, DI
	SHLQ  $3, DI
	ADDQ  origin-16(SP), DI
	CMPB  ·hasAVX512(SB), $0
	JEQ   startAVX2

	LOAD_DIVISOR(Z17, Z19)
	VMOVDQU64    vectorLayout_bytes(R14), Z9
	VMOVDQU64    vectorLayout_shifts(R14), Z8
	KMOVW        vectorLayout_initialLanes(R14), K1
	KSHIFTRW     $1, K1, K3
	KSHIFTLW     $1, K3, K3                 // the lane of delta
	VPTERNLOGQ   $0xff, Z3, Z3, Z31         // selects the last lane
	VPXORQ       Z14, Z14, Z14
	VPXORQ       Z16, Z16, Z16
	VPBROADCASTQ X15, Z15
	CMPB         vectorLayout_isNarrow(R14), $0
	JEQ          startWide

	VPBROADCASTD vectorLayout_valueMask(R14), Z10
	VPBROADCASTD DX, Z12
	UNPACK_NARROW
	VPBROADCASTD.Z R11, K3, Z1
	VMOVDQA32    Z1, K1, Z0
	LEAQ         batchJob_mask(AX), DX
	CMPL         R12, $const_scaleBits
	JEQ          startNarrowIntegers
	VCVTQQ2PD    Z15, Z15
	LEAQ         ·powersOfTwo(SB), BX
	VBROADCASTSD (BX)(R13*8), Z11
	MOVQ         batchJob_to(AX), R13
	JMP          unpackedNarrow

	PCALIGN $32

nextNarrow:
	LEAQ (SI)(R9*2), SI
	ADDQ $128, DI
	ADDQ $2, DX
	UNPACK_NARROW

unpackedNarrow:
	CMPL R10, $1
	JLT  convertNarrow
	JEQ  firstOrderNarrow
	RUNNING_SUM_NARROW(Z14)

firstOrderNarrow:
	RUNNING_SUM_NARROW(Z16)

convertNarrow:
	VEXTRACTI32X8 $1, Z0, Y1
	CMPL          R12, $const_scaleBits
	JEQ           extendNarrow
	VCVTDQ2PD     Y0, Z0
	VCVTDQ2PD     Y1, Z1
	VFMADD213PD   Z15, Z11, Z0
	VFMADD213PD   Z15, Z11, Z1
	TESTL         R12, R12
	JZ            storeNarrow
	DIVIDE(Z0, Z17, Z19, Z2)
	DIVIDE(Z1, Z17, Z19, Z2)

storeNarrow:
	KMOVB     (DX), K1
	KMOVB     1(DX), K2
	VMOVDQU64 Z0, K1, (DI)
	VMOVDQU64 Z1, K2, 64(DI)
	SUBQ      $16, R13
	JGT       nextNarrow

finishRow:
	SUBQ batchJob_data(AX), R8
	MOVQ batchJob_positions(AX), DX
	MOVL R8, (DX)(CX*4)
	INCQ CX
	JMP  nextRow

startNarrowIntegers:
	VPBROADCASTQ R13, Z11
	MOVQ         batchJob_to(AX), R13
	JMP          unpackedNarrow

extendNarrow:
	VPMOVSXDQ Y0, Z0
	VPMOVSXDQ Y1, Z1
	VPSLLVQ   Z11, Z0, Z0
	VPSLLVQ   Z11, Z1, Z1
	VPADDQ    Z15, Z0, Z0
	VPADDQ    Z15, Z1, Z1
	JMP       storeNarrow

startWide:
	VPBROADCASTQ   vectorLayout_valueMask(R14), Z10
	VPBROADCASTQ   DX, Z12
	VPBROADCASTQ   R13, Z11
	VPBROADCASTQ.Z R11, K3, Z1
	MOVQ           R15, R11
	UNPACK
	VMOVDQA64      Z1, K1, Z0
	LEAQ           batchJob_mask(AX), DX
	MOVQ           batchJob_to(AX), R13
	JMP            unpacked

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
	VPSLLVQ   Z11, Z0, Z0
	VPADDQ    Z15, Z0, Z0
	CMPL      R12, $const_scaleBits
	JEQ       store
	VCVTQQ2PD Z0, Z0
	TESTL     R12, R12
	JZ        store
	DIVIDE(Z0, Z17, Z19, Z2)

store:
	KMOVB     (DX), K1
	VMOVDQU64 Z0, K1, (DI)
	SUBQ      $8, R13
	JGT       nextVector
	JMP       finishRow

startAVX2:
	LOAD_DIVISOR(Y8, Y9)
	VPXOR X13, X13, X13
	VPXOR X14, X14, X14
	VMOVQ DX, X12
	VMOVQ R13, X11
	LEAQ  batchJob_mask(AX), DX
	CMPB  vectorLayout_isNarrow(R14), $0
	JEQ   startWideAVX2

	VPBROADCASTD vectorLayout_valueMask(R14), Y10
	VPBROADCASTD X12, Y12
	UNPACK_NARROW_AVX2
	VPBROADCASTD vectorLayout_order(R14), Y2
	VPCMPGTD     CONSTANT(constantTable_narrowLanes), Y2, Y2
	VPANDN       Y0, Y2, Y0
	SHLQ         $32, R11
	VMOVQ        R11, X2
	CMPL         R12, $const_scaleBits
	JEQ          finishFirstAVX2
	VMOVQ        X15, BX
	VCVTSI2SDQ   BX, X3, X15
	LEAQ         ·powersOfTwo(SB), BX
	VMOVQ        (BX)(R13*8), X11
	JMP          finishFirstAVX2

startWideAVX2:
	VPBROADCASTQ vectorLayout_valueMask(R14), Y10
	VPBROADCASTQ X12, Y12
	XCHGQ        R15, R11
	UNPACK_AVX2
	VPBROADCASTQ vectorLayout_order(R14), Y2
	VPCMPGTQ     CONSTANT(constantTable_lanes), Y2, Y2
	VPANDN       Y0, Y2, Y0
	VPINSRQ      $1, R15, X3, X2

finishFirstAVX2:
	VPOR         Y2, Y0, Y0
	VPBROADCASTQ X15, Y15
	VPBROADCASTQ X11, Y11
	MOVQ         batchJob_to(AX), R13
	MOVBLZX      vectorLayout_isNarrow(R14), R15
	TESTL        R15, R15
	JNZ          unpackedNarrowAVX2
	JMP          unpackedAVX2

nextWideAVX2:
	ADDQ $64, R11
	UNPACK_AVX2

unpackedAVX2:
	CMPL R10, $1
	JLT  convertAVX2
	JEQ  firstOrderAVX2
	RUNNING_SUM_AVX2(Y0, Y13)
	RUNNING_SUM_AVX2(Y1, Y13)

firstOrderAVX2:
	RUNNING_SUM_AVX2(Y0, Y14)
	RUNNING_SUM_AVX2(Y1, Y14)

convertAVX2:
	VPSLLVQ Y11, Y0, Y0
	VPSLLVQ Y11, Y1, Y1
	VPADDQ  Y15, Y0, Y0
	VPADDQ  Y15, Y1, Y1
	CMPL    R12, $const_scaleBits
	JEQ     storeAVX2
	CONVERT_AVX2(Y0)
	CONVERT_AVX2(Y1)
	JMP     divideAVX2

extendNarrowAVX2:
	VPMOVSXDQ X0, Y0
	VPMOVSXDQ X1, Y1
	JMP       convertAVX2

	PCALIGN $32

nextAVX2:
	ADDQ  R9, SI
	ADDQ  $64, DI
	INCQ  DX
	TESTL R15, R15
	JZ    nextWideAVX2
	UNPACK_NARROW_AVX2

unpackedNarrowAVX2:
	CMPL R10, $1
	JLT  convertNarrowAVX2
	JEQ  firstOrderNarrowAVX2
	RUNNING_SUM_NARROW_AVX2(Y13)

firstOrderNarrowAVX2:
	RUNNING_SUM_NARROW_AVX2(Y14)

convertNarrowAVX2:
	VEXTRACTI128 $1, Y0, X1
	CMPL         R12, $const_scaleBits
	JEQ          extendNarrowAVX2
	VCVTDQ2PD    X0, Y0
	VCVTDQ2PD    X1, Y1
	VFMADD213PD  Y15, Y11, Y0
	VFMADD213PD  Y15, Y11, Y1

divideAVX2:
	TESTL R12, R12
	JZ    storeAVX2
	DIVIDE(Y0, Y8, Y9, Y2)
	DIVIDE(Y1, Y8, Y9, Y2)

storeAVX2:
	// A masked store is slow on AMD's CPUs, so only the ends of the range use one.
	CMPB    (DX), $0xff
	JNE     storePartAVX2
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)

storedAVX2:
	SUBQ $8, R13
	JGT  nextAVX2
	JMP  finishRow

storePartAVX2:
	CMPB         (DX), $0
	JEQ          storedAVX2
	VPBROADCASTB (DX), Y2
	VPSLLVQ      CONSTANT(constantTable_maskShifts), Y2, Y2
	VPMASKMOVQ   Y1, Y2, 32(DI)
	VPSLLQ       $4, Y2, Y2
	VPMASKMOVQ   Y0, Y2, (DI)
	JMP          storedAVX2

readDelta:
	CMPQ    batchJob_count(AX), $2
	JLT     done
	MOVBLZX headerLayout_baseWidth(R15), BX
	READ_FIELD((SI), R11)
	MOVBLZX headerLayout_baseSize(R15), BX
	ADDQ    BX, SI
	JMP     findEnd

readPatches:
	TESTL batchJob_refusedFlags(AX), R13
	JNZ   done
	TESTL $const_flagPatches, R13
	JZ    startRow
	CMPB  vectorLayout_isNarrow(R14), $0
	JNE   done
	MOVQ  batchJob_to(AX), BX
	LEAQ  batchJob_patches(AX), R15

clearPatches:
	VMOVDQU Y3, (R15)
	VMOVDQU Y3, 32(R15)
	ADDQ    $64, R15
	SUBQ    $8, BX
	JGT     clearPatches

	// R9 holds the size of a patch, and R15 the next one. DI and DX are kept in X0 and X1.
	VMOVQ   DI, X0
	VMOVQ   DX, X1
	MOVBLZX (R8), BX
	LEAQ    1(R8), R15
	MOVL    BX, R9
	ANDL    $7, R9
	CMPL    R9, $7
	SBBL    $-2, R9
	SHRL    $3, BX
	INCL    BX
	IMULL   R9, BX
	LEAQ    (R15)(BX*1), R8
	CMPQ    R8, limit-8(SP)
	JGT     done

nextPatch:
	MOVBLZX (R15), DI
	ADDQ    R10, DI
	LEAL    -8(R9*8), BX
	READ_FIELD(1(R15), DX)
	MOVQ    DX, batchJob_patches(AX)(DI*8)
	ADDQ    R9, R15
	CMPQ    R15, R8
	JLT     nextPatch
	VMOVQ   X0, DI
	VMOVQ   X1, DX
	MOVQ    vectorLayout_width(R14), R9
	LEAQ    batchJob_patches(AX), R15
	JMP     startRow

done:
	MOVQ CX, ret+16(FP)
	VZEROUPPER
	RET
