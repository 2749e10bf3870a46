package object

import "ringstore/internal/domain/object/machine"

// The types and constants of package machine that are part of the interface of Service.
type (
	AccessCondition   = machine.AccessCondition
	Attributes        = machine.Attributes
	Code              = machine.Code
	Configuration     = machine.Configuration
	CurrentVersion    = machine.CurrentVersion
	DeleteConditions  = machine.DeleteConditions
	Effect            = machine.Effect
	Error             = machine.Error
	ExpiryStage       = machine.ExpiryStage
	Header            = machine.Header
	HiddenUsage       = machine.HiddenUsage
	Info              = machine.Info
	LegalHold         = machine.LegalHold
	Lock              = machine.Lock
	LockConfiguration = machine.LockConfiguration
	Machine           = machine.Machine
	PartInfo          = machine.PartInfo
	Permit            = machine.Permit
	Removal           = machine.Removal
	RemovalKind       = machine.RemovalKind
	Retention         = machine.Retention
	RetentionMode     = machine.RetentionMode
	Summary           = machine.Summary
	Tag               = machine.Tag
	UploadInfo        = machine.UploadInfo
	VersionID         = machine.VersionID
	Versioning        = machine.Versioning
	WriteConditions   = machine.WriteConditions
)

const (
	ClearPart                         = machine.ClearPart
	CodeAccessDenied                  = machine.CodeAccessDenied
	CodeBadDigest                     = machine.CodeBadDigest
	CodeEntityTooLarge                = machine.CodeEntityTooLarge
	CodeEntityTooSmall                = machine.CodeEntityTooSmall
	CodeIncompleteBody                = machine.CodeIncompleteBody
	CodeInternalError                 = machine.CodeInternalError
	CodeInvalidArgument               = machine.CodeInvalidArgument
	CodeInvalidBucketState            = machine.CodeInvalidBucketState
	CodeInvalidPart                   = machine.CodeInvalidPart
	CodeInvalidPartNumber             = machine.CodeInvalidPartNumber
	CodeInvalidPartOrder              = machine.CodeInvalidPartOrder
	CodeInvalidRange                  = machine.CodeInvalidRange
	CodeInvalidRequest                = machine.CodeInvalidRequest
	CodeInvalidRetentionPeriod        = machine.CodeInvalidRetentionPeriod
	CodeInvalidTag                    = machine.CodeInvalidTag
	CodeKeyTooLong                    = machine.CodeKeyTooLong
	CodeMalformedXML                  = machine.CodeMalformedXML
	CodeMetadataTooLarge              = machine.CodeMetadataTooLarge
	CodeMethodNotAllowed              = machine.CodeMethodNotAllowed
	CodeNoSuchBucket                  = machine.CodeNoSuchBucket
	CodeNoSuchKey                     = machine.CodeNoSuchKey
	CodeNoSuchObjectLockConfiguration = machine.CodeNoSuchObjectLockConfiguration
	CodeNoSuchUpload                  = machine.CodeNoSuchUpload
	CodeNoSuchVersion                 = machine.CodeNoSuchVersion
	CodeNotImplemented                = machine.CodeNotImplemented
	CodePreconditionFailed            = machine.CodePreconditionFailed
	CodeServiceUnavailable            = machine.CodeServiceUnavailable
	CodeSlowDown                      = machine.CodeSlowDown
	Compliance                        = machine.Compliance
	EmptyTrash                        = machine.EmptyTrash
	ExpireUpload                      = machine.ExpireUpload
	ExpireVersion                     = machine.ExpireVersion
	Governance                        = machine.Governance
	LegalHoldOff                      = machine.LegalHoldOff
	LegalHoldOn                       = machine.LegalHoldOn
	LegalHoldUnset                    = machine.LegalHoldUnset
	LifecycleDocument                 = machine.LifecycleDocument
	LockDocument                      = machine.LockDocument
	MaxPageSize                       = machine.MaxPageSize
	MaxPartNumber                     = machine.MaxPartNumber
	MaxPutSize                        = machine.MaxPutSize
	MinPartSize                       = machine.MinPartSize
	NoRetention                       = machine.NoRetention
	NullVersion                       = machine.NullVersion
	PurgeUpload                       = machine.PurgeUpload
	PurgeVersion                      = machine.PurgeVersion
	ReleaseAnchor                     = machine.ReleaseAnchor
	StageAddMarker                    = machine.StageAddMarker
	StageRemoveHiddenVersion          = machine.StageRemoveHiddenVersion
	StageRemoveMarker                 = machine.StageRemoveMarker
	TransitionVersion                 = machine.TransitionVersion
	Unversioned                       = machine.Unversioned
	InitiatorHeader                   = machine.InitiatorHeader
	UploadHeaderPrefix                = machine.UploadHeaderPrefix
	VersioningDocument                = machine.VersioningDocument
	VersioningEnabled                 = machine.VersioningEnabled
	VersioningSuspended               = machine.VersioningSuspended
)

var (
	DecodeConfiguration = machine.DecodeConfiguration
	DescribeEffect      = machine.DescribeEffect
	EncodeInitialLock   = machine.EncodeInitialLock
	EncodeLifecycle     = machine.EncodeLifecycle
	FormatUploadID      = machine.FormatUploadID
	FormatUploadTime    = machine.FormatUploadTime
	GetCode             = machine.GetCode
	HasLifecycle        = machine.HasLifecycle
	ListRemovedBlobs    = machine.ListRemovedBlobs
	Summarize           = machine.Summarize
	ValidateTags        = machine.ValidateTags
)
