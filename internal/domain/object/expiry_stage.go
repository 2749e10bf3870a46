package object

// findExpiryStage returns the stage of the expiry of version, which has newerCount newer versions in value.
func (c clock) findExpiryStage(versioning Versioning, value *objectValue, version *descriptor, newerCount int) ExpiryStage {
	current := value.findCurrent()
	switch {
	case newerCount == 0 && !version.IsDeleteMarker && (versioning == VersioningEnabled || versioning != Unversioned && !version.IsNull):
		return StageAddMarker
	case newerCount == 0 && (current.MarkerOrigin == markerOriginExpiry || current.MarkerOrigin == markerOriginNullExpiry):
		return StageRemoveMarker
	case current.MarkerOrigin == markerOriginExpiry && version.NoncurrentSince == current.Timestamp:
		return StageRemoveHiddenVersion
	}
	return 0
}
