package devclustertest

import (
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/tools/devcluster"
)

// NewS3Client returns an SDK client of the plain HTTP gateway at address.
func NewS3Client(address, accessKey, secretKey string, configure ...func(*s3.Options)) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: new("http://" + address), UsePathStyle: true, Region: devcluster.Region,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	}, configure...)
}
