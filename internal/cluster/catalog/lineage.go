package catalog

import "github.com/tinylib/msgp/msgp"

// MakeAccess returns the Access of a request of tenant that m has authorized.
func (m *Map) MakeAccess(tenant TenantID) Access {
	return Access{Tenant: tenant, Revision: m.Revision, LineageID: m.Lineage.ID}
}

// CheckLineage refuses an access whose revision follows the latest restore of m, but was issued in another history. Such a
// revision has no order with those of m, and would pass for one that includes its restricting changes.
func (m *Map) CheckLineage(access Access) error {
	if m.Lineage.ID != 0 && access.LineageID != m.Lineage.ID && access.Revision >= m.Lineage.Revision {
		return m.refuseStale("request_revision=%d has lineage_id=%x, expected %x", access.Revision, access.LineageID, m.Lineage.ID)
	}
	return nil
}

// MarshalMsg implements msgp.Marshaler. It omits the last fields if they are 0, because the previous release accepts at most three.
func (a *Access) MarshalMsg(buffer []byte) ([]byte, error) {
	fields, count := [...]uint64{uint64(a.Tenant), uint64(a.Revision), a.LineageID, uint64(a.SourceBucket)}, 4
	for count > 2 && fields[count-1] == 0 {
		count--
	}
	buffer = msgp.AppendArrayHeader(buffer, uint32(count))
	for _, field := range fields[:count] {
		buffer = msgp.AppendUint64(buffer, field)
	}
	return buffer, nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (a *Access) UnmarshalMsg(encoded []byte) ([]byte, error) {
	var fields [4]uint64
	count, encoded, err := msgp.ReadArrayHeaderBytes(encoded)
	if err == nil && (count < 2 || count > 4) {
		err = msgp.ArrayError{Wanted: 4, Got: count}
	}
	for index := uint32(0); err == nil && index < count; index++ {
		fields[index], encoded, err = msgp.ReadUint64Bytes(encoded)
	}
	*a = Access{Tenant: TenantID(fields[0]), Revision: Revision(fields[1]), LineageID: fields[2], SourceBucket: BucketID(fields[3])}
	return encoded, err
}

// Msgsize implements msgp.Sizer.
func (a *Access) Msgsize() int { return msgp.ArrayHeaderSize + 4*msgp.Uint64Size }
