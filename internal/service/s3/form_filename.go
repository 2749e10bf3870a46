package s3

import (
	"strings"

	"ringstore/internal/domain/object"
)

const filenameVariable = "${filename}"

// expandFilename replaces filenameVariable in every field by the last component of path.
func (f *form) expandFilename(path string) error {
	filename, totalSize := path[strings.LastIndexAny(path, `/\`)+1:], 0
	for index := range f.fields {
		field := &f.fields[index]
		totalSize += len(field.Value) + strings.Count(field.Value, filenameVariable)*(len(filename)-len(filenameVariable))
		if totalSize > maxFormPrefixSize {
			return newError(object.CodeInvalidArgument, "The fields exceed %d bytes once %s is replaced.", maxFormPrefixSize, filenameVariable)
		}
		field.Value = strings.ReplaceAll(field.Value, filenameVariable, filename)
	}
	return nil
}
