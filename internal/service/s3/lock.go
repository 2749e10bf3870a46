package s3

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
)

const (
	lockModeHeader    = "x-amz-object-lock-mode"
	retainUntilHeader = "x-amz-object-lock-retain-until-date"
	legalHoldHeader   = "x-amz-object-lock-legal-hold"
	// maxRetainUntilYear is the last year that RFC 3339 can express.
	maxRetainUntilYear = 9999
)

var (
	retentionModeNames = []string{object.NoRetention: "", object.Governance: "GOVERNANCE", object.Compliance: "COMPLIANCE"}
	legalHoldNames     = []string{object.LegalHoldUnset: "", object.LegalHoldOff: "OFF", object.LegalHoldOn: "ON"}
)

// parseLockHeaders returns the lock of a new object.
func (r *request) parseLockHeaders() (lock object.Lock, err error) {
	mode, hold := slices.Index(retentionModeNames, r.header(lockModeHeader)), slices.Index(legalHoldNames, r.header(legalHoldHeader))
	if mode < 0 {
		return lock, newArgumentError(lockModeHeader, r.header(lockModeHeader), "GOVERNANCE or COMPLIANCE")
	}
	if hold < 0 {
		return lock, newArgumentError(legalHoldHeader, r.header(legalHoldHeader), "ON or OFF")
	}
	lock.Retention.Mode, lock.LegalHold = object.RetentionMode(mode), object.LegalHold(hold)
	if text, found := r.Headers.Find(retainUntilHeader); found {
		retainUntil, err := time.Parse(time.RFC3339, text)
		if err != nil || retainUntil.UTC().Year() > maxRetainUntilYear {
			return lock, newArgumentError(retainUntilHeader, text, "an RFC 3339 time before the year 10000")
		}
		lock.Retention.RetainUntil = retainUntil.UnixMilli()
	}
	return lock, nil
}

// setLockHeaders omits what the requester may not read.
func (h readHandler) setLockHeaders(output *object.GetOutput) {
	version, lock := &output.Attributes, output.Lock
	if lock.Retention.Mode != object.NoRetention && h.target.authorizer.mayRead(access.GetObjectRetention, version) {
		h.response.setHeader(lockModeHeader, retentionModeNames[lock.Retention.Mode])
		h.response.setHeader(retainUntilHeader, formatXMLTime(time.UnixMilli(lock.Retention.RetainUntil)))
		h.setRetentionDetails(output)
	}
	if lock.LegalHold != object.LegalHoldUnset && h.target.authorizer.mayRead(access.GetObjectLegalHold, version) {
		h.response.setHeader(legalHoldHeader, legalHoldNames[lock.LegalHold])
		h.setConfirmedLockHeader(output)
	}
}

func (h objectHandler) getObjectRetention() error {
	versionID, err := h.request.parseVersionID()
	if err != nil {
		return err
	}
	retention, err := h.objects.GetRetention(h.target.makeObjectTarget(), versionID)
	if err != nil {
		return err
	}
	writer := s3xml.NewResultWriter("Retention")
	writer.AddText("Mode", retentionModeNames[retention.Mode])
	writer.AddTime("RetainUntilDate", time.UnixMilli(retention.RetainUntil))
	return h.response.sendXML(200, writer)
}

// parseRetention returns the zero Retention for an empty element, which removes a retention.
func parseRetention(document []byte) (retention object.Retention, err error) {
	root, err := s3xml.Parse(document, s3xml.RetentionShape, "Retention", "ObjectLockRetention")
	if err != nil {
		return retention, err
	}
	mode, retainUntil := slices.Index(retentionModeNames, root.GetToken("Mode")), root.FindTime("RetainUntilDate")
	if mode < 0 || (mode > 0) != (retainUntil != nil) {
		return retention, s3xml.NewMalformedError("A retention requires RetainUntilDate and the Mode GOVERNANCE or COMPLIANCE.")
	}
	if retainUntil != nil {
		if retainUntil.UTC().Year() > maxRetainUntilYear {
			return retention, newArgumentError("RetainUntilDate", root.GetToken("RetainUntilDate"), "a time before the year 10000")
		}
		retention = object.Retention{Mode: object.RetentionMode(mode), RetainUntil: retainUntil.UnixMilli()}
	}
	return retention, nil
}

