package sigv4

// ParseForm extracts the signature of a POST upload from its form fields, whose names are lowercase.
// A form without a signature is Anonymous. The caller evaluates the policy and its expiration.
func (s *Signature) ParseForm(form Fields) error {
	const code = "InvalidArgument"
	*s = Signature{}
	switch {
	case form.Has("x-amz-signature") || form.Has("x-amz-credential"):
		s.Scheme, s.scope.timestamp = PresignedV4, form.Get(dateHeader)
		if _, isValid := parseTimestamp(s.scope.timestamp); !isValid || form.Get("x-amz-algorithm") != algorithm {
			return newError(code, "The form requires x-amz-algorithm=%s and %s in the format %s.", algorithm, dateHeader, TimeFormat)
		}
		if err := s.parseComponents(form.Get("x-amz-credential"), form.Get("x-amz-signature"), code); err != nil {
			return err
		}
	case form.Has("signature") || form.Has("awsaccesskeyid"):
		s.Scheme, s.AccessKeyID, s.encodedValue = PresignedV2, form.Get("awsaccesskeyid"), form.Get("signature")
		if s.AccessKeyID == "" || s.encodedValue == "" {
			return newError(code, "The form requires both AWSAccessKeyId and Signature.")
		}
	default:
		return nil
	}
	if form.Get("policy") == "" {
		return newError(code, "The form has a signature and no policy.")
	}
	return nil
}

// VerifyPolicy checks signature, which Signature.ParseForm extracted, against the base64 text of the
// form's policy field.
func (v *Verifier) VerifyPolicy(signature *Signature, encodedPolicy, secret string) error {
	if signature.Scheme == PresignedV4 {
		return v.verifyWithKey(signature, secret, func() bool {
			return areEqual(signature.value, computeHMAC(signature.scope.key[:], []byte(encodedPolicy)))
		})
	}
	if signature.Scheme != PresignedV2 || !signature.matchesTextV2([]byte(encodedPolicy), secret) {
		return errMismatch
	}
	return nil
}
