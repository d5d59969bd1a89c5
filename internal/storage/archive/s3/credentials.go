package s3

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/smithy-go/logging"
)

const (
	// refreshTime is less than a call may be silent, so that its error blames the credentials and not the store.
	refreshTime = 10 * time.Second
	// rereadEvery is for keys in a file, which say nothing of when they expire.
	rereadEvery = 5 * time.Second
)

var errNoCredentials = errors.New("the source of the credentials does not answer")

// loadSettings reads the environment and the AWS files. A timeout of 0 is none.
func loadSettings(ctx context.Context, region string, timeout time.Duration) (aws.Config, error) {
	// An instance's role needs no stored key, but off EC2 its address may be anyone's. So it is asked only
	// with AWS_EC2_METADATA_DISABLED=false, which is for servers on EC2. See journal/archive.md.
	metadata := imds.ClientDisabled
	if strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "false") {
		metadata = imds.ClientEnabled
	}
	client := awshttp.NewBuildableClient().WithTransportOptions(speakHTTP1).WithTimeout(timeout)
	cfg, err := config.LoadDefaultConfig(ctx, config.WithRegion(region), config.WithEC2IMDSClientEnableState(metadata),
		config.WithDefaultsMode(aws.DefaultsModeLegacy), config.WithLogger(logging.Nop{}), config.WithHTTPClient(client),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = client }))
	if err != nil {
		return cfg, fmt.Errorf("reading the AWS settings: %w", err)
	}
	return cfg, nil
}

// freshCredentials starts from the settings at each refresh. The SDK reads its files only once, and lets every call wait for one refresh that hangs.
func freshCredentials(region string, patience time.Duration) aws.CredentialsProvider {
	return aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		cfg, err := loadSettings(ctx, region, patience)
		if err != nil {
			return aws.Credentials{}, err
		}
		found, err := cfg.Credentials.Retrieve(ctx)
		if err != nil && ctx.Err() != nil {
			return found, errNoCredentials
		}
		if strings.HasPrefix(found.Source, "SharedConfigCredentials") {
			found.CanExpire, found.Expires = true, time.Now().Add(rereadEvery)
		}
		return found, err
	}))
}
