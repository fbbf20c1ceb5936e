// The macros of batch_amd64.s. Z3 is 0.

// READ_FIELD sets result to the zigzag integer of BX bits at source. It overwrites BX.
#define READ_FIELD(source, result) \
	BZHIQ BX, source, result; \
	SHRQ  $1, result;         \
	SBBQ  BX, BX;             \
	XORQ  BX, result

// READ_HEADER_FIELD is READ_FIELD for two members of the headerLayout in R15.
#define READ_HEADER_FIELD(offset, width, result) \
	MOVBLZX offset(R15), result; \
	MOVBLZX width(R15), BX;      \
	READ_FIELD((SI)(result*1), result)

// UNPACK sets Z0 to the 8 differences at SI.
#define UNPACK \
	VPERMB  (SI), Z9, Z0;  \
	VPSRLVQ Z8, Z0, Z0;    \
	VPANDQ  Z10, Z0, Z0;   \
	VPADDQ  (R11), Z0, Z0; \
	VPADDQ  Z12, Z0, Z0

// RUNNING_SUM replaces Z0 by its running sums plus carry, and updates carry.
#define RUNNING_SUM(carry) \
	VALIGNQ $7, Z3, Z0, Z1; \
	VPADDQ  Z1, Z0, Z0;      \
	VALIGNQ $6, Z3, Z0, Z1; \
	VPADDQ  Z1, Z0, Z0;      \
	VALIGNQ $4, Z3, Z0, Z1; \
	VPADDQ  Z1, Z0, Z0;      \
	VPERMQ  Z0, Z31, Z1;     \
	VPADDQ  carry, Z0, Z0;   \
	VPADDQ  Z1, carry, carry

// These are UNPACK and RUNNING_SUM for 16 elements of 32 bits.
#define UNPACK_NARROW \
	VPERMB  (SI), Z9, Z0; \
	VPSRLVD Z8, Z0, Z0;   \
	VPANDD  Z10, Z0, Z0;  \
	VPADDD  Z12, Z0, Z0

#define RUNNING_SUM_NARROW(carry) \
	VALIGND $15, Z3, Z0, Z1; \
	VPADDD  Z1, Z0, Z0;       \
	VALIGND $14, Z3, Z0, Z1; \
	VPADDD  Z1, Z0, Z0;       \
	VALIGND $12, Z3, Z0, Z1; \
	VPADDD  Z1, Z0, Z0;       \
	VALIGND $8, Z3, Z0, Z1;  \
	VPADDD  Z1, Z0, Z0;       \
	VPERMD  Z0, Z31, Z1;      \
	VPADDD  carry, Z0, Z0;    \
	VPADDD  Z1, carry, carry

// LOAD_DIVISOR sets divisor to 10^R12, and sets reciprocal.
#define LOAD_DIVISOR(divisor, reciprocal) \
	LEAQ         ·divisors(SB), BX;     \
	VBROADCASTSD (BX)(R12*8), divisor;  \
	LEAQ         ·reciprocals(SB), BX;  \
	VBROADCASTSD (BX)(R12*8), reciprocal

// DIVIDE corrects the product with the reciprocal by its exact remainder, which gives
// the correctly rounded quotient (Markstein's method) and is faster than VDIVPD.
#define DIVIDE(vector, divisor, reciprocal, scratch) \
	VMULPD       reciprocal, vector, scratch; \
	VFNMADD231PD divisor, scratch, vector;    \
	VFMADD213PD  scratch, reciprocal, vector

// The remaining macros are for AVX2. An iteration has 8 elements, in Y0 and Y1 once they have 64 bits.
#define CONSTANT(name) ·vectorConstants+name(SB)

// UNPACK_PARTS sets result, whose low half is low, to the residuals of 32 bytes of the layout.
#define UNPACK_PARTS(offset, shift, low, result) \
	MOVBLZX     (vectorLayout_bytes+offset)(R14), BX;                 \
	VMOVDQU     (SI)(BX*1), low;                                      \
	MOVBLZX     (vectorLayout_bytes+offset+16)(R14), BX;              \
	VINSERTI128 $1, (SI)(BX*1), result, result;                       \
	VPSHUFB     (vectorLayout_partBytes+offset)(R14), result, result; \
	shift       (vectorLayout_shifts+offset)(R14), result, result;    \
	VPAND       Y10, result, result

#define UNPACK_AVX2 \
	UNPACK_PARTS(0, VPSRLVQ, X0, Y0);  \
	UNPACK_PARTS(32, VPSRLVQ, X1, Y1); \
	VPADDQ (R11), Y0, Y0;              \
	VPADDQ 32(R11), Y1, Y1;            \
	VPADDQ Y12, Y0, Y0;                \
	VPADDQ Y12, Y1, Y1

#define UNPACK_NARROW_AVX2 \
	UNPACK_PARTS(0, VPSRLVD, X0, Y0); \
	VPADDD Y12, Y0, Y0

#define RUNNING_SUM_AVX2(vector, carry) \
	VPSLLDQ    $8, vector, Y2;        \
	VPADDQ     Y2, vector, vector;    \
	VPSHUFD    $0xee, vector, Y2;     \
	VPERM2I128 $0x08, Y2, Y2, Y2;     \
	VPADDQ     Y2, vector, vector;    \
	VPERMQ     $0xff, vector, Y2;     \
	VPADDQ     carry, vector, vector; \
	VPADDQ     Y2, carry, carry

#define RUNNING_SUM_NARROW_AVX2(carry) \
	VPSLLDQ    $4, Y0, Y2;        \
	VPADDD     Y2, Y0, Y0;        \
	VPSLLDQ    $8, Y0, Y2;        \
	VPADDD     Y2, Y0, Y0;        \
	VPSHUFD    $0xff, Y0, Y2;     \
	VPERM2I128 $0x01, Y2, Y2, Y1; \
	VPADDD     Y1, Y2, Y2;        \
	VPBLENDD   $0x0f, Y3, Y1, Y1; \
	VPADDD     carry, Y0, Y0;     \
	VPADDD     Y1, Y0, Y0;        \
	VPADDD     Y2, carry, carry

// CONVERT_AVX2 is VCVTQQ2PD. It puts each half of an integer into the mantissa of a constant.
#define CONVERT_AVX2(vector) \
	VPBLENDD $0xaa, CONSTANT(constantTable_lowBias), vector, Y2; \
	VPSRLQ   $32, vector, vector;                                \
	VPXOR    CONSTANT(constantTable_highBias), vector, vector;   \
	VSUBPD   CONSTANT(constantTable_totalBias), vector, vector;  \
	VADDPD   Y2, vector, vector
