package gateway

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/vda5050/internal/broker"
)

// Config is the gateway's file of settings. docs/reference/vda5050.md describes each.
type Config struct {
	Site             string   `yaml:"site"`
	Servers          []string `yaml:"servers"`
	Credential       string   `yaml:"credential,omitempty"`
	ReportCredential string   `yaml:"report_credential,omitempty"`
	Actions          []string `yaml:"actions,omitempty"`
	System           string   `yaml:"system,omitempty"`
	SubjectPrefix    string   `yaml:"subject_prefix,omitempty"`
	TopicPrefixes    []string `yaml:"topic_prefixes,omitempty"`
	Listen           string   `yaml:"listen,omitempty"`
	Certificate      string   `yaml:"certificate,omitempty"`
	Key              string   `yaml:"key,omitempty"`
	PasswordFile     string   `yaml:"password_file,omitempty"`
	InsecureNetwork  bool     `yaml:"insecure_network,omitempty"`
	Broker           Broker   `yaml:"broker"`
}

// Broker says how to reach the vehicles' broker.
type Broker struct {
	URL          string `yaml:"url"`
	ClientID     string `yaml:"client_id,omitempty"`
	Username     string `yaml:"username,omitempty"`
	PasswordFile string `yaml:"password_file,omitempty"`
	CA           string `yaml:"ca,omitempty"`
	Certificate  string `yaml:"certificate,omitempty"`
	Key          string `yaml:"key,omitempty"`
}

// LoadConfig reads a YAML file. Paths in it start from its folder.
func LoadConfig(path string) (c Config, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return c, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&c); err != nil && !errors.Is(err, io.EOF) {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	for _, file := range []*string{
		&c.Credential, &c.ReportCredential, &c.Certificate, &c.Key, &c.PasswordFile, &c.Broker.PasswordFile, &c.Broker.CA, &c.Broker.Certificate, &c.Broker.Key,
	} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return c, nil
}

// complete fills in the defaults, and checks all but the broker's settings.
func (c Config) complete() (Config, error) {
	c.System, c.Listen, c.SubjectPrefix = cmp.Or(c.System, "vda5050"), cmp.Or(c.Listen, "127.0.0.1:7420"), cmp.Or(c.SubjectPrefix, c.Site+"/log/")
	if len(c.Actions) == 0 {
		c.Actions = []string{"vehicles"}
	}
	if len(c.TopicPrefixes) == 0 {
		c.TopicPrefixes = []string{"uagv/v2", "uagv/v3", "vda5050/v3"}
	}
	if err := cmp.Or(subject.CheckLabel("site", c.Site), subject.CheckLabel("system", c.System)); err != nil {
		return c, err
	}
	host, _, listenErr := net.SplitHostPort(c.Listen)
	id, prefixErr := subject.Parse(c.SubjectPrefix + strings.Repeat("x", maxNameBytes))
	switch {
	case len(c.Servers) == 0:
		return c, errors.New("servers must have the API address of one of the site's servers, or more")
	case slices.Contains(c.Actions, ""):
		return c, errors.New("actions has an empty name")
	case prefixErr != nil || id.Kind != subject.LogKind:
		return c, fmt.Errorf("subject_prefix must begin with SITE/log/, and leave %d bytes for a vehicle's name", maxNameBytes)
	case slices.ContainsFunc(c.TopicPrefixes, isBadPrefix):
		return c, errors.New("each of topic_prefixes must be like uagv/v2, with no wildcard, no $ and no last slash")
	case listenErr != nil:
		return c, fmt.Errorf("listen: %w", listenErr)
	case !isLoopback(host) && (c.Certificate == "" || c.PasswordFile == "") && !c.InsecureNetwork:
		return c, errors.New("to listen beyond loopback, give certificate, key and password_file, or set insecure_network")
	}
	return c, nil
}

// A shared subscription, which begins with $, would give the gateway only some of a vehicle's states.
func isBadPrefix(prefix string) bool {
	return prefix == "" || strings.ContainsAny(prefix, "+#$") || strings.HasSuffix(prefix, "/")
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// brokerOptions reads the broker's files. It is called for each connection, so that they can be replaced.
func (c Config) brokerOptions() (o broker.Options, err error) {
	b := c.Broker
	u, err := url.Parse(b.URL)
	if err != nil || u.Scheme != "mqtt" && u.Scheme != "mqtts" || u.Hostname() == "" || u.User != nil || strings.Trim(u.Path, "/")+u.RawQuery != "" {
		return o, errors.New("broker.url must be mqtt://HOST[:PORT] or mqtts://HOST[:PORT], with no user or path")
	}
	o = broker.Options{Address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "1883")), ClientID: cmp.Or(b.ClientID, "tessel-"+c.Site), Username: b.Username}
	if o.Password, err = readPassword(b.PasswordFile); err != nil {
		return o, fmt.Errorf("broker.password_file: %w", err)
	}
	if u.Scheme == "mqtt" {
		if b.CA+b.Certificate+b.Key != "" {
			return o, errors.New("broker.ca, broker.certificate and broker.key need an mqtts:// URL")
		}
		if o.Password != "" && !isLoopback(u.Hostname()) && !c.InsecureNetwork {
			return o, errors.New("to send a password beyond loopback, use an mqtts:// URL, or set insecure_network")
		}
		return o, nil
	}
	o.Address, o.TLS = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "8883")), &tls.Config{ServerName: u.Hostname()}
	if o.TLS.Certificates, err = readKeyPair(b.Certificate, b.Key); err != nil {
		return o, fmt.Errorf("broker.certificate: %w", err)
	}
	if b.CA != "" {
		text, err := os.ReadFile(b.CA)
		if err != nil {
			return o, fmt.Errorf("broker.ca: %w", err)
		}
		if o.TLS.RootCAs = x509.NewCertPool(); !o.TLS.RootCAs.AppendCertsFromPEM(text) {
			return o, fmt.Errorf("broker.ca: %s has no certificate in PEM form", b.CA)
		}
	}
	return o, nil
}

// readKeyPair takes the key from the certificate's own file, unless another is named.
func readKeyPair(certificate, key string) ([]tls.Certificate, error) {
	if certificate+key == "" {
		return nil, nil
	}
	pair, err := tls.LoadX509KeyPair(certificate, cmp.Or(key, certificate))
	return []tls.Certificate{pair}, err
}

// readPassword leaves out what an editor adds.
func readPassword(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := os.ReadFile(path)
	password := strings.TrimRight(strings.TrimPrefix(string(text), "\uFEFF"), "\r\n")
	if err == nil && password == "" {
		err = fmt.Errorf("%s is empty", path)
	}
	return password, err
}
