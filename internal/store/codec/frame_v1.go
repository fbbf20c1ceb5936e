package codec

// Version 1 differs in its header and in the sizes of its patches:
//
//	frame: | count u8 | body size uvarint | body |
//
//	numeric body: | flags u8 | scale u8? | shift u8? | width u8? | first varint? | delta varint? |
//	              | base varint | packed residuals | patches? | exceptions? |
//	opaque body:  | flags u8 = 3 | caller's bytes |
//	patches:      | count u8 | (index u8, residual varint) ... |
//
// first, delta and base are the fields of Frame. Bit patterns have the scale 255.
const (
	orderMaskV1      = 3
	orderOpaqueV1    = 3
	flagScaleV1      = 1 << 2
	flagShiftV1      = 1 << 3
	flagWidthV1      = 1 << 4
	flagPatchesV1    = 1 << 5
	flagExceptionsV1 = 1 << 6
)

// readVersion1 requires that the frame has at most f.Count elements.
func (f *Frame) readVersion1(reader *fieldReader) (isValid bool) {
	maxCount := f.Count
	f.Count = int(reader.readByte())
	body := fieldReader{data: reader.readBlob()}
	flags := body.readByte()
	if f.Count > maxCount || len(body.data) == 0 {
		return false
	}
	if flags&orderMaskV1 == orderOpaqueV1 {
		f.IsOpaque, f.Payload = true, body.data[1:]
		return true
	}
	readOptional := func(flag byte) int {
		if flags&flag == 0 {
			return 0
		}
		return int(body.readByte())
	}
	f.order, f.patchSize = int(flags&orderMaskV1), varintSize
	f.scale, f.shift, f.width = readOptional(flagScaleV1)&scaleMask, readOptional(flagShiftV1)&63, readOptional(flagWidthV1)
	if f.order > f.Count || (f.width > maxLoadWidth && f.width != 64) {
		return false
	}
	if f.order >= 1 {
		f.first = body.readSigned(varintSize)
	}
	if f.order == 2 {
		f.delta = body.readSigned(varintSize)
	}
	f.base = body.readSigned(varintSize)
	f.readResiduals(&body)
	if flags&flagPatchesV1 != 0 {
		patchCount := body.readByte()
		end := body
		for range patchCount {
			end.readByte()
			end.readUnsigned(varintSize)
		}
		f.patches = body.readBytes(end.position - min(body.position, end.position))
	}
	if flags&flagExceptionsV1 != 0 {
		f.readExceptions(&body)
	}
	return body.position == len(body.data)
}
