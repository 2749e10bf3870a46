package machine

import (
	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file transition.go -io=false -tests=false
//msgp:vartuple TransitionCommand

// TransitionCommand changes only the storage class of a version, and the blob that holds its bytes or its manifest.
type TransitionCommand struct {
	Class lifecycle.StorageClass
	// Source is the Descriptor.Blob that the issuer has copied.
	Source blob.ID
	// Blob is the next Descriptor.Blob. It has the ID Source if the bytes are already erasure-coded.
	Blob blob.Ref
}

func (c *Command) isTransition() bool { return c.Remove != nil && c.Remove.Kind == TransitionVersion }

// ApplyTo performs no check.
func (t *TransitionCommand) ApplyTo(version *Descriptor) {
	version.Blob, version.Attributes.StorageClass = t.Blob, t.Class
}

// FindDueClass applies the transitions of rules to version, which has newerCount newer versions.
func (c Clock) FindDueClass(
	rules *lifecycle.Configuration, name string, version *Descriptor, newerCount int,
) (class lifecycle.StorageClass, ruleID string) {
	subject := version.MakeLifecycleVersion(name, newerCount, false)
	return rules.FindDueClass(subject, c.Map.Settings.LifecycleDay, c.getPassedTime(findAgeStart(subject)))
}

// transitionVersion takes no attribute from its issuer, so it keeps the tags, the ACL and the lock that the version has by now.
func (u *update) transitionVersion() error {
	request := u.command.Remove.Transition
	if request == nil {
		return rpc.Errorf(rpc.CodeInvalid, "the transition of key=%v has no blob", u.input.Key)
	}
	target, err := u.locateTransitionSource(request)
	if !guard.ChecksTransitions {
		target, err = u.locateVersion(Selector{})
	}
	if err != nil || target.version == nil {
		return err
	}
	if request.Blob.ID != request.Source {
		u.retireBlob(target.version.Blob)
		u.retireUpload(target.version.Upload)
		u.retiresUnlisted = target.version.PartCount > 0
	}
	if target.isPaged {
		ref := &u.value.Pages[target.index]
		u.retireBlob(ref.Blob)
		ref.Blob = u.command.Page.Replacement
		ref.ColdClassByteCount += target.version.Size - target.version.ColdClassSize()
	}
	request.ApplyTo(target.version)
	u.noteAffectedVersion(target.version)
	return nil
}

// locateTransitionSource requires that the exact version exists, has the copied blob, and is due under the current rules.
func (u *update) locateTransitionSource(request *TransitionCommand) (location, error) {
	target, err := u.locateExactVersion(u.command.Remove.Selector)
	if err != nil {
		return target, err
	}
	dueClass, _ := u.getClock().FindDueClass(u.configuration.Lifecycle, u.input.Key.Name(), target.version, u.countNewerVersions(target))
	switch {
	case target.version.Blob.ID != request.Source || target.version.Attributes.StorageClass >= request.Class:
		err = NewError(CodePreconditionFailed, "another transition has changed version_id=%s of key=%v", target.version.FormatID(), u.input.Key)
	case dueClass < request.Class || u.bucket.State != catalog.BucketActive:
		err = NewError(CodePreconditionFailed, "no transition of key=%v to storage_class=%v is due", u.input.Key, request.Class)
	}
	return target, err
}
