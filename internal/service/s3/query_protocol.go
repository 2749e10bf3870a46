package s3

import (
	"io"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

// maxQueryCallSize bounds a body, which precedes admission because it names the service of the signature.
const maxQueryCallSize = 32 << 10

// queryAction is an operation of STS or IAM. Both use the AWS query protocol: a POST to / whose body is a URL-encoded form.
type queryAction struct {
	operation
	service    string
	isUnsigned bool
	// authorize is nil if every valid credential may call the action.
	authorize func(r *requester, parameters sigv4.Fields) error
	// answer adds the elements of the result.
	answer func(c *call, parameters sigv4.Fields, result *s3xml.Writer) error
}

var (
	queryActions = []*queryAction{
		{operation: operation{name: "GetCallerIdentity"}, service: "sts", answer: (*call).getCallerIdentity},
		{
			operation: operation{name: "GetSessionToken", parameters: []string{"DurationSeconds"}},
			service:   "sts", authorize: (*requester).authorizeSession, answer: (*call).getSessionToken,
		},
		{
			operation: operation{name: "AssumeRole", parameters: roleParameters},
			service:   "sts", authorize: (*requester).authorizeRole, answer: (*call).assumeRole,
		},
		{
			operation: operation{name: "AssumeRoleWithWebIdentity", parameters: append([]string{"WebIdentityToken"}, roleParameters...)},
			service:   "sts", isUnsigned: true, answer: (*call).assumeRoleWithWebIdentity,
		},
		{
			operation: operation{name: "ListAccessKeys", parameters: []string{"UserName"}},
			service:   "iam", authorize: (*requester).authorizeKeyManagement, answer: (*call).listAccessKeys,
		},
		{
			operation: operation{name: "CreateAccessKey", parameters: []string{"UserName"}},
			service:   "iam", authorize: (*requester).authorizeKeyManagement, answer: (*call).createAccessKey,
		},
		{
			operation: operation{name: "DeleteAccessKey", parameters: []string{"UserName", "AccessKeyId"}},
			service:   "iam", authorize: (*requester).authorizeKeyManagement, answer: (*call).deleteAccessKey,
		},
	}
	queryNamespaces = map[string]string{
		"sts": ` xmlns="https://sts.amazonaws.com/doc/2011-06-15/"`, "iam": ` xmlns="https://iam.amazonaws.com/doc/2010-05-08/"`,
	}
)

func (r *request) isQueryCall() bool {
	hasForm := r.Method == "POST" && strings.HasPrefix(r.header("content-type"), "application/x-www-form-urlencoded")
	return r.RawPath == "/" && r.bucketName == "" && (hasForm || (r.Method == "POST" || r.Method == "GET") && r.Query.Has("Action"))
}

// readQueryCall sets r.document and r.operation. It refuses every parameter that the action would ignore.
func (r *request) readQueryCall() (_ *queryAction, parameters sigv4.Fields, err error) {
	if r.document, err = io.ReadAll(io.LimitReader(r.exchange, maxQueryCallSize+1)); err != nil {
		return nil, nil, newError(object.CodeIncompleteBody, "The body cannot be read: %v", err)
	}
	if len(r.document) > maxQueryCallSize {
		return nil, nil, newError("MaxMessageLengthExceeded", "The body is limited to %d bytes.", maxQueryCallSize)
	}
	if parameters, err = sigv4.AppendQuery(slices.Clone(r.Query), string(r.document)); err != nil {
		return nil, nil, err
	}
	actionIndex := slices.IndexFunc(queryActions, func(action *queryAction) bool { return action.name == parameters.Get("Action") })
	if actionIndex < 0 {
		return nil, nil, newError(codeNotImplemented, "The action %.64q is not implemented.", parameters.Get("Action"))
	}
	action := queryActions[actionIndex]
	r.operation = &action.operation
	for index, parameter := range parameters {
		switch name := parameter.Name; {
		case parameters[:index].Has(name):
			return nil, nil, newError(codeValidationError, "The parameter %.64q is repeated.", name)
		case name != "Action" && name != "Version" && !slices.Contains(action.parameters, name):
			return nil, nil, newError(codeNotImplemented, "The parameter %.64q is not implemented for %s.", name, action.name)
		}
	}
	return action, parameters, nil
}

func (c *call) runQueryCall() error {
	action, parameters, err := c.request.readQueryCall()
	if err != nil {
		return err
	}
	var account catalog.TenantID
	if action.isUnsigned {
		err = c.requester.findRole(parameters.Get("RoleArn"))
		account = admission.MakeWebIdentityID(dereference(c.requester.credential).Tenant)
	} else if err = c.request.signature.ParseForService(action.service, &c.request.Request, c.request.document, c.request.startedAt); err == nil {
		err = c.requester.findCredential()
		account = dereference(c.requester.credential).Tenant
	}
	if err != nil {
		return err
	}
	if !c.handler.admission.Admit(&c.permit, account, c.request.exchange, c.request.startedAt) {
		return errSlowDown
	}
	defer c.permit.Release()
	if action.isUnsigned {
		err = c.verifyWebIdentity(parameters.Get("WebIdentityToken"))
	} else {
		err = c.requester.verifySignature()
	}
	if err != nil {
		return err
	}
	if err := c.requester.confirmCatalog(nil); err != nil {
		return err
	}
	if err := c.requester.checkCredential(c.requester.catalog); err != nil {
		return err
	}
	if action.authorize != nil {
		if err := action.authorize(&c.requester, parameters); err != nil {
			return err
		}
	}
	if err := c.applyRateLimits(); err != nil {
		return err
	}
	writer := s3xml.NewWriter(action.name+"Response", queryNamespaces[action.service])
	writer.OpenElement(action.name + "Result")
	if err := action.answer(c, parameters, writer); err != nil {
		return err
	}
	writer.CloseElement()
	writer.OpenElement("ResponseMetadata")
	writer.AddText("RequestId", c.request.id)
	writer.CloseElement()
	return c.response.sendXML(200, writer)
}

func (r *response) sendQueryError(err error) error {
	status, failure := r.describeError(err)
	faultType := "Sender"
	if status >= 500 {
		faultType = "Receiver"
	}
	writer := s3xml.NewWriter("ErrorResponse", "")
	writer.OpenElement("Error")
	writer.AddText("Type", faultType)
	writer.AddText("Code", string(failure.Code))
	writer.AddText("Message", failure.Message)
	writer.CloseElement()
	writer.AddText("RequestId", r.request.id)
	return r.sendXML(status, writer)
}
