package s3

import (
	"cmp"
	"regexp"
	"strconv"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const (
	codeValidationError object.Code = "ValidationError"

	// The durations are those of Amazon STS.
	minSessionDuration     = 15 * time.Minute
	defaultRoleDuration    = time.Hour
	maxRoleDuration        = 12 * time.Hour
	defaultSessionDuration = 12 * time.Hour
	maxSessionDuration     = 36 * time.Hour
)

var (
	roleParameters     = []string{"RoleArn", "RoleSessionName", "DurationSeconds", "Policy"}
	sessionNamePattern = regexp.MustCompile(`^[\w+=,.@-]{2,64}$`)

	errSessionChain = newError(object.CodeAccessDenied, "Temporary credentials cannot obtain other credentials.")
)

// formatRoleARN returns the name of the role that has the permissions of key.
func formatRoleARN(key *catalog.AccessKey) string {
	return "arn:aws:iam::" + key.Tenant.String() + ":role/" + key.ID
}

// describeIdentity returns the requester's ARN and unique ID.
func (r *requester) describeIdentity() (arn, userID string) {
	account, id := r.tenant().String(), r.credential.ID
	if r.session == nil || r.session.name == "" {
		return "arn:aws:iam::" + account + ":user/" + id, id
	}
	return "arn:aws:sts::" + account + ":assumed-role/" + id + "/" + r.session.name, id + ":" + r.session.name
}

func (c *call) getCallerIdentity(_ sigv4.Fields, result *s3xml.Writer) error {
	arn, userID := c.requester.describeIdentity()
	result.AddText("Arn", arn)
	result.AddText("UserId", userID)
	result.AddText("Account", c.requester.tenant().String())
	return nil
}

func (r *requester) authorizeSession(sigv4.Fields) error {
	if r.session != nil {
		return errSessionChain
	}
	return nil
}

func (c *call) getSessionToken(parameters sigv4.Fields, result *s3xml.Writer) error {
	duration, err := parseSessionDuration(parameters, defaultSessionDuration, maxSessionDuration)
	if err != nil {
		return err
	}
	c.issueSession(&session{}, duration, result)
	return nil
}

func (r *requester) authorizeRole(parameters sigv4.Fields) error {
	if err := r.authorizeSession(parameters); err != nil {
		return err
	}
	if expected := formatRoleARN(r.credential); parameters.Get("RoleArn") != expected {
		return newError(object.CodeAccessDenied, "RoleArn is %.256q, but the access key can assume only %s.", parameters.Get("RoleArn"), expected)
	}
	return nil
}

func (c *call) assumeRole(parameters sigv4.Fields, result *s3xml.Writer) error {
	return c.issueRoleSession(parameters, "", result)
}

func (c *call) issueRoleSession(parameters sigv4.Fields, subject string, result *s3xml.Writer) error {
	name := parameters.Get("RoleSessionName")
	if !sessionNamePattern.MatchString(name) {
		return newError(codeValidationError, "RoleSessionName is %.128q, expected a match of %s.", name, sessionNamePattern)
	}
	policy, hasPolicy := parameters.Find("Policy")
	if hasPolicy {
		parsed, err := parseSessionPolicy(policy)
		if err != nil {
			return err
		}
		if err := cmp.Or(parsed.ValidateDenials(), parsed.ValidateDates(c.requester.catalog.ClusterVersion)); err != nil {
			return newSessionPolicyError(err)
		}
	}
	duration, err := parseSessionDuration(parameters, defaultRoleDuration, maxRoleDuration)
	if err != nil {
		return err
	}
	c.issueSession(&session{name: name, subject: subject, policy: policy}, duration, result)
	arn, userID := c.requester.describeIdentity()
	result.OpenElement("AssumedRoleUser")
	result.AddText("Arn", arn)
	result.AddText("AssumedRoleId", userID)
	result.CloseElement()
	return nil
}

func parseSessionDuration(parameters sigv4.Fields, defaultDuration, maxDuration time.Duration) (time.Duration, error) {
	text, found := parameters.Find("DurationSeconds")
	if !found {
		return defaultDuration, nil
	}
	seconds, err := strconv.ParseInt(text, 10, 32)
	duration := time.Duration(seconds) * time.Second
	if err != nil || duration < minSessionDuration || duration > maxDuration {
		return 0, newError(codeValidationError, "DurationSeconds is %.32q, expected %.0f to %.0f.", text, minSessionDuration.Seconds(),
			maxDuration.Seconds())
	}
	return duration, nil
}

// issueSession also makes issued the requester's session, so that the access log names it.
func (c *call) issueSession(issued *session, duration time.Duration, result *s3xml.Writer) {
	issued.expiresAt = c.request.startedAt.Add(duration)
	issued.issue(c.requester.credential, c.requester.secret)
	c.requester.session = issued
	result.OpenElement("Credentials")
	result.AddText("AccessKeyId", issued.accessKeyID)
	result.AddText("SecretAccessKey", issued.secret)
	result.AddText("SessionToken", issued.token)
	result.AddTime("Expiration", issued.expiresAt)
	result.CloseElement()
}
