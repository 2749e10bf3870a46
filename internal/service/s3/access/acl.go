package access

import (
	"encoding/binary"
	"fmt"
	"slices"

	"ringstore/internal/cluster/catalog"
)

// MaxGrants is the limit of grants in one ACL.
const MaxGrants = 100

const aclFormatVersion = 1

// Permission is what a grant permits. The values are part of the disk format.
type Permission uint8

// The permissions.
const (
	noPermission Permission = iota
	Read
	Write
	ReadACP
	WriteACP
	FullControl
)

var permissionNames = []string{Read: "READ", Write: "WRITE", ReadACP: "READ_ACP", WriteACP: "WRITE_ACP", FullControl: "FULL_CONTROL"}

// ParsePermission returns the permission with S3's name.
func ParsePermission(name string) (Permission, bool) {
	index := slices.Index(permissionNames, name)
	return Permission(max(index, 0)), index > 0
}

func (p Permission) String() string { return permissionNames[p] }

// Grantee is a tenant ID if it is positive, and otherwise a group. The values are part of the disk format.
type Grantee int64

// The groups.
const (
	AllUsers           Grantee = -1
	AuthenticatedUsers Grantee = -2
	// LogDelivery holds only LogService.
	LogDelivery Grantee = -3
)

func (g Grantee) includes(request *Request) bool {
	if request.IsLogDelivery {
		return g == LogDelivery || g.IsPublic()
	}
	return g == AllUsers || request.Tenant != Anonymous && (g == AuthenticatedUsers || g == Grantee(request.Tenant))
}

// IsPublic reports whether g includes every tenant.
func (g Grantee) IsPublic() bool { return g == AllUsers || g == AuthenticatedUsers }

// Grant is one entry of an ACL.
type Grant struct {
	Grantee    Grantee
	Permission Permission
}

// ACL is the access control list of a bucket or version. It never restricts the owner.
type ACL []Grant

// cannedGrants omits the owner's grant. The bucket's owner owns every object.
var cannedGrants = map[string]ACL{
	"private": nil, "bucket-owner-read": nil, "bucket-owner-full-control": nil,
	"public-read":        {{AllUsers, Read}},
	"public-read-write":  {{AllUsers, Read}, {AllUsers, Write}},
	"authenticated-read": {{AuthenticatedUsers, Read}},
	"log-delivery-write": {{LogDelivery, Write}, {LogDelivery, ReadACP}},
}

// MakePrivateACL returns the default ACL.
func MakePrivateACL(owner catalog.TenantID) ACL { return ACL{{Grantee(owner), FullControl}} }

// MakeCannedACL returns the ACL with S3's name.
func MakeCannedACL(name string, owner catalog.TenantID) (ACL, bool) {
	grants, found := cannedGrants[name]
	return slices.Concat(grants, MakePrivateACL(owner)), found
}

// ListCannedNames returns the names for which MakeCannedACL returns a, in any order.
func (a ACL) ListCannedNames(owner catalog.TenantID) (names []string) {
	for name := range cannedGrants {
		if canned, _ := MakeCannedACL(name, owner); slices.Equal(a, canned) {
			names = append(names, name)
		}
	}
	return names
}

// IsPublic reports whether a has a grant to a public group.
func (a ACL) IsPublic() bool {
	return slices.ContainsFunc(a, func(grant Grant) bool { return grant.Grantee.IsPublic() })
}

// IsShared reports whether a has a grant to anyone but owner.
func (a ACL) IsShared(owner catalog.TenantID) bool {
	return slices.ContainsFunc(a, func(grant Grant) bool { return grant.Grantee != Grantee(owner) })
}

// Encode returns nothing for the default ACL, and otherwise:
//
//	format(1) { permission(1) grantee(varint) }
func (a ACL) Encode(owner catalog.TenantID) []byte {
	if slices.Equal(a, MakePrivateACL(owner)) {
		return nil
	}
	encoded := []byte{aclFormatVersion}
	for _, grant := range a {
		encoded = binary.AppendVarint(append(encoded, byte(grant.Permission)), int64(grant.Grantee))
	}
	return encoded
}

// DecodeACL reverses Encode.
func DecodeACL(encoded []byte, owner catalog.TenantID) (ACL, error) {
	if len(encoded) == 0 {
		return MakePrivateACL(owner), nil
	}
	if encoded[0] != aclFormatVersion {
		return nil, fmt.Errorf("decode ACL: format=%d is unknown", encoded[0])
	}
	acl := ACL{}
	for offset := 1; offset < len(encoded); {
		permission := Permission(encoded[offset])
		grantee, size := binary.Varint(encoded[offset+1:])
		if size <= 0 || permission == noPermission || permission > FullControl {
			return nil, fmt.Errorf("decode ACL: the grant at offset=%d is malformed", offset)
		}
		acl, offset = append(acl, Grant{Grantee(grantee), permission}), offset+1+size
	}
	return acl, nil
}
