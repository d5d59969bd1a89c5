package cli

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireRun(t *testing.T, line string, exit int, want string) string {
	t.Helper()
	var out bytes.Buffer
	require.Equal(t, exit, Run(t.Context(), strings.Fields(line), nil, &out, &out), "%s: %s", line, &out)
	require.Contains(t, out.String(), want, line)
	return out.String()
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestAMistakenClusterLeavesNoFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for sites, want := range map[string]string{
		"north":                                  "SITE=HOST",
		"north=a,b":                              "at least 3",
		"north=a,b,c:7411":                       "no port",
		"north=a,b,0.0.0.0":                      "others can dial",
		"north=x@a,x@b,c":                        "repeats",
		"north=..@a,b,c":                         "folder",
		"..=a,b,c":                               "folder",
		"n/s=a,b,c":                              "ASCII",
		"north=a,b,c --site north=d,e,f":         "repeats a site",
		"north=a,a,a --api-port 65535":           "65535",
		"north=a,b,c --site south=d,e --dir two": "at least 3",
	} {
		requireRun(t, "cluster init --site "+sites, exitFailed, want)
	}
	requireRun(t, "cluster init --site north=a,b,c --operator=", exitUsage, "--operator is empty")
	requireRun(t, "cluster init --site north=a,b,c --dir=", exitUsage, "--dir is empty")
	left, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAClusterNeedsAnEmptyFolderHoweverItIsNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("notes", nil, 0o600))
	for _, dir := range []string{".", "./"} {
		requireRun(t, "cluster init --site north=a,b,c --dir="+dir, exitFailed, ". is not empty")
	}
}

func TestCredentialsAreIssuedShownAndRevoked(t *testing.T) {
	t.Chdir(t.TempDir())
	// Nothing here listens or dials.
	const init, s1 = "cluster init --site north=192.0.2.1,192.0.2.2,2001:db8::3 --site south=a.invalid,a.invalid,b@b.invalid", " -c tessel-cluster/north/s1/tessel.yaml"
	requireRun(t, init, exitOK, "south/b/tessel.yaml")
	authority := readFile(t, "tessel-cluster/authority.pem")
	requireRun(t, init, exitFailed, "not empty")
	require.Equal(t, authority, readFile(t, "tessel-cluster/authority.pem"))

	requireRun(t, "config print"+s1, exitOK, "a.invalid:7422")
	requireRun(t, "config check -c tessel-cluster/north/s3/tessel.yaml", exitOK, "valid")
	requireRun(t, "config check --name s2"+s1, exitFailed, "is that of the server s1 of site north")
	requireRun(t, "config check --revocations="+s1, exitFailed, "needs revocations")
	requireRun(t, "config check --credential= --revocations="+s1, exitFailed, "without TLS")

	requireRun(t, "credential issue tractor t17", exitUsage, "site/kind/name")
	requireRun(t, "credential issue root kim", exitUsage, "operate")
	requireRun(t, "credential issue read kim --days 0", exitUsage, "--days")
	requireRun(t, "credential issue read kim --dir .", exitFailed, "not a cluster's folder")
	requireRun(t, "credential issue tractor t17 --subject north/log/t17", exitOK, "t17.pem")
	first := readFile(t, "t17.pem")
	requireRun(t, "credential issue tractor t17 --subject north/log/t17", exitFailed, "will not be overwritten")
	require.Equal(t, first, readFile(t, "t17.pem"))
	requireRun(t, "credential issue tractor t17 --subject north/log/t17 --send-to north", exitUsage, "SITE/KIND/NAME")
	requireRun(t, "credential issue tractor t17 --subject north/log/t17 --send-to north/job/* --send-to seen@*/box/* -o second.pem", exitOK, "second.pem")
	requireRun(t, "credential show second.pem", exitOK, "north/job/*,seen@*/box/*")
	requireRun(t, "credential show t17.pem", exitOK, "north/log/t17")

	require.NoError(t, filepath.Walk(".", func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && strings.Contains(readFile(t, path), "PRIVATE KEY") {
			require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
		}
		return err
	}))

	requireRun(t, "credential revoke t18", exitFailed, "no credential")
	requireRun(t, "credential revoke s1", exitFailed, "give a serial")
	requireRun(t, "credential revoke t17", exitOK, "Revoked 2")
	serial := regexp.MustCompile(`[0-9a-f]{30,}`).FindString(requireRun(t, "credential show tessel-cluster/south/s1/credential.pem", exitOK, "a.invalid"))
	requireRun(t, "credential revoke "+serial, exitOK, "the server s1 of site south")
	require.Equal(t, 3, strings.Count(requireRun(t, "credential show", exitOK, "operator"), "revoked"))
	require.Equal(t, readFile(t, "tessel-cluster/revocations.pem"), readFile(t, "tessel-cluster/north/s2/revocations.pem"))
	requireRun(t, "config check -c tessel-cluster/south/s1/tessel.yaml", exitFailed, "is revoked")
}
