package buffer

import "io"

// VectorWriter writes several slices with fewer system calls than one Write for each.
type VectorWriter interface {
	// WriteVector writes the concatenation of vector. It may overwrite the elements of vector, but not their bytes.
	WriteVector(vector [][]byte) (int, error)
}

// WriteVector uses the method of writer if it is a VectorWriter, and otherwise calls Write for each element.
func WriteVector(writer io.Writer, vector [][]byte) (total int, err error) {
	if vectorWriter, isVectorWriter := writer.(VectorWriter); isVectorWriter {
		return vectorWriter.WriteVector(vector)
	}
	for index, byteCount := 0, 0; index < len(vector) && err == nil; index++ {
		byteCount, err = writer.Write(vector[index])
		total += byteCount
	}
	return total, err
}
