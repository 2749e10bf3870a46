package s3source

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

// maxDocumentSize is several times the size of a listing's page with the longest names and IDs.
const maxDocumentSize = 32 << 20

// documentClient fails for a response with status 200 whose body is another document than the requested one, such as a proxy's
// maintenance page. The SDK would take that for a result without elements.
type documentClient struct {
	s3.HTTPClient
	// rootSuffix is the end of the root element's name, to which some stores add a prefix.
	rootSuffix string
	document   struct {
		XMLName  xml.Name
		Elements []struct {
			XMLName xml.Name
			// IsExpiry is part of a DeleteMarker in the listing of a ringstore cluster.
			IsExpiry bool
		} `xml:",any"`
	}
}

// expectDocument returns the option of one call.
func expectDocument(rootSuffix string) func(*s3.Options) {
	return (&documentClient{rootSuffix: rootSuffix}).install
}

func (c *documentClient) install(options *s3.Options) {
	c.HTTPClient, options.HTTPClient = options.HTTPClient, c
}

func (c *documentClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentSize))
	if err != nil {
		return nil, err
	}
	if err := xml.Unmarshal(body, &c.document); err != nil || !strings.HasSuffix(c.document.XMLName.Local, c.rootSuffix) {
		return nil, errors.Join(fmt.Errorf("the response is no %s document: body=%.64q", c.rootSuffix, body), err)
	}
	recorded := *response
	recorded.Body = io.NopCloser(bytes.NewReader(body))
	return &recorded, nil
}

// getErrorCode returns "" unless err holds an S3 error document. Without one, the SDK derives the code and the message from the status.
func getErrorCode(err error) string {
	failure, found := errors.AsType[smithy.APIError](err)
	if statusText := http.StatusText(getStatusCode(err)); !found ||
		failure.ErrorMessage() == statusText && failure.ErrorCode() == strings.ReplaceAll(statusText, " ", "") {
		return ""
	}
	return failure.ErrorCode()
}

// isAbsence reports whether err is the answer of a store that lacks a feature, a configuration, or an attribute of a version.
func isAbsence(err error) bool {
	switch getErrorCode(err) {
	case "ObjectLockConfigurationNotFoundError", "NoSuchObjectLockConfiguration", "NoSuchTagSet", "NoSuchTagSetError", "MethodNotAllowed":
		return !isDeleteMarkerResponse(err)
	}
	return getStatusCode(err) == http.StatusNotImplemented
}
