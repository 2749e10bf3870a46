package machine

import (
	"ringstore/internal/domain/event"
	"ringstore/internal/replication/register"
)

func (c *Configuration) hasDestinations() bool {
	return len(c.Notifications.Rules) > 0 || c.Link != nil
}

// noteAffectedVersion records a version that the command removes or edits.
func (u *update) noteAffectedVersion(version *Descriptor) {
	if u.configuration.hasDestinations() {
		u.affected = append(u.affected, u.describeVersion(version))
	}
}

func (u *update) describeVersion(version *Descriptor) event.Version {
	described := event.Version{ID: string(u.configuration.FormatVisibleID(version))}
	if u.command.Put != nil || u.command.Edit != nil || u.command.isTransition() {
		described.ETag, described.Size = version.FormatETag(), version.Size
	}
	if u.command.isTransition() {
		described.StorageClass = version.Attributes.StorageClass.String()
	}
	return described
}

// classifyEffect returns no versions if the applied command causes no event. A version that a new one replaces gets none.
func (u *update) classifyEffect() (event.Type, []event.Version) {
	c := &u.command
	removalType, markerType := event.Deleted, event.DeleteMarkerCreated
	switch {
	case c.isMirrored() && c.Delete.Mirror.DeclinedID != "":
		return event.Expired, nil
	case c.Put != nil && c.Put.Import != nil, c.Edit != nil && c.Edit.Import != nil, c.isMirrored():
		return 0, nil
	case c.Put != nil && c.Put.Version.Upload != nil:
		return event.CreatedByUpload, []event.Version{u.describeVersion(u.value.FindCurrent())}
	case c.Put != nil:
		return c.Put.EventType, []event.Version{u.describeVersion(u.value.FindCurrent())}
	case c.Edit != nil && c.Edit.ReplacesACL:
		return event.ACLPut, u.affected
	case c.Edit != nil && c.Edit.ReplacesTags && len(c.Edit.Attributes.Tags) > 0:
		return event.TagsPut, u.affected
	case c.Edit != nil && c.Edit.ReplacesTags:
		return event.TagsDeleted, u.affected
	case c.Edit != nil:
		return event.LockChanged, u.affected
	case c.isTransition():
		return event.Transitioned, u.affected
	case c.Remove != nil && c.Remove.Kind == ExpireVersion:
		removalType, markerType = event.Expired, event.ExpiryMarkerCreated
	case c.Delete == nil:
		return 0, nil
	}
	if u.hasAddedMarker {
		return markerType, []event.Version{u.describeVersion(u.value.FindCurrent())}
	}
	return removalType, u.affected
}

// makeChange returns nil unless a rule selects the effect of the applied command.
func (u *update) makeChange() *event.Change {
	if !u.configuration.hasDestinations() {
		return nil
	}
	eventType, versions := u.classifyEffect()
	destinations := u.configuration.Notifications.SelectDestinations(u.input.Map, u.bucket.Tenant, u.input.Key.Name(), eventType)
	if len(versions) == 0 {
		// Only the other site learns of the deletion of an absent version.
		versions, destinations = u.absentVersions, nil
	}
	if link := u.configuration.Link; link != nil && link.IsPrimary && eventType != event.ACLPut && eventType != event.Transitioned {
		destinations = append(destinations, event.Destination{Target: link.Target})
	}
	if len(versions) == 0 || len(destinations) == 0 {
		return nil
	}
	change := &event.Change{Type: eventType, Time: u.input.ReferenceTime.UnixMilli(), Versions: versions, Destinations: destinations}
	if u.command.Request != nil {
		change.Request = *u.command.Request
	}
	return change
}

// attachOutbox gives next the outbox of the current record, and the events of the command. So an event is chosen with its write.
func (u *update) attachOutbox(next *register.State) error {
	outbox, _ := event.SplitValue(u.input.Current.Value)
	if change := u.makeChange(); change != nil {
		outbox = outbox.AppendChange(u.input.Version, change)
		if len(outbox)+event.FramingSize > register.MaxOutboxSize {
			return NewError(CodeSlowDown, "the key has outbox_size=%d bytes of events that are not queued yet", len(outbox))
		}
	}
	next.Value = outbox.Attach(next.Value)
	return nil
}
