// Package version defines the total order of the records of a partition. It uses no clock.
package version

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file version.go -io=false -tests=false
//msgp:tuple Ballot Version

// Ballot identifies one term of one coordinator of a partition.
type Ballot struct {
	Epoch   ring.Epoch
	Counter uint32
	Device  ring.DeviceID
}

// Version is a ballot and a sequence number. The zero Version is below every record.
type Version struct {
	Ballot   Ballot
	Sequence uint64
}

// EncodedSize is the number of bytes that Version.AppendOrdered appends.
const EncodedSize = 20

// Highest is above every version that a coordinator assigns.
var Highest = Version{Ballot: Ballot{Epoch: math.MaxUint32}}

// Compare orders ballots by epoch, counter and device.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Epoch, other.Epoch), cmp.Compare(b.Counter, other.Counter), cmp.Compare(b.Device, other.Device))
}

// Less reports whether b is below other.
func (b Ballot) Less(other Ballot) bool { return b.Compare(other) < 0 }

// IsZero reports whether b is the zero Ballot.
func (b Ballot) IsZero() bool { return b == Ballot{} }

func (b Ballot) String() string { return fmt.Sprintf("e%d.%d.d%d", b.Epoch, b.Counter, b.Device) }

// Compare orders versions by ballot and sequence number.
func (v Version) Compare(other Version) int {
	return cmp.Or(v.Ballot.Compare(other.Ballot), cmp.Compare(v.Sequence, other.Sequence))
}

// Less reports whether v is below other.
func (v Version) Less(other Version) bool { return v.Compare(other) < 0 }

// IsZero reports whether v is the zero Version.
func (v Version) IsZero() bool { return v == Version{} }

// Next returns the lowest version above v.
func (v Version) Next() Version { return Version{v.Ballot, v.Sequence + 1} }

func (v Version) String() string { return fmt.Sprintf("%v#%d", v.Ballot, v.Sequence) }

// Max returns the higher of a and b.
func Max(a, b Version) Version {
	if a.Less(b) {
		return b
	}
	return a
}

// Min returns the lower of a and b.
func Min(a, b Version) Version {
	if b.Less(a) {
		return b
	}
	return a
}

// AppendOrdered appends an encoding whose byte order is the order of versions.
func (v Version) AppendOrdered(destination []byte) []byte {
	destination = binary.BigEndian.AppendUint32(destination, uint32(v.Ballot.Epoch))
	destination = binary.BigEndian.AppendUint32(destination, v.Ballot.Counter)
	destination = binary.BigEndian.AppendUint32(destination, uint32(v.Ballot.Device))
	return binary.BigEndian.AppendUint64(destination, v.Sequence)
}

// ParseOrdered decodes the first EncodedSize bytes of encoded.
func ParseOrdered(encoded []byte) Version {
	order := binary.BigEndian
	ballot := Ballot{ring.Epoch(order.Uint32(encoded)), order.Uint32(encoded[4:]), ring.DeviceID(order.Uint32(encoded[8:]))}
	return Version{ballot, order.Uint64(encoded[12:])}
}
