package s3xml

import (
	"math"
	"strconv"
	"strings"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
)

// Shape is the content that an element must have: text if isValidText is set, and otherwise members in any order.
type Shape struct {
	isValidText  func(text string) bool
	expectedText string

	members []member
	// requiresMember refuses an empty element, and isChoice refuses more than one member.
	requiresMember, isChoice bool
}

// member is a kind of child element.
type member struct {
	name               string
	shape              *Shape
	minCount, maxCount int
}

// unlimitedCount leaves the number of elements to the size limit of a small document.
const unlimitedCount = math.MaxInt

func makeStructure(members ...member) *Shape { return &Shape{members: members} }

func makeNonEmptyStructure(members ...member) *Shape {
	return &Shape{members: members, requiresMember: true}
}

func makeOptional(name string, content *Shape) member { return makeList(name, content, 0, 1) }

func makeRequired(name string, content *Shape) member { return makeList(name, content, 1, 1) }

func makeList(name string, content *Shape, minCount, maxCount int) member {
	return member{name: name, shape: content, minCount: minCount, maxCount: maxCount}
}

func makeValueShape[Value any](expected string, parse func(string) (Value, error)) *Shape {
	return &Shape{expectedText: expected, isValidText: func(text string) bool {
		_, err := parse(strings.TrimSpace(text))
		return err == nil
	}}
}

var (
	textShape      = &Shape{isValidText: func(string) bool { return true }}
	keyShape       = &Shape{expectedText: "a key", isValidText: func(text string) bool { return text != "" }}
	tokenShape     = &Shape{expectedText: "a value", isValidText: func(text string) bool { return strings.TrimSpace(text) != "" }}
	integerShape   = makeValueShape("an integer", parseXMLInteger)
	integer32Shape = makeValueShape("a 32-bit integer", parseXMLInteger32)
	booleanShape   = makeValueShape("true or false", strconv.ParseBool)
	timeShape      = makeValueShape("an RFC 3339 time", parseXMLTime)
	tagShape       = makeStructure(makeRequired("Key", textShape), makeRequired("Value", textShape))
	tagListShape   = makeStructure(makeList("Tag", tagShape, 0, unlimitedCount))
)

