package object

import "slices"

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

// check passes a nil c. It also passes a source in a page, which is a noncurrent version that the client has named by its ID.
func (c *sourceCondition) check(value *objectValue, tags []Tag) error {
	if c == nil {
		return nil
	}
	index := findVersionIndex(value.Versions, c.Requested)
	if index < 0 && value.findPageIndex(c.Requested) >= 0 {
		return nil
	}
	if index < 0 || value.Versions[index].makeSelector() != c.Read ||
		c.CopiesTags && !slices.Equal(value.Versions[index].Attributes.Tags, tags) {
		return &Error{Code: codeSourceChanged}
	}
	return nil
}
