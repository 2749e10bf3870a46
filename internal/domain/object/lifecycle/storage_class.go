package lifecycle

import "slices"

//go:generate go tool msgp -file storage_class.go -io=false -tests=false

// StorageClass is the S3 storage class of a version. A transition only raises it. The values are part of the disk format.
type StorageClass uint8

// The storage classes.
const (
	Standard StorageClass = iota
	StandardIA
	OneZoneIA
	GlacierIR
)

var storageClassNames = []string{Standard: "STANDARD", StandardIA: "STANDARD_IA", OneZoneIA: "ONEZONE_IA", GlacierIR: "GLACIER_IR"}

// ParseStorageClass returns Standard for every name that is not that of a cold class.
func ParseStorageClass(name string) StorageClass {
	return StorageClass(max(slices.Index(storageClassNames, name), 0))
}

// IsCold reports whether the bytes of a version of class c are erasure-coded in every bucket.
func (c StorageClass) IsCold() bool { return c != Standard }

func (c StorageClass) String() string { return storageClassNames[min(c, GlacierIR)] }