// The request documents of the S3 model, without the members that are not implemented. They also
// require each member that the model leaves optional but without which a request has no meaning.
var (
	DeleteShape = makeStructure(
		makeList("Object", makeStructure(
			makeRequired("Key", keyShape), makeOptional("VersionId", tokenShape), makeOptional("ETag", tokenShape),
			makeOptional("LastModifiedTime", timeShape), makeOptional("Size", integerShape),
		), 1, MaxDeleteCount),
		makeOptional("Quiet", booleanShape),
	)
	CompletionShape = makeStructure(makeList("Part", makePartShape(), 1, object.MaxPartNumber))
	TaggingShape    = makeStructure(makeRequired("TagSet", tagListShape))

	RetentionShape         = makeStructure(makeOptional("Mode", tokenShape), makeOptional("RetainUntilDate", timeShape))
	LegalHoldShape         = makeStructure(makeRequired("Status", tokenShape))
	LockConfigurationShape = makeStructure(
		makeRequired("ObjectLockEnabled", tokenShape),
		makeOptional("Rule", makeStructure(makeRequired("DefaultRetention", makeStructure(
			makeRequired("Mode", tokenShape), makeOptional("Days", integer32Shape), makeOptional("Years", integer32Shape),
		)))),
	)

	BucketCreationShape = makeStructure(makeOptional("LocationConstraint", textShape), makeOptional("Tags", tagListShape))
	VersioningShape     = makeStructure(makeRequired("Status", tokenShape), makeOptional("MfaDelete", tokenShape))
	OwnershipShape      = makeStructure(makeRequired("Rule", makeStructure(makeRequired("ObjectOwnership", tokenShape))))
	PublicBlockShape    = makeNonEmptyStructure(
		makeOptional("BlockPublicAcls", booleanShape), makeOptional("IgnorePublicAcls", booleanShape),
		makeOptional("BlockPublicPolicy", booleanShape), makeOptional("RestrictPublicBuckets", booleanShape),
	)
	EncryptionShape = makeStructure(makeRequired("Rule", makeStructure(
		makeOptional("ApplyServerSideEncryptionByDefault", makeStructure(
			makeRequired("SSEAlgorithm", tokenShape), makeOptional("KMSMasterKeyID", textShape),
		)),
		makeOptional("BucketKeyEnabled", booleanShape),
		makeOptional("BlockedEncryptionTypes", makeStructure(makeRequired("EncryptionType", tokenShape))),
	)))
	CORSShape = makeStructure(makeList("CORSRule", makeStructure(
		makeOptional("ID", textShape), makeOptional("MaxAgeSeconds", integer32Shape),
		makeList("AllowedOrigin", tokenShape, 1, unlimitedCount), makeList("AllowedMethod", tokenShape, 1, unlimitedCount),
		makeList("AllowedHeader", tokenShape, 0, unlimitedCount), makeList("ExposeHeader", tokenShape, 0, unlimitedCount),
	), 1, maxCORSRules))

	// A DisplayName only repeats what a read of the ACL returned.
	granteeShape = makeNonEmptyStructure(
		makeOptional("ID", tokenShape), makeOptional("URI", tokenShape), makeOptional("EmailAddress", tokenShape),
		makeOptional("DisplayName", textShape),
	)
	grantShape = makeStructure(makeRequired("Grantee", granteeShape), makeRequired("Permission", tokenShape))
	ACLShape   = makeStructure(
		makeOptional("Owner", makeStructure(makeRequired("ID", tokenShape), makeOptional("DisplayName", textShape))),
		makeRequired("AccessControlList", makeStructure(makeList("Grant", grantShape, 0, unlimitedCount))),
	)

	lifecycleFilterShape = makeStructure(
		append(listFilterMembers(1), makeOptional("And", makeNonEmptyStructure(listFilterMembers(maxFilterTags)...)))...,
	)
	transitionShape = makeStructure(
		makeOptional("Date", timeShape), makeOptional("Days", integer32Shape), makeRequired("StorageClass", tokenShape),
	)
	noncurrentTransitionShape = makeStructure(
		makeRequired("NoncurrentDays", integer32Shape), makeOptional("NewerNoncurrentVersions", integer32Shape),
		makeRequired("StorageClass", tokenShape),
	)
	LifecycleShape = makeStructure(makeList("Rule", makeStructure(
		makeOptional("ID", textShape), makeRequired("Status", tokenShape),
		makeOptional("Prefix", textShape), makeOptional("Filter", lifecycleFilterShape),
		makeOptional("Expiration", makeNonEmptyStructure(
			makeOptional("Date", timeShape), makeOptional("Days", integer32Shape), makeOptional("ExpiredObjectDeleteMarker", booleanShape),
		)),
		makeOptional("NoncurrentVersionExpiration", makeNonEmptyStructure(
			makeOptional("NoncurrentDays", integer32Shape), makeOptional("NewerNoncurrentVersions", integer32Shape),
		)),
		makeOptional("AbortIncompleteMultipartUpload", makeStructure(makeRequired("DaysAfterInitiation", integer32Shape))),
		makeList("Transition", transitionShape, 0, maxTransitions),
		makeList("NoncurrentVersionTransition", noncurrentTransitionShape, 0, maxTransitions),
	), 1, lifecycle.MaxRuleCount))
)

const (
	// MaxDeleteCount bounds the objects of one DeleteObjects request.
	MaxDeleteCount = 1000
	maxCORSRules   = 100
	maxFilterTags  = 10
	maxTransitions = 8
)

func listFilterMembers(maxTagCount int) []member {
	return []member{
		makeOptional("Prefix", textShape), makeList("Tag", tagShape, 0, maxTagCount),
		makeOptional("ObjectSizeGreaterThan", integerShape), makeOptional("ObjectSizeLessThan", integerShape),
	}
}

func makePartShape() *Shape {
	part := makeStructure(makeRequired("PartNumber", integer32Shape), makeRequired("ETag", tokenShape))
	for _, algorithm := range checksum.Algorithms {
		part.members = append(part.members, makeOptional("Checksum"+algorithm.String(), tokenShape))
	}
	return part
}
