package access

import "strings"

// Action is the name of a permission in S3's policy language, without the prefix "s3:".
type Action string

// The actions that code refers to by name.
const (
	CreateBucket       Action = "CreateBucket"
	DeleteBucket       Action = "DeleteBucket"
	ListBucket         Action = "ListBucket"
	GetObject          Action = "GetObject"
	PutObject          Action = "PutObject"
	DeleteObject       Action = "DeleteObject"
	AbortUpload        Action = "AbortMultipartUpload"
	PutObjectACL       Action = "PutObjectAcl"
	PutObjectTagging   Action = "PutObjectTagging"
	PutObjectRetention Action = "PutObjectRetention"
	PutObjectLegalHold Action = "PutObjectLegalHold"
	GetObjectTagging   Action = "GetObjectTagging"
	GetObjectRetention Action = "GetObjectRetention"
	GetObjectLegalHold Action = "GetObjectLegalHold"
	BypassGovernance   Action = "BypassGovernanceRetention"
)

var (
	// bucketPermissions holds the actions that the ACL of a bucket can grant.
	bucketPermissions = map[Action]Permission{
		ListBucket: Read, "ListBucketVersions": Read, "ListBucketMultipartUploads": Read,
		PutObject: Write, DeleteObject: Write, AbortUpload: Write, "ListMultipartUploadParts": Write,
		"GetBucketAcl": ReadACP, "PutBucketAcl": WriteACP,
	}
	// versionPermissions holds every action that reads or edits an existing version, with the
	// permission by which the version's ACL grants it.
	versionPermissions = map[Action]Permission{
		GetObject: Read, "GetObjectVersion": Read,
		"GetObjectAcl": ReadACP, "GetObjectVersionAcl": ReadACP, PutObjectACL: WriteACP, "PutObjectVersionAcl": WriteACP,
		GetObjectTagging: noPermission, "GetObjectVersionTagging": noPermission,
		PutObjectTagging: noPermission, "PutObjectVersionTagging": noPermission,
		"DeleteObjectTagging": noPermission, "DeleteObjectVersionTagging": noPermission,
		GetObjectRetention: noPermission, PutObjectRetention: noPermission,
		GetObjectLegalHold: noPermission, PutObjectLegalHold: noPermission,
	}
)

// IsWrite reports whether the action changes anything.
func (a Action) IsWrite() bool {
	return !strings.HasPrefix(string(a), "Get") && !strings.HasPrefix(string(a), "List")
}

// ForVersion returns the action that replaces a in a request with versionID, which may be empty.
func (a Action) ForVersion(versionID string) Action {
	if versionID == "" {
		return a
	}
	if verb, suffix, found := strings.Cut(string(a), "Object"); found && (suffix == "" || suffix == "Acl" || suffix == "Tagging") {
		return Action(verb + "ObjectVersion" + suffix)
	}
	return a
}
