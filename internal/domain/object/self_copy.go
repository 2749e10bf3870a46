package object

import (
	"slices"
)

// codeSourceChanged refuses a copy within one key whose source is no longer the version that it read. No client sees it.
const codeSourceChanged Code = "SourceChanged"

// maxCopyAttemptCount bounds the transfers of one copy whose source keeps changing.
const maxCopyAttemptCount = 3

// Copy stores the bytes of the source as a new version. Within one key, its read and its write are atomic.
func (s *Service) Copy(input CopyInput) (CopyOutput, error) {
	for range maxCopyAttemptCount {
		output, err := s.attemptCopy(input)
		if GetCode(err) != codeSourceChanged {
			return output, err
		}
	}
	return CopyOutput{}, newError(CodeSlowDown, "the source of the copy changed during each of %d attempts", maxCopyAttemptCount)
}

// attachCopyCondition adds h.copyCondition to c just before its commit, with the page of the source if it lies in one.
func (h *objectRequest) attachCopyCondition(c *command) error {
	condition := h.copyCondition
	if condition == nil || c.Put == nil {
		return nil
	}
	c.Put.Source = condition
	// The current version and the null version are never in a page.
	if condition.Requested != condition.Read {
		return nil
	}
	value, err := h.readValue()
	if err != nil {
		return err
	}
	c.Page, _, err = h.findPagedVersion(&value, condition.Requested)
	return err
}

// check passes a nil c. u has a Put command.
func (c *sourceCondition) check(u *update) error {
	if c == nil {
		return nil
	}
	source, err := u.locateVersion(c.Requested)
	if err != nil && GetCode(err) != codeNeedsPage {
		return err
	}
	if source.version == nil || source.version.makeSelector() != c.Read ||
		c.CopiesTags && !slices.Equal(source.version.Attributes.Tags, u.command.Put.Version.Attributes.Tags) {
		return &Error{Code: codeSourceChanged}
	}
	return nil
}
