package ca

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/atomicfile"
)

// The files of a server's own folder, which is SITE/NAME in the cluster's.
const (
	ConfigFile     = "tessel.yaml"
	credentialFile = "credential.pem"
	dataDir        = "data"
)

// Plan describes a new cluster.
type Plan struct {
	Cluster, Operator string
	// Sites each have the form SITE=[NAME@]HOST,...
	Sites []string
	// A server takes the first port from these on that no earlier one has on its host.
	APIPort, PeerPort int
}

// Init makes a cluster's folder, and returns the settings that it wrote. It writes nothing for a plan with a mistake.
func Init(dir string, plan Plan) ([]config.Server, error) {
	servers, err := plan.servers()
	if err != nil {
		return nil, err
	}
	operator := pki.Identity{Role: pki.Operate, Name: plan.Operator}
	if err := operator.Check(); err != nil {
		return nil, fmt.Errorf("the operator: %w", err)
	}
	i, err := Create(dir, plan.Cluster)
	if err != nil {
		return nil, err
	}
	for _, server := range servers {
		if err := i.writeServer(server); err != nil {
			return nil, err
		}
	}
	_, err = i.Issue(i.Path(OperatorFile), operator, nil, DefaultLife)
	return servers, err
}

func (i *Issuer) writeServer(server config.Server) error {
	path := func(name string) string { return i.Path(server.Site, server.Name, name) }
	server.Credential, server.Revocations = credentialFile, RevocationsFile
	settings, formatErr := config.Format(server)
	list, readErr := os.ReadFile(i.Path(RevocationsFile))
	if err := errors.Join(formatErr, readErr, atomicfile.MakeDir(path(""))); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(server.APIListen)
	_, err := i.Issue(path(credentialFile), pki.Identity{Role: pki.Server, Name: server.Name, Site: server.Site}, []string{host}, DefaultLife)
	return errors.Join(err, writeNew(path(RevocationsFile), list, public), writeNew(path(ConfigFile), settings, public))
}

func (p Plan) servers() (servers []config.Server, _ error) {
	sites, taken := map[string]config.Site{}, map[string]bool{}
	take := func(host string, port int) string {
		for ; ; port++ {
			if address := net.JoinHostPort(host, strconv.Itoa(port)); !taken[address] {
				taken[address] = true
				return address
			}
		}
	}
	for _, text := range p.Sites {
		site, list, ok := strings.Cut(text, "=")
		if _, repeated := sites[site]; !ok || repeated {
			return nil, fmt.Errorf("%q is not SITE=HOST,HOST,HOST, or repeats a site", text)
		}
		var members []config.Member
		for n, item := range strings.Split(list, ",") {
			name, host, err := parseServer(strings.TrimSpace(item), n+1)
			if err != nil {
				return nil, err
			}
			members = append(members, config.Member{Name: name, Address: take(host, p.PeerPort)})
			servers = append(servers, config.Server{
				Process: config.Process{Cluster: p.Cluster, Site: site, Name: name}, DataDir: dataDir, APIListen: take(host, p.APIPort),
			})
		}
		sites[site] = config.Site{Servers: members}
	}
	for n := range servers {
		if err := complete(&servers[n], sites); err != nil {
			return nil, fmt.Errorf("site %s: %w", servers[n].Site, err)
		}
	}
	return servers, nil
}

func parseServer(item string, number int) (name, host string, _ error) {
	name, host, named := strings.Cut(item, "@")
	if !named {
		name, host = "s"+strconv.Itoa(number), item
	}
	outsideName := func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(":/[]", r) }
	if net.ParseIP(host) == nil && (host == "" || strings.ContainsFunc(host, outsideName)) {
		return "", "", fmt.Errorf("%q is not HOST or NAME@HOST, with no port", item)
	}
	return name, host, nil
}

func complete(server *config.Server, sites map[string]config.Site) (err error) {
	server.Servers, server.Sites = sites[server.Site].Servers, maps.Clone(sites)
	delete(server.Sites, server.Site)
	reserved := []string{".", "..", issuedDir, AuthorityFile, CertificateFile, RevocationsFile, OperatorFile}
	if slices.Contains(reserved, server.Site) || strings.Trim(server.Name, ".") == "" {
		return fmt.Errorf("%s/%s cannot be the name of a server's folder", server.Site, server.Name)
	}
	// The credential does not exist yet, so it cannot be what allows the addresses.
	server.InsecureNetwork = true
	*server, err = server.Complete()
	server.InsecureNetwork = false
	return err
}
