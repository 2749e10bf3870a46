package table

//go:generate go tool msgp -file details.go -io=false -tests=false -unexported
//msgp:limit arrays:65536 maps:16
//msgp:vartuple details storedUpload

// details is the part of an entry that only a gateway decodes. Times are in Unix milliseconds.
type details struct {
	VersionID, ETag                 string
	LastModified                    int64
	ChecksumAlgorithm, ChecksumType uint8
	HasOtherVersions                bool
	Uploads                         []storedUpload
}

type storedUpload struct {
	ID                              string
	InitiatedAt                     int64
	ChecksumAlgorithm, ChecksumType uint8
	StorageClass                    uint8
	Initiator                       string
}
