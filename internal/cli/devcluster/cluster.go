package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/ca"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const (
	// Site is the name of a local cluster's one site.
	Site = "yard"
	// Size is how many servers a local cluster has.
	Size = 3
)

// ErrPort means that a port could not be had.
var ErrPort = errors.New("cannot use port")

// Options shape a cluster. The zero value is a throwaway one on free ports.
type Options struct {
	// Dir keeps the configs, logs and data. Without it they go to a temporary
	// folder, which Close removes.
	Dir string
	// FirstPort, if set, is the first of the servers' consecutive API ports.
	FirstPort int
	Targets   map[string]config.Target
	// App is the path of one for the servers to host, or empty.
	App string
	// Cores, if set, gives each server's cores.
	Cores [Size][]int
	// TLS gives the servers credentials. The cluster must be new, and takes no workers or tractors.
	TLS bool
	// Prepare, if set, is that of each process; see Process.
	Prepare func(*exec.Cmd)
	// Adjust, if set, changes each server's settings.
	Adjust func(*config.Server)
}

// WithoutBackup is an Adjust for a cluster whose status should not ask for an archive.
func WithoutBackup(s *config.Server) { s.Archive = config.NoArchive }

// Server is one server of a cluster.
type Server struct {
	*Process
	// API is the address of its public API.
	API string
	// Peer is where its peers reach it.
	Peer    string
	dataDir string
	keys    *pki.Keys
}

// Cluster is a site's servers on loopback. The running executable must act as
// `tessel serve` or `tessel edge` when it is given those arguments.
type Cluster struct {
	Dir     string
	Servers []*Server
	// Credential is the path of an operator's, or empty without TLS.
	Credential string
	// App is the absolute path of the servers', or empty.
	App string

	issuer    *ca.Issuer
	keys      *pki.Keys
	tractors  []*Tractor
	temporary bool
	prepare   func(*exec.Cmd)
	members   []config.Member
	releases  []func()
}

// Start starts a cluster, and waits until it answers.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{temporary: options.Dir == "", prepare: options.Prepare}
	if err := c.start(ctx, options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, options Options) (err error) {
	if options.App != "" {
		if c.App, err = filepath.Abs(options.App); err != nil {
			return err
		}
	}
	if err := c.makeDir(options.Dir); err != nil {
		return err
	}
	if options.TLS {
		if err := c.secure(); err != nil {
			return err
		}
	}
	for i := range Size {
		address, err := c.reserve(0)
		if err != nil {
			return err
		}
		c.members = append(c.members, config.Member{Name: fmt.Sprintf("s%d", i+1), Address: address})
	}
	for i := range Size {
		if err := c.addServer(i, options); err != nil {
			return err
		}
	}
	if err := errors.Join(c.FoundIfEmpty(), c.acceptCopies()); err != nil {
		return err
	}
	for _, s := range c.Servers {
		if err := s.Start(); err != nil {
			return err
		}
	}
	return c.AwaitReady(ctx)
}

