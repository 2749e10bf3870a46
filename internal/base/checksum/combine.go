package checksum

import "encoding/binary"

// Part is the digest and length of one part of an object.
type Part struct {
	Digest []byte
	Size   int64
}

// Combine returns the checksum of the object that consists of parts. algorithm must support
// checksumType, and each digest must be one of algorithm.
func Combine(algorithm Algorithm, checksumType Type, parts []Part) Value {
	if checksumType == FullObject {
		return Value{Algorithm: algorithm, Digest: combineCRCs(algorithm, parts)}
	}
	composite := algorithm.NewHash()
	for _, part := range parts {
		composite.Write(part.Digest)
	}
	return Value{algorithm, composite.Sum(nil), len(parts)}
}

// combineCRCs uses crc(A+B) = crc(A) * x^(8*len(B)) + crc(B) modulo the polynomial, which holds for
// a CRC whose initial value equals its final XOR mask.
func combineCRCs(algorithm Algorithm, parts []Part) []byte {
	size := algorithm.Size()
	arithmetic := quotientRing{polynomial: properties[algorithm].polynomial, one: 1 << (8*size - 1)}
	var total uint64
	var padded [8]byte
	factor, factorSize := arithmetic.one, int64(0)
	for _, part := range parts {
		if part.Size != factorSize {
			factor, factorSize = arithmetic.computeShiftFactor(part.Size), part.Size
		}
		copy(padded[8-size:], part.Digest)
		total = arithmetic.multiply(total, factor) ^ binary.BigEndian.Uint64(padded[:])
	}
	return binary.BigEndian.AppendUint64(nil, total)[8-size:]
}

// quotientRing is arithmetic on bit-reversed polynomials over GF(2): the bit one stands for x^0.
type quotientRing struct{ polynomial, one uint64 }

func (r quotientRing) multiply(a, b uint64) uint64 {
	var product uint64
	for bit := r.one; bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ (b&1)*r.polynomial
	}
	return product
}

// computeShiftFactor returns x^(8*byteCount).
func (r quotientRing) computeShiftFactor(byteCount int64) uint64 {
	result := r.one
	for square := r.one >> 8; byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			result = r.multiply(result, square)
		}
		square = r.multiply(square, square)
	}
	return result
}
