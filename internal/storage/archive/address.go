package archive

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"path/filepath"
	"strings"
)

// Address says where a store is: in a Folder, or else in a Bucket.
type Address struct {
	Folder                           string
	Bucket, Prefix, Endpoint, Region string
}

// IsAddress tells the address of a store from the name of a file.
func IsAddress(text string) bool {
	return strings.HasPrefix(text, "s3://") || strings.HasPrefix(text, "file://")
}

var (
	errAddress = errors.New("an archive is file:///ABSOLUTE/FOLDER or s3://BUCKET/PREFIX?endpoint=URL&region=NAME")
	errSecret  = errors.New("an archive's address may hold no credentials; use AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials")
)

// ParseAddress never repeats the text in an error, since someone may have put a secret there.
func ParseAddress(text string) (Address, error) {
	u, err := url.Parse(text)
	switch {
	case err != nil || !IsAddress(text) || u.Fragment != "":
		return Address{}, errAddress
	case u.User != nil:
		return Address{}, errSecret
	case u.Scheme == "file" && u.Host == "" && u.RawQuery == "" && filepath.IsAbs(u.Path):
		return Address{Folder: filepath.Clean(u.Path)}, nil
	case u.Scheme == "file" || u.Host == "" || strings.Contains(u.Host, ":"):
		return Address{}, errAddress
	}
	query, err := url.ParseQuery(u.RawQuery)
	a := Address{Bucket: u.Host, Prefix: strings.Trim(path.Clean("/"+u.Path), "/"), Endpoint: query.Get("endpoint"), Region: query.Get("region")}
	query.Del("endpoint")
	query.Del("region")
	if err != nil || len(query) > 0 {
		return Address{}, fmt.Errorf("%w, with no other parameter", errAddress)
	}
	if a.Endpoint == "" {
		return a, nil
	}
	switch endpoint, err := url.Parse(a.Endpoint); {
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.RawQuery != "":
		return Address{}, errors.New("an archive's endpoint is http://HOST:PORT or https://HOST:PORT")
	case endpoint.User != nil:
		return Address{}, errSecret
	}
	return a, nil
}