// FoundIfEmpty says that the site is new, unless any server has a data folder.
func (c *Cluster) FoundIfEmpty() error {
	for _, s := range c.Servers {
		if _, err := os.Stat(s.dataDir); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return datadir.GiveWord(vfs.Default, c.Servers[0].dataDir)
}

// acceptCopies gives the operator's word that a folder which was copied is the one to go on from.
func (c *Cluster) acceptCopies() error {
	for _, s := range c.Servers {
		if err := os.Remove(filepath.Join(s.dataDir, datadir.OriginFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *Cluster) makeDir(dir string) (err error) {
	if c.temporary {
		if dir, err = os.MkdirTemp("", "tessel-"); err != nil {
			return err
		}
	}
	if c.Dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	// A second cluster would overwrite the configs that this one restarts from.
	lock, err := vfs.Default.Lock(filepath.Join(c.Dir, "local.lock"))
	if err != nil {
		return fmt.Errorf("%s is in use by another local cluster, or cannot be locked: %w", c.Dir, err)
	}
	c.releases = append(c.releases, func() { _ = lock.Close() })
	return nil
}

func (c *Cluster) reserve(port int) (string, error) {
	address, release, err := ReservePort(port)
	if err != nil {
		return "", fmt.Errorf("%w %d: %w", ErrPort, port, err)
	}
	c.releases = append(c.releases, release)
	return address, nil
}

func (c *Cluster) addServer(i int, options Options) error {
	port := 0
	if options.FirstPort != 0 {
		port = options.FirstPort + i
	}
	api, err := c.reserve(port)
	if err != nil {
		return err
	}
	name := c.members[i].Name
	settings := config.Server{Process: c.settings(name), DataDir: filepath.Join(c.Dir, name), APIListen: api, Targets: options.Targets}
	settings.App, settings.AppEnv = c.App, c.AppEnv()
	if options.Adjust != nil {
		options.Adjust(&settings)
	}
	if settings.Credential, settings.Revocations, err = c.enrol(pki.Identity{Role: pki.Server, Name: name, Site: Site}); err != nil {
		return err
	}
	process, err := c.newProcess(name, "serve", settings)
	if err != nil {
		return err
	}
	process.Cores = options.Cores[i]
	c.Servers = append(c.Servers, &Server{Process: process, API: api, Peer: settings.Servers[len(c.Servers)].Address, dataDir: settings.DataDir, keys: c.keys})
	return nil
}

func (c *Cluster) settings(name string) config.Process {
	return config.Process{Cluster: "local", Site: Site, Name: name, Servers: c.members}
}

func (c *Cluster) writeConfig(name string, settings any) (path string, err error) {
	text, err := config.Format(settings)
	if err != nil {
		return "", err
	}
	path = filepath.Join(c.Dir, name+".generated.yaml")
	return path, os.WriteFile(path, text, 0o600)
}

func (c *Cluster) newProcess(name, command string, settings any) (*Process, error) {
	path, err := c.writeConfig(name, settings)
	if err != nil {
		return nil, err
	}
	return &Process{Name: name, Args: []string{command, "--config", path}, Prepare: c.prepare, LogPath: filepath.Join(c.Dir, name+".log")}, nil
}

// WriteWorkerConfig writes a worker's config in Dir, for any program to run with.
func (c *Cluster) WriteWorkerConfig(name string) (path string, err error) {
	return c.writeConfig(name, c.settings(name))
}

// NewWorker writes a worker's config in Dir, and returns a process
// that would run `COMMAND --config PATH`. The caller starts and ends it.
func (c *Cluster) NewWorker(name, command string) (*Process, error) {
	return c.newProcess(name, command, c.settings(name))
}

// Addresses lists the servers' API addresses.
func (c *Cluster) Addresses() []string {
	var addresses []string
	for _, s := range c.Servers {
		addresses = append(addresses, s.API)
	}
	return addresses
}

// Server returns the server of that name, or nil.
func (c *Cluster) Server(name string) *Server {
	for _, s := range c.Servers {
		if s.Name == name {
			return s
		}
	}
	return nil
}

// DiskBytes adds up the sizes of the servers' data files.
func (c *Cluster) DiskBytes() (int64, error) {
	var dirs []string
	for _, s := range c.Servers {
		dirs = append(dirs, s.dataDir)
	}
	return FolderBytes(dirs...)
}

// FolderBytes adds up the sizes of the files under some folders.
func FolderBytes(dirs ...string) (total int64, err error) {
	for _, dir := range dirs {
		err = errors.Join(err, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				total += info.Size()
			} else if !errors.Is(err, fs.ErrNotExist) { // A running server deletes files.
				return err
			}
			return nil
		}))
	}
	return total, err
}

// Close ends the tractors and servers, and removes a temporary folder.
func (c *Cluster) Close() error {
	for _, t := range c.tractors {
		t.Kill()
	}
	var stopping sync.WaitGroup
	for _, s := range c.Servers {
		if c.temporary {
			stopping.Go(s.Kill)
		} else {
			stopping.Go(s.Stop)
		}
	}
	stopping.Wait()
	for _, release := range c.releases {
		release()
	}
	c.releases = nil
	if c.temporary {
		return os.RemoveAll(c.Dir)
	}
	return nil
}

// AppEnv gives an app the whole environment, as if its author had run it.
func (c *Cluster) AppEnv() []string {
	if c.App == "" {
		return nil
	}
	return []string{"*"}
}