func (h objectHandler) putObjectRetention() error {
	versionID, versionErr := h.request.parseVersionID()
	retention, documentErr := parseRetention(h.request.document)
	if err := cmp.Or(versionErr, documentErr); err != nil {
		return err
	}
	h.request.lock.Retention = retention
	bypassGovernance, err := h.target.authorizer.parseBypass()
	if err != nil {
		return err
	}
	if err := h.target.authorizer.finishProvisional(); err != nil {
		return err
	}
	if err := h.objects.PutRetention(h.target.makeObjectTarget(), versionID, retention, bypassGovernance); err != nil {
		return err
	}
	return h.response.sendEmpty(200)
}

func (h objectHandler) getObjectLegalHold() error {
	versionID, err := h.request.parseVersionID()
	if err != nil {
		return err
	}
	isOn, err := h.objects.GetLegalHold(h.target.makeObjectTarget(), versionID)
	if err != nil {
		return err
	}
	status := object.LegalHoldOff
	if isOn {
		status = object.LegalHoldOn
	}
	writer := s3xml.NewResultWriter("LegalHold")
	writer.AddText("Status", legalHoldNames[status])
	return h.response.sendXML(200, writer)
}

func (h objectHandler) putObjectLegalHold() error {
	versionID, versionErr := h.request.parseVersionID()
	root, documentErr := s3xml.Parse(h.request.document, s3xml.LegalHoldShape, "LegalHold", "ObjectLockLegalHold")
	if err := cmp.Or(versionErr, documentErr); err != nil {
		return err
	}
	status := root.GetToken("Status")
	if status != "ON" && status != "OFF" {
		return s3xml.NewMalformedError("A legal hold consists of the Status ON or OFF.")
	}
	h.request.lock.LegalHold = object.LegalHold(slices.Index(legalHoldNames, status))
	if err := h.target.authorizer.finishProvisional(); err != nil {
		return err
	}
	if err := h.objects.PutLegalHold(h.target.makeObjectTarget(), versionID, status == "ON"); err != nil {
		return err
	}
	return h.response.sendEmpty(200)
}

func (h configurationHandler) getLockConfiguration() error {
	configuration, err := h.objects.GetConfiguration(h.target.bucket)
	if err != nil {
		return err
	}
	lock := configuration.Lock
	if lock == nil {
		return newError("ObjectLockConfigurationNotFoundError", "The bucket has no Object Lock configuration.")
	}
	writer := s3xml.NewResultWriter("ObjectLockConfiguration")
	writer.AddText("ObjectLockEnabled", "Enabled")
	if lock.DefaultMode != object.NoRetention {
		writer.OpenElement("Rule")
		writer.OpenElement("DefaultRetention")
		writer.AddText("Mode", retentionModeNames[lock.DefaultMode])
		writer.AddPositiveInteger("Days", int64(lock.DefaultDays))
		writer.AddPositiveInteger("Years", int64(lock.DefaultYears))
	}
	return h.response.sendXML(200, writer)
}

func (h configurationHandler) putLockConfiguration() error {
	root, err := s3xml.Parse(h.request.document, s3xml.LockConfigurationShape, "ObjectLockConfiguration")
	if err != nil {
		return err
	}
	retention := root.FindChild("Rule").FindChild("DefaultRetention")
	mode := slices.Index(retentionModeNames, retention.GetToken("Mode"))
	if mode < 0 || root.GetToken("ObjectLockEnabled") != "Enabled" {
		return s3xml.NewMalformedError("ObjectLockEnabled must be Enabled, and Mode must be GOVERNANCE or COMPLIANCE.")
	}
	days, years := retention.FindInteger32("Days"), retention.FindInteger32("Years")
	if retention != nil && (days == nil) == (years == nil) {
		return s3xml.NewMalformedError("DefaultRetention requires either Days or Years.")
	}
	lock := object.LockConfiguration{
		DefaultMode: object.RetentionMode(mode), DefaultDays: int(dereference(days)), DefaultYears: int(dereference(years)),
	}
	return h.configureBucket(200, object.LockDocument, func(current *object.Configuration) ([]byte, error) { return current.EncodeLock(lock) })
}
